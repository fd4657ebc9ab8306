"""Runs the subscribers' recipes from the manual's own text, with this cluster's addresses."""

import os
import re
import signal
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pyarrow.parquet
import pytest

from cluster import ROOT, conditions, field, free_ports

PAGE = (ROOT / "docs/subscribers/recipes.md").read_text(encoding="utf-8")
RECIPES = {
    section.split("\n")[0]: re.findall(r"^```\w+\n(.*?)^```", section, re.DOTALL | re.MULTILINE)
    for section in PAGE.split("\n## ")[1:]
}
COVERAGE = "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4"

# What the README of tom-alertstreams says of its base class, and of its command readstreams.
ALERT_STREAM = """
from pkgutil import resolve_name

class AlertStream:
    def __init__(self, **options):
        assert set(self.required_keys) <= options.keys() <= set(self.allowed_keys)
        vars(self).update({key.lower(): value for key, value in options.items()})
        self.alert_handler = {t: resolve_name(h) for t, h in options["TOPIC_HANDLERS"].items()}
"""
READ_STREAMS = """
from pkgutil import resolve_name

(stream,) = ALERT_STREAMS
resolve_name(stream["NAME"])(**stream["OPTIONS"]).listen()
"""


def addressed(code, cluster):
    code = re.sub(r"http://127\.0\.0\.1:74(\d)0", lambda url: cluster.urls[int(url[1])], code)
    return code.replace("127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420", cluster.described["kafka"])


@pytest.fixture
def recipe(cluster, tmp_path, monkeypatch):
    """Gives a section's blocks of code, in a folder that looks like a checkout."""
    for name in ("skytile", "python"):
        (tmp_path / name).symlink_to(ROOT / name)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)

    def blocks(title):
        cluster.await_published()
        return [addressed(block, cluster) for block in RECIPES[title]]

    return blocks


