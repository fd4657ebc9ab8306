"""A survey at the awkward places of the sky, and its exports, as fixtures."""

import subprocess

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import SkyCoord

from cluster import ROOT, Cluster

# The poles, RA 0, corners where three and four faces meet, edges, and the middle of a face.
PLACES = [(0, 90), (0, -90), (0, 0), (0, 41.8103), (45, 0), (90, 70), (180, -41.8103), (12, -7)]
OWN = {"real": "boolean", "count": "int", "big": "long", "ratio": "float", "fine": "double"}
TYPES = {"real": "bool", "count": "int32", "big": "int64", "ratio": "float32", "fine": "float64"}
EXTREMES = {
    "real": [True, False],
    "count": [-(2**31), 2**31 - 1, 0, 7],
    "big": [-(2**63), 2**63 - 1, 2**53 + 1],
    "ratio": [-0.0, 0.0, 0.25, 2.0**-149, -(2.0**127)],
    "fine": [-0.0, 5e-324, 0.1, -1.7e308],
}
TABLES = ["objects", "detections"]


def run(*words):
    subprocess.run([ROOT / "skytile", *map(str, words)], check=True)


def scattered(chance, places, arcsec):
    angles = chance.uniform(0, 360, len(places)) * units.deg
    lengths = np.sqrt(chance.uniform(size=len(places))) * arcsec * units.arcsec
    return places.directional_offset_by(angles, lengths)


def around_places(chance, each, arcsec):
    return scattered(chance, SkyCoord(PLACES * each, unit="deg"), arcsec)


@pytest.fixture(scope="module")
def survey(tmp_path_factory):
    """A cluster, whose `sent` has all its detections. Its first exposure is before its columns."""
    cluster = Cluster(tmp_path_factory.mktemp("survey"), 1, ["shards=5", "tile-order=12"])
    chance = np.random.default_rng(1)
    stars = around_places(chance, 120, 150)
    odds = np.sqrt(chance.uniform(size=len(stars)))
    cluster.sent = []
    try:
        for band in "grizyu":
            if cluster.last == 1:
                declared = [f"{name}:{kind}" for name, kind in OWN.items()]
                run(
                    "columns",
                    "add",
                    *declared[:-1],
                    f"{declared[-1]}:history",
                    "--dir",
                    cluster.folder,
                )
            if cluster.last == 5:
                run("withdraw", 5, "--reason=clouds", "--dir", cluster.folder)
                run("withdraw", 2, "--chips=1,3", "--reason=frost", "--dir", cluster.folder)
            seen = scattered(chance, stars[chance.uniform(size=len(stars)) < odds], 0.9)
            rows = [
                {"chip": source % 4, "source": source, "ra": float(ra), "dec": float(dec)}
                | {"flux": None if source % 9 == 0 else float(chance.integers(-50, 900))}
                | {"fluxErr": 10.0, "flags": 2**32 - 1 if source % 7 == 0 else 0}
                | {
                    name: [None, *values][chance.integers(len(values) + 1) if cluster.last else 0]
                    for name, values in EXTREMES.items()
                }
                for source, (ra, dec) in enumerate(zip(seen.ra.deg, seen.dec.deg, strict=True))
            ]
            cells = [["" if it is None else it for it in row.values()] for row in rows]
            cluster.save(cells, band, days=20, columns=",".join(rows[0]))
            visit = {"exposureId": cluster.last, "mjd": cluster.mjd, "band": band}
            cluster.sent += [visit | row for row in sorted(rows, key=lambda it: it["chip"])]
        cluster.await_published()
        # No exposure follows these two, so they have no effect yet.
        run("withdraw", 3, "--reason=wind", "--dir", cluster.folder)
        run("columns", "add", "later:int", "--dir", cluster.folder)
        yield cluster
    finally:
        cluster.run("down")


@pytest.fixture(scope="module")
def plain(survey, tmp_path_factory):
    folder = tmp_path_factory.mktemp("plain") / "export"
    run("export", folder, "--dir", survey.folder)
    return folder


@pytest.fixture(scope="module")
def hats(survey, tmp_path_factory):
    folder = tmp_path_factory.mktemp("hats") / "export"
    run("export", folder, "--hats", "--partition-rows=100", "--dir", survey.folder)
    return folder


def ordered(table):
    return table.sort_by("detectionId" if "detectionId" in table.column_names else "objectId")
