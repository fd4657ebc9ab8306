"""Exports, as stock pyarrow, pandas, polars and DuckDB read them."""

import io
import shutil
import subprocess
from contextlib import contextmanager

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests

from cluster import SETTINGS, Cluster, free_ports, mirror_of
from exported import OWN, TABLES, TYPES, ordered, run

DECLARED = [f"{name}:{kind}" + ":history" * (name == "fine") for name, kind in OWN.items()]


def test_detections_come_back_bit_for_bit(survey, plain):
    table = ordered(pq.read_table(plain / "detections"))

    assert [table.schema.field(name).type for name in OWN] == list(TYPES.values())
    rows = table.select(list(survey.sent[0])).to_pylist()
    assert list(map(repr, rows)) == list(map(repr, survey.sent))


@pytest.mark.parametrize(
    ("name", "first"),
    [
        ("objects", "objectId ra dec nDetections firstMjd lastMjd"),
        ("coverage", "exposureId mjd band chip limitFlux ra1 dec1 ra2 dec2 ra3 dec3 ra4 dec4"),
        (
            "detections",
            "objectId detectionId exposureId chip source mjd band ra dec flux fluxErr flags",
        ),
    ],
)
def test_the_columns_of_release_3_keep_their_places(plain, name, first):
    assert pq.read_table(plain / name).column_names[: len(first.split())] == first.split()


@pytest.mark.parametrize("name", TABLES)
def test_stock_readers_agree(plain, name):
    table = ordered(pq.read_table(plain / name))
    files = f"{plain / name}/*.parquet"

    for read in (
        duckdb.read_parquet(files).to_arrow_table(),
        pl.read_parquet(files).to_arrow(),
        pa.Table.from_pandas(pd.read_parquet(plain / name)),
    ):
        assert ordered(read).to_pylist() == table.to_pylist()


@pytest.mark.parametrize("name", TABLES)
def test_statistics_are_exact(hats, name):
    for path in sorted((hats / name).rglob("*.parquet"))[:20]:
        file = pq.ParquetFile(path)
        for at, column in enumerate(file.read().columns):
            values = column.drop_null().to_pylist()
            stated = file.metadata.row_group(0).column(at).statistics
            assert stated.null_count == column.null_count
            assert (stated.min, stated.max) == (
                min(values, default=None),
                max(values, default=None),
            )


def test_a_mirror_and_a_backup_give_the_same_files(survey, plain, tmp_path):
    with mirror_of(survey, tmp_path / "mirror") as url:
        token = tmp_path / "mirror/secrets/admin.token"
        run("export", tmp_path / "a", "--url", url, "--token-file", token)
    run("backup", tmp_path / "backup", "--dir", survey.folder)
    run("export", tmp_path / "b", "--backup", tmp_path / "backup")

    def files(folder):
        return {it.relative_to(folder): it.read_bytes() for it in folder.rglob("*.parquet")}

    assert files(tmp_path / "a") == files(tmp_path / "b") == files(plain)


def test_withdrawn_detections_are_marked_and_left_out_of_objects(plain):
    rows = pd.read_parquet(plain / "detections")
    objects = pd.read_parquet(plain / "objects").set_index("objectId").sort_index()

    expected = (rows.exposureId == 5) | (rows.exposureId == 2) & rows.chip.isin([1, 3])
    assert rows.withdrawn.tolist() == expected.tolist()
    kept = rows[~expected].groupby("objectId")
    assert objects.nDetections.tolist() == kept.size().reindex(objects.index, fill_value=0).tolist()
    assert objects.lastMjd.equals(kept.mjd.max().reindex(objects.index))
    assert objects.lastMjd.isna().any()


def test_objects_are_those_of_queries(survey, plain):
    query = {"format": "parquet", "limit": 10_000, "where": "nDetections >= 0"}
    answer = requests.get(f"{survey.urls[0]}/v1/objects", params=query)
    answer.raise_for_status()

    asked = ordered(pq.read_table(io.BytesIO(answer.content))).to_pylist()
    exported = ordered(pq.read_table(plain / "objects")).to_pylist()
    assert list(map(repr, exported)) == list(map(repr, asked))


def withdrawals(cluster):
    listed = requests.get(f"{cluster.urls[0]}/v1/exposures").json()["exposures"]
    return {
        it["exposureId"]: [(order["chips"], order["since"], order["reason"]) for order in orders]
        for it in listed
        if (orders := (it.get("withdrawn") or {}).get("orders"))
    }


@contextmanager
def loaded(folder, *inputs):
    declared = [f"--declare={it}" for it in DECLARED]
    shape = ["--nodes=1", f"--base-port={free_ports(10)}", *(f"--set={it}" for it in SETTINGS)]
    run("load", "files", *inputs, *declared, *shape, "--set=shards=3", "--dir", folder)
    cluster = Cluster(folder, nodes=0, settings=())
    cluster.last = 6
    try:
        yield cluster
    finally:
        cluster.run("down")


@pytest.mark.parametrize("kind", ["plain", "hats"])
def test_an_export_loads_back_with_each_withdrawal_at_its_place(survey, kind, request, tmp_path):
    export = request.getfixturevalue(kind)
    parts = [export / it for it in ("detections", "coverage", "empty")]
    with loaded(tmp_path / "cluster", *(parts if kind == "hats" else [export])) as copy:
        assert withdrawals(copy) == withdrawals(survey)
        assert withdrawals(copy).keys() == {2, 3, 5}
        alerts = copy.streamed(2)
    assert any(it["nWithdrawn"] for it in alerts)
    assert repr(alerts) == repr(survey.streamed(2))


def test_ingest_gives_them_between_the_exposures_and_can_be_repeated(survey, hats, tmp_path):
    copy = Cluster(tmp_path / "cluster", 1, ["shards=3"])
    try:
        run("columns", "add", *DECLARED, "--dir", copy.folder)
        token = ["--url", copy.urls[0], "--token", copy.described["ingestToken"]]
        with pytest.raises(subprocess.CalledProcessError):
            run("ingest", hats, *token)
        assert copy.status()["lastSaved"] == 0

        for _ in range(2):
            run("ingest", hats, "--dir", copy.folder)
        copy.last = 6
        assert withdrawals(copy) == withdrawals(survey)
        assert repr(copy.streamed(2)) == repr(survey.streamed(2))
    finally:
        copy.run("down")


def test_without_its_list_the_marked_chips_are_withdrawn_all_the_same(plain, tmp_path):
    shutil.copytree(plain / "detections", tmp_path / "detections")
    with loaded(tmp_path / "cluster", tmp_path / "detections") as copy:
        chips = {id: [order[:2] for order in orders] for id, orders in withdrawals(copy).items()}
    assert chips == {2: [([1, 3], None)], 5: [([0, 1, 2, 3], None)]}
