"""HATS exports, as the stock hats and LSDB read them. scripts/test-hats runs these."""

import io

import dask
import lsdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from astropy.coordinates import SkyCoord
from hats.io.skymap import read_skymap
from hats.io.validation import is_valid_collection
from hats.pixel_math.spatial_index import compute_spatial_index

from exported import EXTREMES, PLACES, TABLES, around_places, ordered

dask.config.set(scheduler="synchronous")


@pytest.mark.parametrize("name", TABLES)
def test_catalogs_are_valid_and_hold_each_row_in_its_own_pixel(plain, hats, name):
    assert is_valid_collection(hats / name, strict=True, fail_fast=True)
    catalog = lsdb.open_catalog(hats / name)
    assert len({pixel.order for pixel in catalog.get_healpix_pixels()}) > 1

    parts = []
    for pixel in catalog.get_healpix_pixels():
        [path] = (hats / name).rglob(f"Norder={pixel.order}/*/Npix={pixel.pixel}.parquet")
        parts.append(pq.ParquetFile(path).read())
        cells = parts[-1]["_healpix_29"].to_pylist()
        assert cells == sorted(cells)
        assert {cell >> 2 * (29 - pixel.order) for cell in cells} == {pixel.pixel}
        assert len(cells) <= 100
    rows = ordered(pa.concat_tables(parts))
    cells = compute_spatial_index(rows["ra"].to_numpy(), rows["dec"].to_numpy())
    assert rows["_healpix_29"].to_pylist() == cells.tolist()
    assert rows.drop_columns("_healpix_29") == ordered(pq.read_table(plain / name))
    assert len(catalog) == len(rows)


def pairs_within(positions, table, key, arcsec):
    """By brute force: each position's number, with the key of each row that is near it."""
    rows = SkyCoord(table["ra"].to_numpy(), table["dec"].to_numpy(), unit="deg")
    near = positions[:, None].separation(rows[None, :]).arcsec <= arcsec
    numbers, found = np.nonzero(near)
    return sorted(zip(numbers, table[key].to_numpy()[found], strict=True))


def crossmatch(positions, folder, key, arcsec):
    frame = pd.DataFrame({"ra": positions.ra.deg, "dec": positions.dec.deg}).reset_index()
    theirs = lsdb.from_dataframe(frame, margin_threshold=None)
    ours = lsdb.open_catalog(folder, columns=[key])
    return theirs.crossmatch(
        ours,
        radius_arcsec=arcsec,
        n_neighbors=99,
        suffixes=("_a", "_b"),
        suffix_method="all_columns",
    ).compute()


@pytest.mark.parametrize(("name", "key"), [("objects", "objectId"), ("detections", "detectionId")])
def test_a_crossmatch_finds_each_pair_once(plain, hats, name, key):
    positions = around_places(np.random.default_rng(2), 100, 170)
    found = crossmatch(positions, hats / name, key, 10)

    expected = pairs_within(positions, pq.read_table(plain / name), key, 10)
    assert len(expected) > 200
    assert sorted(zip(found["index_a"], found[f"{key}_b"], strict=True)) == expected


def test_a_crossmatch_agrees_with_a_watchlist(survey, hats):
    positions = around_places(np.random.default_rng(3), 200, 170)
    lines = [f"{n},{it.ra.deg},{it.dec.deg},10\n" for n, it in enumerate(positions)]
    answer = requests.post(
        f"{survey.urls[0]}/v1/light-curves",
        files={"watchlist": "name,ra,dec,radiusArcsec\n" + "".join(lines)},
    )
    answer.raise_for_status()
    rows = pq.read_table(io.BytesIO(answer.content)).to_pylist()
    ours = {row["objectId"]: int(row["name"]) for row in rows}

    found = crossmatch(positions, hats / "objects", "objectId", 10)
    nearest = found.sort_values("_dist_arcsec").drop_duplicates("objectId_b")
    assert len(ours) > 300
    assert dict(zip(nearest["objectId_b"], nearest["index_a"], strict=True)) == ours


def test_cones_find_all_detections(plain, hats):
    centres = SkyCoord(PLACES, unit="deg")
    catalog = lsdb.open_catalog(hats / "detections", columns=["detectionId"])
    found = [
        (number, detection)
        for number, place in enumerate(PLACES)
        for detection in catalog.cone_search(*place, 60).compute()["detectionId"]
    ]
    table = pq.read_table(plain / "detections")
    assert sorted(found) == pairs_within(centres, table, "detectionId", 60) != []


def test_a_join_finds_detections_across_an_edge_from_their_anchor(plain, hats):
    objects = lsdb.open_catalog(hats / "objects", columns=["objectId", "big"])
    detections = lsdb.open_catalog(hats / "detections", columns=["objectId", "detectionId"])
    joined = objects.join_nested(
        detections, left_on="objectId", right_on="objectId", nested_column_name="curve"
    ).compute()

    table = pd.read_parquet(plain / "detections")
    own_faces = compute_spatial_index(table["ra"], table["dec"]) >> 58
    assert (own_faces != table["objectId"].to_numpy() >> 58).sum() > 5
    curves = joined["curve.detectionId"]
    assert sorted(curves.items()) == sorted(table.set_index("objectId")["detectionId"].items())
    assert set(joined["big"].dropna()) == set(EXTREMES["big"])


@pytest.mark.parametrize("name", TABLES)
def test_the_sky_map_counts_each_row_and_gives_the_coverage(plain, hats, name):
    catalog = lsdb.open_catalog(hats / name)
    rows = pq.read_table(plain / name)
    cells = compute_spatial_index(rows["ra"].to_pylist(), rows["dec"].to_pylist()) >> 2 * (29 - 8)

    assert (read_skymap(catalog.hc_structure, 8) == np.bincount(cells, minlength=12 * 4**8)).all()
    assert set(catalog.hc_structure.moc.flatten()) == set(cells)
