import random
import runpy
import sqlite3
import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import pyarrow.parquet

from cluster import ROOT, field

EXAMPLES = ROOT / "python" / "examples"


def test_the_trigger_neither_repeats_nor_misses_across_its_crashes(cluster, tmp_path):
    cluster.save([])
    cluster.await_published()
    queue = tmp_path / "queue.db"
    command = [sys.executable, EXAMPLES / "trigger.py", queue, *cluster.urls, "--quiet-days=0"]
    chance, wanted, announced = random.Random(1), [], []
    for life in range(6):
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as trigger:
            try:
                assert trigger.stdout.readline() == "listening\n"
                for _ in range(chance.randrange(1, 9) if life else 0):
                    announced.append(trigger.stdout.readline())
            finally:
                trigger.kill()
            announced += trigger.stdout.readlines()
        stars = field(100 + life, 100)
        faded = [(ra, dec + 90, -flux, error) for ra, dec, flux, error in stars]
        cluster.save([(ra, dec, 200, error) for ra, dec, _, error in stars + faded])
        ids = cluster.save(stars + faded, days=1)[: len(stars)]
        cluster.save(stars)  # A night's second visit passes the filter again.
        wanted += [alert_id for alert_id, star in zip(ids, stars, strict=True) if star[2] > 200]
    announced += subprocess.check_output(
        [*command, f"--until={cluster.last}"], text=True
    ).splitlines()[1:]

    with closing(sqlite3.connect(queue)) as requests:
        assert sorted(row[0] for row in requests.execute("SELECT alertId FROM requests")) == wanted
    assert len({line.split()[1] for line in announced}) == len(announced)


def test_the_triggers_quiet_days_begin_with_the_earliest_exposure():
    client = SimpleNamespace(exposures=lambda: iter([{"mjd": 9.5}, {"mjd": 2.5}, {"mjd": 4.5}]))
    assert runpy.run_path(str(EXAMPLES / "trigger.py"))["survey_start"](client) == 2.5


def test_the_hunt_finds_a_slow_riser_among_flares_and_steady_stars(cluster, tmp_path):
    chance = random.Random(2)
    for night in range(70):
        riser = 2000 * 10 ** (0.4 * 3 * min(1, max(0, night - 45) / 20))
        flare = 40_000 if night in (30, 60) else 2000
        stars = enumerate([riser, flare, 2000])
        ids = cluster.save([(80 + i, 20, chance.gauss(flux, 50), 50) for i, flux in stars], days=4)
    riser = next(a["objectId"] for a in cluster.streamed(cluster.last) if a["alertId"] == ids[0])
    cluster.await_published()

    command = [sys.executable, EXAMPLES / "outburst_hunt.py", tmp_path, *cluster.urls]
    _, *found = subprocess.check_output(command, text=True).splitlines()
    assert [line.split()[0] for line in found] == [str(riser)]
    assert (tmp_path / f"{riser}.png").read_bytes().startswith(b"\x89PNG")


def test_the_parquet_archive_has_each_alert_once_across_its_crashes(cluster, tmp_path):
    first = cluster.last + 1
    for size in (800, 0, 1, 800, 800, 800):
        cluster.save(field(41, size))
    bounds = [f"--from={first}", f"--until={cluster.last}"]
    command = [sys.executable, EXAMPLES / "to_parquet.py", tmp_path, *cluster.urls, *bounds]
    for _ in range(2):
        with subprocess.Popen(command, stdout=subprocess.PIPE) as archiver:
            archiver.stdout.readline()
            archiver.kill()
    subprocess.run(command, check=True)
    kept = pyarrow.parquet.read_table(tmp_path)["alertId"].to_pylist()
    assert sorted(kept) == sorted(alert["alertId"] for alert in cluster.streamed(first))
