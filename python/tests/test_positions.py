"""Commits, and what a position means on another cluster."""

import itertools
import math
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial

import pytest
import requests

import skytile
from cluster import ROOT, Cluster, field, free_ports, restored, text
from skytile.position import Position, PositionFile
from test_resuming import ALL, java_reader


def ids(alerts):
    return [alert["alertId"] for alert in alerts]


def test_without_autocommit_only_a_commit_moves_the_position(cluster, client, tmp_path):
    first, how = cluster.last + 1, {"position_file": tmp_path / "position", "autocommit": False}
    client.alerts(**how).close()
    for _ in range(3):
        cluster.save(field(3, 20))
    expected = ids(cluster.streamed(first))
    with client.alerts(**how) as stream:
        assert ids(itertools.islice(stream, 45)) == expected[:45]
    with client.alerts(**how) as stream:
        assert ids(itertools.islice(stream, 25)) == expected[:25]
        stream.commit()
        next(stream)
    stream = client.alerts(**how, until_exposure=cluster.last)
    assert ids(stream) == expected[25:]
    stream.commit()
    assert ids(client.alerts(**how, until_exposure=cluster.last)) == []
    with pytest.raises(ValueError, match="position_file"):
        client.alerts(autocommit=False)


@pytest.mark.parametrize("start", ["from_exposure", "from_mjd"])
def test_a_new_file_keeps_its_start_though_nothing_is_committed(cluster, client, tmp_path, start):
    how = {"position_file": tmp_path / "position", "autocommit": False, "follow": False}
    cluster.save(field(3, 5))
    cluster.await_published()
    first = cluster.last
    at = {"from_exposure": first, "from_mjd": cluster.mjd - 0.0001}[start]
    assert ids(client.alerts(**how, **{start: at}, where="flux < 0")) == []
    cluster.save(field(3, 5))
    cluster.await_published()
    assert ids(client.alerts(**how)) == ids(cluster.streamed(first))


def test_a_stream_that_is_left_at_its_first_alert_gives_it_again(cluster, client, tmp_path):
    cluster.save(field(3, 5))
    cluster.await_published()
    expected, file = ids(cluster.streamed(cluster.last)), tmp_path / "position"
    with client.alerts(after=expected[1], position_file=file) as stream:
        next(stream)
    assert ids(client.alerts(position_file=file, follow=False)) == expected[2:]


BATCH_WRITER = """
import itertools, os, sys, skytile
folder, position, first, last, lives_for = sys.argv[1:]
stream = skytile.Client.local(folder).alerts(
    from_exposure=int(first), until_exposure=int(last), position_file=position, autocommit=False)
alerts = (a if n < int(lives_for) else os._exit(9) for n, a in enumerate(stream))
while batch := list(itertools.islice(alerts, 100)):
    print(*(alert["alertId"] for alert in batch), flush=True)
    stream.commit()
"""


def test_a_program_that_writes_in_batches_loses_nothing_to_crashes(cluster, tmp_path):
    first = cluster.last + 1
    for _ in range(4):
        cluster.save(field(3, 160))
    written = []
    for lives_for in (99, 250, 199, 1000):
        words = [cluster.folder, tmp_path / "position", first, cluster.last, lives_for]
        run = subprocess.run(
            [sys.executable, "-c", BATCH_WRITER, *map(str, words)], capture_output=True, check=False
        )
        assert run.returncode == (0 if lives_for == 1000 else 9), run.stderr
        written += map(int, run.stdout.split())
    assert written == ids(cluster.streamed(first))


def test_a_file_of_the_first_release_opens_and_gains_a_digest(cluster, client, tmp_path):
    cluster.save(field(3, 20))
    expected, file = ids(cluster.streamed(cluster.last)), tmp_path / "position"
    file.write_text(f"0/1 after={expected[4]}".ljust(46) + "\n")
    with client.alerts(position_file=file) as stream:
        assert ids(itertools.islice(stream, 2)) == expected[5:7]
    _, after, digest, _timeline, _crc = file.read_text().split()
    assert after == f"after={expected[5]}"
    assert digest.startswith(f"digest={cluster.last}-")


def test_no_flipped_bit_moves_a_position(tmp_path):
    file, position = tmp_path / "position", Position("from", 4, "3-" + "ab" * 16)
    with closing(PositionFile(file, "0/1", 61400.5)) as kept:
        kept.write(position)
    good = file.read_bytes()
    for at, bit in itertools.product(range(len(good)), range(8)):
        file.write_bytes(good[:at] + bytes([good[at] ^ 1 << bit]) + good[at + 1 :])
        with suppress(skytile.SkytileError), closing(PositionFile(file, "0/1")) as kept:
            assert (kept.found, kept.from_mjd) == (position, "61400.5")


