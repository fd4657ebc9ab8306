"""The route /v1/objects, held against DuckDB on an export of the same exposure."""

import io
from itertools import cycle

import duckdb
import fastavro
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
import requests
from astropy.coordinates import SkyCoord

from cluster import Cluster, mirror_of
from exported import PLACES, around_places, run, scattered

QUESTIONS = [
    ("nDetections >= 3 AND meanFlux_r > 0", "maxFlux_g DESC"),
    ("nDetections = 0 OR lastFlux IS NULL", "dec"),
    ("NOT (maxFlux_r - minFlux_g < 100)", "nNights DESC, lastBand, score"),
    ("lastBand IN ('u', 'z') AND (ra > 359.99 OR ra < 0.01 OR abs(dec) >= 89.98)", "ra DESC"),
    ('"real" AND ratio >= 0 OR fine < 0', "fine DESC, ratio"),
    ('big < 0 OR "count" IS NULL', "big"),
    ("TRUE", "big DESC"),
    ("TRUE", "coalesce(meanFlux_i, lastFlux) DESC"),
]


def ask(url, files=None, **query):
    method = "POST" if files else "GET"
    return requests.request(method, f"{url}/v1/objects", params=query, files=files)


def pages(urls, **query):
    """Each page's objects, from each of the servers in turn."""
    for url in cycle(urls):
        answer = ask(url, **query)
        assert answer.ok, answer.text
        yield answer.json()["objects"]
        query["next"] = answer.json()["next"]
        if query["next"] is None:
            return


def ids(all_pages):
    return [int(row["objectId"]) for page in all_pages for row in page]


def selected(export, where="TRUE", order="objectId"):
    table = f"read_parquet('{export}/objects/*.parquet')"
    found = duckdb.sql(f"FROM {table} WHERE {where} ORDER BY {order}, objectId")
    return [dict(zip(found.columns, row, strict=True)) for row in found.fetchall()]


def only_ids(rows):
    return [row["objectId"] for row in rows]


def parquet(answer):
    assert answer.ok, answer.text
    return pyarrow.parquet.read_table(io.BytesIO(answer.content))


@pytest.mark.parametrize(("where", "order"), QUESTIONS)
def test_answers_equal_duckdbs(survey, plain, where, order):
    expected = selected(plain, where, order)
    assert len(expected) > 10
    table = parquet(ask(survey.urls[0], where=where, orderBy=order, format="parquet"))
    assert table.to_pylist() == [row | {"later": None} for row in expected]
    assert ids(pages(survey.urls, where=where, orderBy=order, limit=37)) == only_ids(expected)
    counted = ask(survey.urls[0], where=where, count="true")
    assert counted.json() == {"asOf": survey.last, "count": len(expected)}


def test_all_formats_have_the_same_values(survey):
    def fetched(kind):
        return ask(survey.urls[0], orderBy="score", limit=300, format=kind)

    table = parquet(fetched("parquet"))
    assert table.num_rows == 300
    assert pa.ipc.open_stream(fetched("arrow").content).read_all().to_pylist() == table.to_pylist()
    assert list(fastavro.reader(io.BytesIO(fetched("avro").content))) == table.to_pylist()
    types = pyarrow.csv.ConvertOptions(column_types=table.schema, strings_can_be_null=True)
    assert pyarrow.csv.read_csv(io.BytesIO(fetched("csv").content), convert_options=types) == table
    rows = [
        row | {name: row[name] and int(row[name], 10) for name in ["objectId", "big"]}
        for row in fetched("json").json()["objects"]
    ]
    assert pa.Table.from_pylist(rows, table.schema) == table


def test_cones_watchlists_and_regions_choose_by_the_anchor(survey, plain):
    rows = selected(plain, "nDetections > 1")
    anchors = SkyCoord([(row["ra"], row["dec"]) for row in rows], unit="deg")
    every = np.array(only_ids(rows))
    query = {"where": "nDetections > 1", "limit": 9}
    watched = set()
    for ra, dec in PLACES:
        arcsec = anchors.separation(SkyCoord(ra, dec, unit="deg")).arcsec
        nearest = list(every[np.argsort(arcsec)][: sum(arcsec <= 90)])
        cone = {"ra": ra, "dec": dec, "radius": 90, "orderBy": "separationArcsec"}
        assert ids(pages(survey.urls, **cone, **query)) == nearest
        watched.update(nearest)
    watchlist = {"watchlist": "ra,dec\n" + "".join(f"{ra},{dec}\n" for ra, dec in PLACES)}
    assert ids(pages(survey.urls, files=watchlist, radius=90, **query)) == sorted(watched)
    region = {"region": "0/0 4"}
    inside = [each for each in every if each >> 58 in (0, 4)]
    assert ids(pages(survey.urls, files=region, **query)) == inside
    both = ids(pages(survey.urls, files=region | watchlist, radius=90, **query))
    assert both == sorted(watched.intersection(inside))
    assert 10 < len(both) < min(len(inside), len(watched))
    named = {"watchlist": "ra,dec,radius,name\n0,0,60,Ölberg\n45,0,60,\n"}
    found = parquet(ask(survey.urls[0], files=named, columns="name, ROW", format="parquet"))
    assert {tuple(row.values()) for row in found.to_pylist()} == {("Ölberg", 0), (None, 1)}
    nowhere = {"watchlist": "ra,dec,radius\n200,5,1\n"}
    assert parquet(ask(survey.urls[0], files=nowhere, format="parquet")).num_rows == 0


