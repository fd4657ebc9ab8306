"""Readers go on from what earlier releases stored, and ask servers that still run one."""

import re
import subprocess
import sys
import zipfile

import fastavro
import pyarrow.parquet
import pytest
import requests
from urllib3.exceptions import ProtocolError

import skytile
from cluster import FIXTURES, ROOT, restored, restored_from_release_1

OLD_ALERTS = 9


@pytest.fixture(scope="module")
def upgraded(tmp_path_factory):
    cluster = restored_from_release_1(tmp_path_factory.mktemp("upgraded"))
    new = cluster.save([(10, 0, 100, 10), (20, 0, 100, 10)])
    cluster.await_published()
    yield cluster, new
    cluster.run("down")


def test_our_client_and_fastavro_cross_with_no_gap_or_repeat(upgraded):
    cluster, new = upgraded
    client = skytile.Client(cluster.urls)
    with client.alerts(from_exposure=1, until_exposure=4) as stream:
        alerts = list(stream)
    ids = [alert["alertId"] for alert in alerts]
    assert len(set(ids)) == OLD_ALERTS + len(new)
    assert sorted(ids[OLD_ALERTS:]) == new
    assert ["matchConfidence" in alert for alert in alerts] == [i in new for i in ids]

    with client.batches(from_exposure=1, until_exposure=4) as batches:
        assert [i for batch in batches for i in batch["alertId"].to_pylist()] == ids

    stock = []
    url = f"{cluster.urls[0]}/v1/alerts?until=4"
    with requests.get(f"{url}&from=1", stream=True) as answer, pytest.raises(ProtocolError):
        stock.extend(alert["alertId"] for alert in fastavro.reader(answer.raw))
    with requests.get(f"{url}&after={stock[-1]}", stream=True) as answer:
        stock.extend(alert["alertId"] for alert in fastavro.reader(answer.raw))
    assert stock == ids


def test_one_night_into_parquet_crosses_a_change_of_recipe(upgraded, tmp_path):
    cluster, new = upgraded
    page = (ROOT / "docs/subscribers/recipes.md").read_text(encoding="utf-8")
    code = re.search(r"## One night into Parquet.*?```python\n(.*?)```", page, re.DOTALL)[1]
    code = code.replace("http://127.0.0.1:7400", cluster.urls[0]).replace("61409.7", "0")
    code = code.replace("NOON + 1", str(cluster.mjd))
    subprocess.run([sys.executable, "-c", code], cwd=tmp_path, check=True)
    night = pyarrow.parquet.read_table(tmp_path / "night.parquet")
    assert sorted(night["alertId"].to_pylist()[OLD_ALERTS:]) == new
    assert night["matchConfidence"].is_null().to_pylist() == [True] * OLD_ALERTS + [False] * 2


@pytest.mark.parametrize(
    ("version", "last"),
    [(2, 1037), (3, 1047), (4, 1054), (5, 1047), (6, 1044), (7, 1047), (8, 1048)],
)
def test_each_formats_position_goes_on_in_its_restored_backup(tmp_path, version, last):
    """Each fixture's reader stopped with the last exposure's fifth alert in hand."""
    with zipfile.ZipFile(FIXTURES / f"node/format-{version}.zip") as stored:
        stored.extractall(tmp_path)
    cluster = restored(tmp_path / "backup", tmp_path / "cluster")
    try:
        client = skytile.Client(cluster.urls)
        whole = client.alerts(from_exposure=last, until_exposure=last)
        expected = [alert["alertId"] for alert in whole][4:]
        rest = client.alerts(position_file=tmp_path / "position", until_exposure=last)
        assert [alert["alertId"] for alert in rest] == expected
        assert len(expected) > 300
    finally:
        cluster.run("down")
