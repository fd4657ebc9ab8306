"""Arrow streams, as stock libraries and as `Client.batches` read them."""

import io
import itertools
import math
import re

import duckdb
import polars
import pyarrow
import pytest
import requests

from cluster import ROOT, field

ARROW = {"Accept": "application/vnd.apache.arrow.stream"}


def as_in_arrow(value, name=""):
    if isinstance(value, dict):
        return {key: as_in_arrow(each, key) for key, each in value.items()}
    if isinstance(value, list):
        return [as_in_arrow(each) for each in value]
    if isinstance(value, float) and math.isnan(value):
        return None
    return value & 0xFFFFFFFF if name == "flags" else value


@pytest.fixture(scope="module")
def survey(cluster):
    """The bounds of four exposures, of no block or of several, and their alerts."""
    first, stars = cluster.last + 1, field(21, 5000)
    for size, band in [(5000, "g"), (0, "r"), (9, "y"), (5000, "g")]:
        rows = [(ra, dec, flux if i % 7 else "", 10) for i, (ra, dec, flux, _) in enumerate(stars)]
        flagged = [(*row, (i * 2654435761) % 2**32) for i, row in enumerate(rows[:size])]
        cluster.save(flagged, band=band, days=200, columns="ra,dec,flux,fluxErr,flags")
    return first, cluster.last, as_in_arrow(cluster.streamed(first))


@pytest.mark.parametrize("more", [{}, {"codec": "zstandard"}, {"checkpoints": "true"}])
def test_stock_libraries_read_the_same_alerts_with_nulls(cluster, survey, more):
    first, last, expected = survey
    url, query = cluster.urls[1] + "/v1/alerts", {"from": first, "until": last} | more
    with requests.get(url, query, headers=ARROW, stream=True) as answer:
        table = pyarrow.ipc.open_stream(answer.raw).read_all()
    table.validate(full=True)
    assert table.to_pylist() == expected

    body = requests.get(url, query, headers=ARROW).content
    assert polars.read_ipc_stream(io.BytesIO(body)).to_dicts() == expected

    old = duckdb.from_arrow(pyarrow.ipc.open_stream(body)).filter("daysSincePrevious > 500")
    by_the_node = cluster.streamed(first, where="daysSincePrevious > 500", until=last)
    assert len(by_the_node) == 4991
    assert old.select("alertId, history[1].band").fetchall() == [
        (alert["alertId"], "g") for alert in by_the_node
    ]


def test_arrow_has_no_deflate(cluster):
    answer = requests.get(cluster.urls[0] + "/v1/alerts?codec=deflate", headers=ARROW)
    assert answer.status_code == 400
    assert "zstandard" in answer.json()["error"]


def test_batches_keep_to_exposures_and_say_where_each_ends(client, survey, monkeypatch):
    monkeypatch.setattr("skytile.stream._BATCH_BYTES", 1)
    first, last, expected = survey
    got, ends = [], []
    with client.batches(from_exposure=first, until_exposure=last) as stream:
        assert stream.schema.names == list(expected[0])
        for batch in stream:
            (exposure,) = set(batch["exposureId"].to_pylist())
            got += batch.to_pylist()
            ends.append((exposure - first, stream.complete_through == exposure))
    assert got == expected
    assert ends[-3:] == [(2, True), (3, False), (3, True)]


def test_a_commit_moves_past_just_the_batches_that_were_handed_out(
    client, survey, tmp_path, monkeypatch
):
    monkeypatch.setattr("skytile.stream._BATCH_BYTES", 1)
    first, last, expected = survey
    how = {"from_exposure": first, "until_exposure": last, "position_file": tmp_path / "position"}
    got = []
    while len(got) < len(expected):
        with client.batches(autocommit=False, **how) as stream:
            got += next(stream).to_pylist()
            stream.commit()
            list(itertools.islice(stream, 1))
    assert got == expected
    assert list(client.alerts(**how)) == []


def test_the_guides_batches_find_the_stars_that_flared(cluster, client, capsys):
    stars = field(77, 300)
    first = cluster.last + 1
    for flux in (1000, math.nan, 3000):
        cluster.save([(ra, dec, flux, 10) for ra, dec, _, _ in stars])
    ids = cluster.save(
        [(ra, dec, 9000 if i % 7 else 11_000, 10) for i, (ra, dec, _, _) in enumerate(stars)]
    )
    cluster.await_published()
    page = (ROOT / "docs/subscribers/receiving.md").read_text(encoding="utf-8")
    (program,) = re.findall(r"^```python\n(import numpy.*?)^```", page, re.DOTALL | re.MULTILINE)
    exec(program.replace("=1,", f"={first},"), {"client": client})
    found = [int(line.split()[0]) for line in capsys.readouterr().out.splitlines()]
    assert sorted(found) == sorted(ids[::7])