@contextmanager
def running(*command):
    """Gives the lines that an endless recipe prints, and then kills all that it started."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, process_group=0) as process:
        try:
            yield process.stdout
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def test_every_recipe_has_a_test():
    assert [len(blocks) for blocks in RECIPES.values()] == [2, 1, 1, 1, 1, 1, 1, 3, 1, 1, 2, 0]


def test_the_trigger_takes_what_rises_and_can_be_seen(cluster, client, recipe):
    cluster.save([])
    command, where = recipe("A follow-up trigger")
    # From this site the south pole is always just high enough, and the north never rises.
    fading, hidden, rising = (10, -89.9), (30, 80), (40, -89.9)
    with running("bash", "-c", command) as lines:
        assert next(lines) == "listening\n"
        cluster.save([(*place, 2000, 50) for place in (fading, hidden, rising)], days=31)
        ids = cluster.save([(*fading, 1000, 50), (*hidden, 4000, 50), (*rising, 4000, 50)], days=1)
        assert next(lines).split()[2:] == [str(ids[2]), "40.0", "-89.9"]
    bounds = {"from_exposure": cluster.last, "until_exposure": cluster.last}
    assert [alert["alertId"] for alert in client.alerts(where=where, **bounds)] == ids[2:]


def test_a_shallow_visit_between_two_nights_hides_no_young_transient(cluster, client):
    def chip(limit):
        return f"{COVERAGE}\n0,{limit},119,39,121,39,121,41,119,41\n"

    young, unwatched = (120, 40), (122, 40)
    cluster.save([], coverage=chip(600), days=1)
    cluster.save([(*young, 1500, 90), (*unwatched, 1500, 90)], coverage=chip(600), days=1)
    cluster.save([], coverage=chip(8000), days=1)
    ids = cluster.save([(*young, 3000, 90), (*unwatched, 3000, 90)], coverage=chip(600), days=1)
    (where,) = conditions("reference/coverage.md")
    bounds = {"from_exposure": cluster.last, "until_exposure": cluster.last}
    assert [alert["alertId"] for alert in client.alerts(where=where, **bounds)] == ids[:1]


def test_the_watchlist_gives_names_to_alerts_and_light_curves(cluster, recipe):
    for flux in (1e4, 1e5, -1e6):
        cluster.save([(86.55475, -0.10136, flux, 50), (86.34317, 9.07008, flux / 10, 50)])
    cluster.save([], coverage=f"{COVERAGE}\n0,900,86,-1,87,-1,87,1,86,1\n")
    table, listen, code = recipe("A watchlist by name")
    Path("stars.csv").write_text(table)
    lines = subprocess.check_output(["bash", "-c", listen], text=True).splitlines()[1:]
    assert sorted(re.search(r"(\w+) Ori", line)[1] for line in lines) == ["FU"] * 3 + ["V1647"] * 3
    assert subprocess.check_output(["python", "-c", code], text=True).splitlines() == [
        "brightest: {'FU Ori': '21.4', 'V1647 Ori': '18.9'}",
        "visits that missed it: {'FU Ori': 0, 'T Tau': 0, 'V1647 Ori': 1}",
        "never detected: ['T Tau']",
    ]


def test_the_mirror_puts_each_exposure_into_parquet(cluster, recipe):
    first = cluster.last + 1
    ids = cluster.save(field(71, 500))
    (code,) = recipe("A broker's mirror into Parquet")
    port = free_ports(1)
    code = code.replace("--port 7500", f"--port {port} --no-warm-up --memory-mib 2048")
    code = code.replace(":7500", f":{port}").replace("--from 1", f"--from {first}")
    with running("bash", "-c", code) as lines:
        assert next(lines) == f"exposure {first}\n"
        ids += cluster.save(field(71, 500))
        assert next(lines) == f"exposure {first + 1}\n"
    assert sorted(pyarrow.parquet.read_table("alerts")["alertId"].to_pylist()) == ids


def test_the_last_night_ends_without_a_later_exposure(cluster, recipe):
    cluster.save(field(72, 300))
    noon = cluster.mjd + 0.5
    ids = cluster.save(field(72, 300), days=1) + cluster.save(field(72, 300))
    (code,) = recipe("One night into Parquet")
    subprocess.run(["python", "-c", code.replace("61409.7", str(noon))], check=True)
    assert sorted(pyarrow.parquet.read_table("night.parquet")["alertId"].to_pylist()) == ids


def test_a_toms_settings_start_the_consumer_while_a_node_hangs(cluster, recipe):
    ids = cluster.save(field(73, 50))
    settings, module = recipe("Kafka for a TOM")
    Path("skytile_stream.py").write_text(module)
    Path("tom_alertstreams/alertstreams").mkdir(parents=True)
    Path("tom_alertstreams/alertstreams/alertstream.py").write_text(ALERT_STREAM)
    awaited = set(ids)
    with cluster.paused(0), running("python", "-c", settings + READ_STREAMS) as lines:
        while awaited:
            awaited.discard(int(next(lines).split()[0]))


def test_the_kafka_guides_consumer_skips_nothing_without_one_registry_or_all(
    cluster, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    page = (ROOT / "docs/subscribers/kafka.md").read_text(encoding="utf-8")
    (code,) = re.findall(r"^```python\n(.*?)^```", page, re.DOTALL | re.MULTILINE)
    cluster.save(field(74, 50))
    cluster.await_published()
    awaited = {alert["alertId"] for alert in cluster.streamed(1)}
    stranded = re.sub(r"//127\.0\.0\.1:74\d0", f"//127.0.0.1:{free_ports(1)}", code)
    failed = subprocess.run(
        [sys.executable, "-c", addressed(stranded, cluster)], capture_output=True, check=False
    )
    assert b"ValueDeserializationError" in failed.stderr
    with cluster.killed(0), running(sys.executable, "-c", addressed(code, cluster)) as lines:
        while awaited:
            awaited.discard(int(next(lines)))
