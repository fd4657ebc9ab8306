"""No start, range, empty answer, kill or restart takes a position past an alert not handed out."""

import json
import random
import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager

import pytest

from cluster import ROOT, field
from skytile.selection import query_of
from test_far_links import far_proxy

WHERE = "flux>100"
ALL = 10**6

PYTHON_READER = """
import json, os, random, signal, sys, skytile
urls, kind, most, how = json.loads(sys.argv[1])
random.seed(most)
for item in getattr(skytile.Client(urls), kind)(**how):
    ids = [item["alertId"]] if kind == "alerts" else item["alertId"].to_pylist()
    if (most := most - len(ids)) < 0:
        os.kill(os.getpid(), signal.SIGKILL)
    print(*ids, flush=True)
"""
JAVA_READER = """
. scripts/find-jdk.sh
exec "$JAVA_HOME/bin/java" -cp "$(scripts/current-build)/*" python/tests/ResumingReader.java "$@"
"""


@contextmanager
def java_reader(urls):
    """Gives a function that makes one run, from where the last one stopped."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(["bash", "-c", JAVA_READER, "-", *urls], cwd=ROOT, **pipes) as java:

        def run(_, most, connections, follow=True, **how):
            query = query_of(how) | {"follow": str(follow).lower()}
            pairs = (f"{name}={value}" for name, value in query.items())
            print(most, connections, *pairs, file=java.stdin, flush=True)
            return json.loads(java.stdout.readline())

        try:
            yield run
        finally:
            java.kill()


class Survey:
    """Nights of a few exposures, some with no wanted alert, and cloudy nights with none."""

    def __init__(self, cluster, chance):
        self.cluster, self.chance = cluster, chance
        self.first, self.noon = cluster.last + 1, cluster.mjd + 0.5
        self.nights, self.times, self.plain = 0, {}, []

    def observe(self, visits):
        for visit in range(visits):
            size = 2000 if visit == 1 else self.chance.choice([0, 1, 30])
            stars = field(self.chance.random(), size)
            if visit != 1 and self.chance.random() < 0.3:
                stars = [(ra, dec, 50, error) for ra, dec, _, error in stars]
            mjd = self.noon + self.nights + 0.4 + visit / 100
            self.cluster.save(stars, days=mjd - self.cluster.mjd)
            self.times[self.cluster.last] = self.cluster.mjd
        self.nights += 1
        self.cluster.await_published()
        self.plain = [a["alertId"] for a in self.cluster.streamed(self.first, where=WHERE)]

    def an_end(self, night):
        """Keywords for an end near a night, and the last exposure that they allow."""
        evening = self.noon + night
        until = max([self.first - 1] + [i for i, mjd in self.times.items() if mjd < evening + 1])
        follow = until < self.cluster.last and self.chance.random() < 0.5
        by_time = {"until_mjd": evening + 1, "follow": follow}
        return self.chance.choice([by_time, by_time, {"until_exposure": until}]), until


@pytest.mark.parametrize("start_by", ["from_mjd", "from_exposure", "after"])
def test_runs_that_pass_on_a_position_add_up_to_the_plain_stream(cluster, tmp_path, start_by):
    chance = random.Random(start_by)
    (before,) = cluster.save(field(chance.random(), 1))
    survey = Survey(cluster, chance)
    for visits in (0, 2, 0, 3):
        survey.observe(visits)
    starts = {"from_mjd": survey.noon, "from_exposure": survey.first, "after": before}
    cuts = random.Random(1)
    with ExitStack() as held:
        cutting, _ = held.enter_context(
            far_proxy(cluster, cut_at=lambda _: int(10 ** cuts.uniform(3.5, 6)))
        )
        urls = [cutting, cluster.urls[1]]
        run_java = held.enter_context(java_reader(urls))

        def run_python(kind, most, **how):
            told = json.dumps([urls, kind, most, how | {"position_file": str(tmp_path / kind)}])
            run = subprocess.run(
                [sys.executable, "-c", PYTHON_READER, told], capture_output=True, check=False
            )
            assert run.returncode in (0, -signal.SIGKILL), run.stderr
            return list(map(int, run.stdout.split()))

        readers = {"java": run_java, "alerts": run_python, "batches": run_python}
        done = dict.fromkeys(readers, 0)

        def run_all(end, until, most):
            how = end | {start_by: starts[start_by], "where": WHERE}
            how["connections"] = chance.choice([1, 3])
            for kind, run in readers.items():
                due = [each for each in survey.plain[done[kind] :] if each >> 28 <= until]
                got = run(kind, most, **how)
                # A kill leaves out the whole batch that is in hand.
                count = len(got) if kind == "batches" and most < len(due) else most
                assert got == due[:count], (kind, how, most)
                done[kind] += len(got)

        for night in range(6):
            if night == 3 and start_by == "from_mjd":
                held.enter_context(cluster.killed(0))
            run_all(*survey.an_end(night), chance.choice([1, 25, 700]))
            run_all(*survey.an_end(max(0, night - chance.randrange(2))), ALL)
            survey.observe(chance.choice([0, 1, 3]))
        run_all({"follow": False}, cluster.last, ALL)
    assert list(done.values()) == [len(survey.plain)] * 3
    assert len(survey.plain) > 500


def test_listen_gives_a_position_though_no_alert_has_come(cluster):
    cluster.await_published()
    command = [ROOT / "skytile", "listen", "--url", cluster.urls[0]]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **pipes) as listen:
        listen.stdout.readline()  # The heading comes with the first mark.
        listen.terminate()
        options = listen.stderr.read().partition("to go on from here, give")[2].split()
    missed = cluster.save(field(4720, 1))
    cluster.await_published()
    lines = subprocess.check_output([*command, *options, "--json", "--no-follow"]).splitlines()
    assert [int(json.loads(line)["alertId"]) for line in lines] == missed
