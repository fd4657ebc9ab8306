"""Works out the recipes' table of purity and completeness from a simulation's truth."""

import re
import subprocess
import sys

import pytest

import skytile
from cluster import ROOT, Cluster, add_catalog, conditions
from simulated import catalogs_of, truth_of

RECIPES = (ROOT / "docs/subscribers/recipes.md").read_text(encoding="utf-8")
PAGE = RECIPES.split("## How well they do")[1]
NIGHTLY, PAIRED = ([ROOT / "skytile", *it.split()] for it in re.findall(r"`(simulate .*?)`", PAGE))
COLUMNS = (ROOT / "docs/reference/columns.md").read_text(encoding="utf-8")
DECLARE = [ROOT / "skytile", *re.search(r"(columns add .*) --dir", COLUMNS)[1].split()]
TABLE = re.findall(r"\| ([\d,]+) \| (\d+)% \| (\d+)% \|$", PAGE, re.MULTILINE)

# The first test's set-up plays both surveys, which takes a minute on two idle cores.
# The limit is only there to end a hang, so it leaves room for a machine that is far slower.
pytestmark = pytest.mark.timeout(1200)


def observed(simulate, folder):
    started = Cluster(folder, nodes=1, settings=())
    try:
        for command in (DECLARE, simulate):
            subprocess.run([*command, "--dir", folder], check=True, stdout=subprocess.DEVNULL)
        started.last = started.status()["lastSaved"]
        started.await_published()
        yield started
    finally:
        started.run("down")


@pytest.fixture(scope="module")
def survey(tmp_path_factory):
    yield from observed(NIGHTLY, tmp_path_factory.mktemp("survey"))


@pytest.fixture(scope="module")
def paired(tmp_path_factory):
    yield from observed(PAIRED, tmp_path_factory.mktemp("paired"))


@pytest.fixture(scope="module")
def rows(survey, paired, tmp_path_factory):
    """For each row of the table, what works out its figures by a pass over the whole survey."""
    truth, paired_truth = truth_of(NIGHTLY), truth_of(PAIRED)

    def passed(cluster=survey, **selection):
        client = skytile.Client(cluster.urls)
        alerts = client.alerts(from_exposure=1, follow=False, history=False, **selection)
        return [alert["alertId"] for alert in alerts]

    def triggers(lines):
        alert_ids = passed(paired, where=" ".join(same_night.splitlines()[:lines]))
        wanted = set(paired_truth["truthId"][paired_truth["truthKind"] == "supernova"])
        right = len(wanted.intersection(paired_truth["truthId"][alert_ids]))
        return shares(right, alert_ids, wanted)

    def shares(right, found, wanted):
        return f"{len(found):,}", *(f"{100 * right / len(of):.0f}" for of in (found, wanted))

    def queued(*options):
        queue = tmp_path_factory.mktemp("trigger") / "queue.db"
        trigger = [sys.executable, ROOT / "python/examples/trigger.py", queue]
        bounds = ["--from=1", f"--until={survey.last}"]
        said = subprocess.check_output([*trigger, *survey.urls, *bounds, *options], text=True)
        return [int(line.split()[2]) for line in said.splitlines()[1:]]

    def figures(alert_ids, wanted):
        found = set(truth["truthId"][alert_ids])
        return shares(len(found.intersection(wanted.index)), found, wanted)

    def queried():
        page = (ROOT / "docs/subscribers/queries.md").read_text(encoding="utf-8")
        client = skytile.Client(survey.urls)
        objects = client.objects(re.search(r'^where = "(.*)"$', page, re.MULTILINE)[1])
        last = client.light_curves(objects["objectId"]).groupby("objectId")["detectionId"].last()
        return last.tolist()

    def with_hosts():
        for name, table in catalogs_of(truth).items():
            add_catalog(survey, name, table)
        return passed(where=hosted)

    sources = truth.groupby("truthId").first()
    supernovae = sources[sources["truthKind"] == "supernova"]
    later = supernovae[supernovae["mjd"] >= truth["mjd"].min() + 30]
    outbursts = sources[sources["truthKind"] == "outburst"]
    _, same_night, hosted, _, risen, slow = conditions("subscribers/recipes.md")
    (limited,) = conditions("reference/coverage.md")
    first = "isPrimary AND nHistory = 0 AND brighteningMag < 22"
    return [
        lambda: figures(queued(), later),
        lambda: figures(queued("--site", "149.06", "-31.27"), later),
        lambda: figures(passed(where=limited), supernovae),
        lambda: figures(passed(where=first), supernovae),
        lambda: figures(passed(where=slow), outbursts),
        lambda: figures(passed(where=slow.replace("0.5", "0.15")), outbursts),
        lambda: figures(passed(watchlist=outbursts[["ra", "dec"]], radius=2), outbursts),
        lambda: figures(passed(where=risen.splitlines()[0]), outbursts),
        lambda: figures(passed(where=risen), outbursts),
        lambda: figures(queried(), outbursts),
        lambda: figures(with_hosts(), supernovae),
        lambda: triggers(1),
        lambda: triggers(2),
        lambda: triggers(3),
    ]


def test_the_manual_has_a_row_for_each_recipe(rows):
    assert len(TABLE) == len(rows)


@pytest.mark.parametrize("row", range(len(TABLE)))
def test_a_recipe_finds_what_the_manual_says(rows, row):
    assert rows[row]() == TABLE[row]