@pytest.fixture
def survey(tmp_path):
    """A cluster of one node, with two exposures."""
    started = Cluster(tmp_path / "survey", nodes=1, settings=[])
    started.save(field(1, 10))
    started.save(field(2, 10))
    yield started
    started.run("down")


def test_a_position_holds_on_a_backup_and_fails_on_any_other_history(
    survey, cluster, tmp_path, monkeypatch
):
    def skytile_command(*words):
        subprocess.run([ROOT / "skytile", *words], check=True)

    def read(source, name, count=None):
        client = skytile.Client(source.urls)
        with client.alerts(position_file=tmp_path / name, from_exposure=1, follow=False) as stream:
            return text(itertools.islice(stream, count))

    skytile_command("backup", tmp_path / "backup", "--dir", survey.folder)
    survey.save(field(3, 10))
    survey.await_published()
    everything = text(survey.streamed(1))
    for name, count in {"early": 15, "inside": 25, "end": None, "foreign": 15}.items():
        read(survey, name, count)
    port = f"--base-port={free_ports(10)}"
    copy = tmp_path / "copy"
    skytile_command("restore", tmp_path / "backup", "--dir", copy, "--nodes=1", "--reopen", port)
    again = Cluster(copy, nodes=None, settings=[])
    try:
        monkeypatch.setattr("skytile.nodes.random.randrange", lambda _: 0)
        running = skytile.Client(survey.urls + again.urls).alerts(from_exposure=3)
        assert len(list(itertools.islice(running, 10))) == 10

        assert read(again, "early") == everything[14:20]
        with pytest.raises(skytile.Unavailable, match="has not reached"):
            skytile.Client(again.urls, patience=0).alerts(position_file=tmp_path / "end", outage=0)
        # The same rows but for their fluxes: the same alert ids, in another history.
        again.last, again.mjd = 2, survey.mjd - 0.001
        again.save([(*row[:2], 1, 10) for row in field(3, 10)])
        again.await_published()
        with skytile.Client(again.urls).alerts(from_exposure=3) as stream:
            last, timeline = next(stream)["alertId"], stream.timeline
        assert f"timeline={timeline}" in (tmp_path / "early").read_text()
        resume = partial(skytile.Client(again.urls).alerts, after=last, follow=False)
        assert len(list(resume(timeline=timeline))) == 9
        with pytest.raises(skytile.OtherHistory, match="forked after exposure 2"):
            resume()
        cluster.save(field(1, 10))
        cluster.save(field(1, 10))
        cluster.await_published()
        for source, name in [(again, "inside"), (again, "end"), (cluster, "foreign")]:
            before = (tmp_path / name).read_bytes()
            with pytest.raises(skytile.OtherHistory, match="differ"):
                read(source, name)
            assert (tmp_path / name).read_bytes() == before

        survey.run("down")
        with pytest.raises(skytile.OtherHistory, match="differ"):
            next(running)
    finally:
        again.run("down")


def test_a_position_past_a_restored_survey_waits_for_the_exposures_to_come_again(
    survey, tmp_path, caplog, request
):
    subprocess.run(
        [ROOT / "skytile", "backup", tmp_path / "backup", "--dir", survey.folder], check=True
    )
    last_of_backup = survey.last, survey.mjd
    survey.save(field(3, 10))
    survey.await_published()
    position = tmp_path / "position"
    with skytile.Client(survey.urls).alerts(
        position_file=position, from_exposure=1, follow=False
    ) as stream:
        assert len(list(stream)) == 30

    copy = restored(tmp_path / "backup", tmp_path / "copy")
    request.addfinalizer(lambda: copy.run("down"))
    with ThreadPoolExecutor() as pool:
        client = skytile.Client(copy.urls, patience=0)
        opening = pool.submit(client.alerts, position_file=position, outage=60)
        while "keep the position and wait" not in caplog.text and not opening.done():
            time.sleep(0.05)
        copy.last, copy.mjd = last_of_backup
        copy.save(field(3, 10))
        copy.save(field(4, 10))
        with opening.result() as stream:
            assert next(stream)["exposureId"] == 4


