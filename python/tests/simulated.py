"""A simulation's truth, and catalogues that are made up to fit it."""

import subprocess

import numpy
import pandas

VARIABLE_KINDS = ["variable", "flare_star", "long_period"]


def truth_of(simulate):
    """What each detection was, by its alert's id."""
    with subprocess.Popen(simulate, stdout=subprocess.PIPE) as simulation:
        rows = pandas.read_csv(simulation.stdout)
    return rows.set_index(rows["exposureId"] * 2**28 + rows["chip"] * 2**20 + rows["source"])


def catalogs_of(truth):
    """Four in five hosts among 20,000 other galaxies, and seven in ten variable stars."""
    chance = numpy.random.default_rng(2)
    sources = truth.sort_values("flux").groupby("truthId").last()
    hosts = sources[sources["truthKind"].isin(["supernova", "kilonova"])]
    hosts = hosts.sample(frac=0.8, random_state=chance)
    # A supernova's host is as far as makes its brightest detection about -18.
    modulus = 31.4 - 2.5 * numpy.log10(hosts["flux"].abs()) - chance.normal(-18, 1, len(hosts))
    distances = hosts.get("distMpc", modulus * numpy.nan).fillna(10 ** (modulus / 5 - 5))
    places = {
        axis: [*hosts[axis], *chance.uniform(truth[axis].min(), truth[axis].max(), 20_000)]
        for axis in ("ra", "dec")
    }
    others = 3000 * chance.random(20_000) ** (1 / 3)
    galaxies = pandas.DataFrame(places | {"distMpc": [*distances, *others]})
    # Each is 30 kpc in radius, and its transient lies some kpc north or south of its centre.
    galaxies["radius_arcsec"] = 30 * 206.3 / galaxies["distMpc"]
    galaxies["dec"] += chance.normal(0, 0.3, len(galaxies)) * galaxies["radius_arcsec"] / 3600
    stars = sources[sources["truthKind"].isin(VARIABLE_KINDS)]
    variables = stars.sample(frac=0.7, random_state=chance)[["ra", "dec"]]
    return {"galaxies": galaxies, "variables": variables}