@pytest.mark.parametrize("where", ["TRUE", "dec < -1 OR nDetections > 3"])
def test_pages_that_each_search_a_part_of_a_long_watchlist_miss_nothing(survey, where):
    empty = np.random.default_rng(1).uniform((0, -80), (360, 80), (70_000, 2))
    rows = "".join(f"{ra},{dec},1\n" for ra, dec in empty)
    rows += "".join(f"{ra},{dec},90\n" for ra, dec in PLACES)
    query = {"files": {"watchlist": "ra,dec,radius\n" + rows}, "where": where}
    whole = parquet(ask(survey.urls[0], format="parquet", **query))["objectId"].to_pylist()
    paged = list(pages(survey.urls, limit=len(whole) // 4 + 1, **query))
    assert ids(paged) == whole
    assert len(paged) == 4


@pytest.mark.parametrize(
    ("query", "words"),
    [
        ({"where": "nHistory > 3"}, "no such name"),
        ({"orderBy": "separationArcsec"}, "no such name"),
        ({"columns": "objectId,flux"}, "columns has 'flux'"),
        ({"radius": 5}, "'ra' is missing"),
        ({"ra": 5, "dec": 5}, "'radius' is missing"),
        ({"count": "true", "limit": 3}, "gives one number"),
        ({"next": "???"}, "next is not what a page"),
        ({"orderBy": "score", "next": "7"}, "next is not what a page"),
        ({"files": {"objects": "objectId\n1\n"}}, "watchlist or region"),
        ({"files": {"region": "0/0"}, "radius": 3}, "there is no watchlist"),
    ],
)
def test_a_mistake_is_named(survey, query, words):
    answer = ask(survey.urls[0], **query)
    assert answer.status_code == 400
    assert words in answer.json()["error"]


def test_a_page_does_not_go_on_under_another_question(survey):
    following = ask(survey.urls[0], orderBy="score", limit=1).json()["next"]
    assert ask(survey.urls[0], orderBy="rise30", next=following).status_code == 400


def test_pages_stay_as_of_one_exposure_on_a_mirror_and_past_a_dead_node(survey, tmp_path):
    cluster = Cluster(tmp_path / "cluster", 3, ["shards=6"])
    chance = np.random.default_rng(2)
    stars = around_places(chance, 60, 300)

    def observe():
        seen = scattered(chance, stars[chance.uniform(size=len(stars)) < 0.4], 0.3)
        places = zip(seen.ra.deg, seen.dec.deg, strict=True)
        cluster.save([(ra, dec, chance.integers(900), 10) for ra, dec in places], days=3)

    try:
        for _ in range(4):
            observe()
        cluster.await_published()
        run("export", tmp_path / "export", "--dir", cluster.folder)
        query = {"where": "nNights >= 2", "orderBy": "lastFlux DESC"}
        expected = selected(tmp_path / "export", *query.values())
        with mirror_of(cluster, tmp_path / "mirror") as mirror:
            assert ask(mirror, where="typo > 0").status_code == 400
            got = []
            for number, page in enumerate(pages([*cluster.urls[1:], mirror], limit=25, **query)):
                got += page
                if number == 1:
                    run("withdraw", 3, "--reason=clouds", "--dir", cluster.folder)
                if number == 3:
                    cluster.kill(0)
                    cluster.away.add(0)
                observe()
                cluster.await_published()
                assert ask(cluster.urls[1], **query).json()["asOf"] == cluster.last
        of_another_history = ask(survey.urls[0], limit=1, **query).json()["next"]
        assert ask(cluster.urls[1], next=of_another_history, **query).status_code == 409
        assert len(got) > 200
        names = ["nDetections", "lastMjd", "lastFlux", "maxFlux_r", "rise30"]
        assert [[int(row["objectId"]), *map(row.get, names)] for row in got] == [
            [row["objectId"], *map(row.get, names)] for row in expected
        ]
    finally:
        cluster.run("down")
