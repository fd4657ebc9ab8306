"""Recipes for fast transients, on simulated nights to which kilonovae are added."""

import re
import subprocess

import numpy
import pandas
import pytest

import skytile
from cluster import ROOT, Cluster, add_catalog
from fading import WHERE, alerts_of, fading_and_red
from simulated import catalogs_of, truth_of
from test_recipes import PAGE, RECIPES

SIMULATE = "--exposures 120 --per-night 3 --days-between-nights 1 --fields 1 --crowded-fields 0"
KILONOVAE = 40

# Like AT 2017gfo: the absolute magnitude after a day, and the fading in magnitudes a day.
COURSES = {
    "u": (-14.0, 1.8),
    "g": (-15.2, 1.2),
    "r": (-15.7, 0.8),
    "i": (-15.8, 0.6),
    "z": (-15.8, 0.5),
    "y": (-15.7, 0.4),
}


def kilonovae_in(rows, chance):
    """Their places and distances, and their detections in these exposures."""
    sources = pandas.DataFrame(
        {
            "truthId": [f"k{number}" for number in range(KILONOVAE)],
            "ra": chance.uniform(*rows["ra"].quantile([0.1, 0.9]), KILONOVAE),
            "dec": chance.uniform(*rows["dec"].quantile([0.1, 0.9]), KILONOVAE),
            "merged": chance.uniform(rows["mjd"].min(), rows["mjd"].max() - 4, KILONOVAE),
            "distMpc": 200 * chance.uniform(0.008, 1, KILONOVAE) ** (1 / 3),
        }
    )
    seen = rows.groupby("exposureId", as_index=False)[["mjd", "band"]].first()
    seen = seen.merge(sources, how="cross").query("mjd > merged + 0.3")
    peak, rate = numpy.array([COURSES[band] for band in seen["band"]]).T
    age = (seen["mjd"] - seen["merged"]).clip(lower=0.5)
    mag = peak + rate * (age - 1) + 5 * numpy.log10(seen["distMpc"]) + 25
    flux, noise = 10 ** (0.4 * (31.4 - mag)), rows["fluxErr"].min()
    error = numpy.hypot(noise, 0.02 * flux)
    seen = seen.assign(flux=chance.normal(flux, error), fluxErr=error).query("flux > 5 * fluxErr")
    for axis in ("ra", "dec"):
        seen[axis] += chance.normal(0, 0.03 + 0.6 * seen["fluxErr"] / seen["flux"]) / 3600
    seen["source"] = seen.groupby("exposureId").cumcount()
    seen = seen.assign(chip=255, flags=0, truthKind="kilonova")
    return seen.set_index(seen["exposureId"] * 2**28 + seen["chip"] * 2**20 + seen["source"])


@pytest.fixture(scope="module")
def truth():
    rows = truth_of([ROOT / "skytile", "simulate", *SIMULATE.split(), "--detections=700"])
    return pandas.concat([rows, kilonovae_in(rows, numpy.random.default_rng(1))]).sort_index()


@pytest.fixture(scope="module")
def survey(truth, tmp_path_factory):
    folder = tmp_path_factory.mktemp("transients")
    columns = ["exposureId", "mjd", "band", "chip", "source", "ra", "dec", "flux", "fluxErr"]
    truth[[*columns, "flags"]].to_csv(folder / "rows.csv", index=False)
    own = Cluster(folder / "cluster", nodes=1)
    try:
        ingest = [ROOT / "skytile", "ingest", folder / "rows.csv", "--dir", own.folder]
        subprocess.run(ingest, check=True, stdout=subprocess.DEVNULL)
        for name, table in catalogs_of(truth).items():
            add_catalog(own, name, table)
        own.last = truth["exposureId"].max()
        own.await_published()
        yield own
    finally:
        own.run("down")


def test_fading_and_red_passes_what_numpy_does(survey):
    client = skytile.Client(survey.urls)
    wanted = fading_and_red(alerts_of(client))
    assert len(wanted) > 100
    assert alerts_of(client, where=WHERE).index.tolist() == wanted


def test_the_kilonovae_are_found_as_the_manual_says(survey, truth):
    (where,) = RECIPES["A kilonova"]
    assert WHERE in where
    passed = truth.loc[alerts_of(skytile.Client(survey.urls), where=where).index]
    kinds = passed.groupby("truthId")["truthKind"].first()
    found = (kinds == "kilonova").sum()
    said = re.search(r"finds (\d+) of (\d+) kilonovae.* and (\d+) other", PAGE).groups()
    assert tuple(map(int, said)) == (found, KILONOVAE, len(kinds) - found)


def test_a_filter_is_tried_on_the_last_month(survey, truth, capsys):
    (code,) = RECIPES["Trying a filter on last month"]
    names = {}
    exec(code.replace("http://127.0.0.1:7400", survey.urls[0]), names)
    passed = alerts_of(skytile.Client(survey.urls), where=names["WHERE"])
    month = passed[passed["mjd"] >= truth["mjd"].max() - 30]
    assert 0 < len(month) < len(passed)
    assert sorted(names["alerts"]["alertId"]) == month.index.tolist()
    assert f"{month['objectId'].nunique()} objects" in capsys.readouterr().out