def test_ranges_of_time_hold_where_times_were_saved_out_of_order(survey, tmp_path):
    for mjd in (64_110, 61_411, 61_412, 61_300, 61_413):
        survey.save(field(4, 3), days=mjd - survey.mjd, jump="true")
    client = skytile.Client(survey.urls)

    def exposures(**how):
        return list(dict.fromkeys(alert["exposureId"] for alert in client.alerts(**how)))

    assert exposures(from_mjd=61_411, until_mjd=61_413) == [4, 5, 7]
    assert exposures(from_exposure=1, until_mjd=61_411) == [1, 2, 4, 6]
    assert exposures(from_mjd=61_412, until_exposure=7) == [3, 5, 7]
    assert exposures(from_mjd=61_500, follow=False) == [3]
    listed = requests.get(survey.urls[0] + "/v1/exposures?fromMjd=61411&untilMjd=61413").json()
    assert [each["exposureId"] for each in listed["exposures"]] == [4, 5, 7]

    # The file keeps the first time, though the program asks for a later one when it restarts.
    how = {"position_file": tmp_path / "position", "until_exposure": 7}
    with client.alerts(from_mjd=61_411, **how) as stream:
        assert [alert["exposureId"] for alert in itertools.islice(stream, 5)] == [3, 3, 3, 4, 4]
    assert exposures(from_mjd=61_413, **how) == [4, 5, 7]

    # The mistyped time is past this end, but the newest exposure is not.
    waiting = client.alerts(from_exposure=1, until_mjd=61_420)
    assert len(list(itertools.islice(waiting, 32))) == 32
    survey.save(field(4, 3), days=1)
    survey.save(field(4, 3), days=9)
    assert [alert["exposureId"] for alert in waiting] == [8, 8, 8]


def test_a_later_range_hands_out_what_an_earlier_one_passed(survey, tmp_path):
    for mjd in (61_412.5, 61_411.2, 64_110, 61_412.6, 61_411.4, 61_413.5):
        survey.save(field(4, 3), days=mjd - survey.mjd, jump="true")
    client = skytile.Client(survey.urls)

    def night(until_mjd):
        how = {"from_mjd": 61_411, "until_mjd": until_mjd, "follow": False}
        with client.batches(position_file=tmp_path / "position", **how) as stream:
            return [(it["exposureId"][0].as_py(), stream.complete_through) for it in stream]

    assert night(61_412) == [(4, 4), (7, 7)]
    assert night(61_412) == []
    assert night(61_413) == [(3, 3), (6, 6)]
    assert night(61_412) == []
    assert night(61_414) == [(8, 8)]
    assert night(None) == [(5, 5)]
    assert "late" not in (tmp_path / "position").read_text()


def test_any_ranges_that_pass_on_a_position_hand_out_each_alert_once(survey, tmp_path):
    dice = random.Random(7)
    for mjd in dice.sample(range(61_400, 61_420), 14):
        survey.save(field(4, 3), days=mjd - survey.mjd, jump="true")
    client = skytile.Client(survey.urls)
    everything = list(client.alerts(from_exposure=3, follow=False))

    def run_python(path, most, **how):
        with client.alerts(position_file=path, autocommit=False, **how) as stream:
            got = [alert["alertId"] for alert in itertools.islice(stream, most)]
            stream.commit()
        return got

    for trial in range(5):
        handed_out = set()
        with java_reader(survey.urls) as run_java:
            for end in [*dice.choices(range(61_399, 61_421), k=10), None]:
                last = dice.choice([None, dice.randrange(3, 17)]) if end else None
                most = dice.choice([ALL, dice.randrange(8), dice.randrange(8)]) if end else ALL
                owed = [
                    alert["alertId"]
                    for alert in everything
                    if alert["alertId"] not in handed_out
                    and alert["detection"]["mjd"] <= (end or math.inf)
                    and alert["exposureId"] <= (last or math.inf)
                ][:most]
                how = {"from_exposure": 3, "until_mjd": end, "until_exposure": last}
                for run in (run_python, run_java):
                    got = run(tmp_path / str(trial), most, connections=1, follow=False, **how)
                    assert got == owed, (run, trial, how, most)
                handed_out.update(owed)


def test_a_file_with_a_wrong_digit_fails_its_checksum(tmp_path):
    path = tmp_path / "position"
    with closing(PositionFile(path, "0/1")) as file:
        file.write(Position("from", 17))
    path.write_text(path.read_text().replace("from=17", "from=18"))
    with pytest.raises(skytile.SkytileError, match="fails its checksum"):
        PositionFile(path, "0/1")
