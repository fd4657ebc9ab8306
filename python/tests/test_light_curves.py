"""Many light curves in one table."""

import io
import itertools

import duckdb
import numpy as np
import pandas
import polars
import pyarrow.parquet
import pytest
import requests
from pandas.testing import assert_frame_equal

import skytile
from cluster import field
from test_far_links import far_proxy


@pytest.fixture(scope="module")
def curves(cluster):
    """The table that the last exposure's alerts give, which is several pages long."""
    stars = field(61, 5000)
    for visit, band in zip(range(16), itertools.cycle("gri")):
        fluxes = itertools.cycle([(250.5, 10), ("", 10), (-7, 0), (0, ""), (1e6, 3)])
        rows = [
            (*star[:2], *next(fluxes), visit << 28) for star in stars[15 - visit :: 1 + visit % 2]
        ]
        cluster.save(rows, band, columns="ra,dec,flux,fluxErr,flags")
    alerts = cluster.streamed(cluster.last)
    table = pandas.DataFrame(
        {"objectId": alert["objectId"], "exposureId": each["detectionId"] >> 28} | each
        for alert in alerts
        for each in [*alert["history"], alert["detection"]]
    ).astype({"flux": "float32", "fluxErr": "float32", "flags": "uint32"})
    size = table["flux"].abs().astype(float).where(table["flux"] != 0)
    table["mag"] = (31.4 - 2.5 * np.log10(size)).astype("float32")
    error = table["fluxErr"].where(table["fluxErr"] > 0)
    table["magErr"] = (2.5 / np.log(10) * error / size).astype("float32")
    table["withdrawn"] = False
    return table


def post(url, format, **files):
    return requests.post(f"{url}/v1/light-curves", params={"format": format}, files=files)


def same(got, wanted):
    exact = wanted.columns.drop(["mag", "magErr"])
    assert_frame_equal(got[exact], wanted[exact], check_exact=True)
    assert_frame_equal(got, wanted, rtol=1e-6)


def test_each_format_has_what_the_alerts_had(cluster, client, mirror, curves, tmp_path):
    ids = curves["objectId"]
    assert len(curves) > 25_000
    same(client.light_curves([5, *ids[::-1]]), curves)
    same(skytile.Client(mirror).light_curves(ids.unique()), curves)

    objects = curves[["objectId"]].to_parquet()
    answer = post(cluster.urls[1], "parquet", objects=objects)
    assert int(answer.headers["Skytile-As-Of"]) == cluster.last
    (tmp_path / "curves.parquet").write_bytes(answer.content)
    same(pandas.read_parquet(tmp_path / "curves.parquet"), curves)
    same(polars.read_parquet(tmp_path / "curves.parquet").to_pandas(), curves)
    counts = duckdb.sql(f"SELECT count(*), count(flux) FROM '{tmp_path / 'curves.parquet'}'")
    assert counts.fetchone() == (len(curves), curves["flux"].count())

    text = io.BytesIO(post(cluster.urls[2], "csv", objects=curves.to_csv(sep="\t")).content)
    same(pandas.read_csv(text, dtype=dict(curves.dtypes), float_precision="round_trip"), curves)


def test_a_watchlist_names_each_object_by_its_nearest_cone(cluster, client, curves):
    places = curves.groupby("objectId").first()[["ra", "dec"]]
    cones = [(ra, dec + 1 / 3600, None, "wide") for ra, dec in places.to_numpy()[::2]]
    first = len(cones)
    cones += [(ra, dec, 0.01, f"{n:05}, é") for n, (ra, dec) in enumerate(places.to_numpy())]
    row = curves["objectId"].rank(method="dense").astype("int32") - 1
    wanted = curves.assign(row=first + row, name=row.map("{:05}, é".format))
    same(client.light_curves(watchlist=cones, radius=1.5), wanted)
    table = pandas.DataFrame(cones, columns=["ra", "dec", "radius", "name"]).fillna(1.5)
    answer = post(cluster.urls[0], "parquet", watchlist=table.to_csv(index=False))
    same(pandas.read_parquet(io.BytesIO(answer.content)), wanted)

    for radius in (3600 * 4, 3600 * 50):
        inside = [found["objectId"] for found in client.cone(0, -41.8, radius)]
        found = client.light_curves(watchlist=[(0, -41.8, radius)])
        assert inside
        assert found["objectId"].unique().tolist() == inside


def test_a_table_that_is_cut_is_asked_for_again_and_never_short(cluster, client, curves):
    cuts = iter([900_000, 10])
    with far_proxy(
        cluster, cut_at=lambda target: next(cuts, None) if "light" in target else None
    ) as (url, seen):
        some = curves["objectId"].unique()[:1500]
        same(skytile.Client(url).light_curves(some), curves[curves["objectId"].isin(some)])
    assert sum("light-curves" in each for each in seen) == 3


def test_no_objects_give_a_table_with_no_rows(cluster, client, curves):
    same(client.light_curves([]), curves[:0])
    empty = post(cluster.urls[0], "parquet", objects="objectId\n5\n").content
    assert pyarrow.parquet.read_table(io.BytesIO(empty)).shape == (0, len(curves.columns))


@pytest.mark.parametrize(
    ("files", "status", "message"),
    [
        ({"objects": "objectId\n1\n1.2345678901234568e18"}, 400, "row 2 (line 3)"),
        ({"objects": "objectId\n-1"}, 400, "-1 cannot be an object's id"),
        ({"objects": "id\n1"}, 400, "no column objectId"),
        ({"objects": "objectId\n1", "watchlist": "ra,dec,radius"}, 400, "just one part"),
        ({"watchlist": "ra,dec\n1,2"}, 400, "default radius"),
        ({"objects": "objectId\n" + "1\n" * 225_807}, 413, "limit of 225806"),
    ],
    ids=range(6),
)
def test_a_mistake_is_refused(cluster, files, status, message):
    answer = post(cluster.urls[0], "csv", **files)
    assert answer.status_code == status
    assert message in answer.json()["error"]
