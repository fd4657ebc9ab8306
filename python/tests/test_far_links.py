"""Streams that are read on several connections."""

import io
import random
import select
import socket
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer
from urllib.parse import urlsplit

import pytest
import requests

import skytile
from cluster import field, text
from skytile.far_links import stripes_for
from skytile.formats import Avro
from skytile.nodes import Nodes, Streamed
from skytile.slow_stream import SlowStreamDetector
from skytile.stripes import Stripes


@contextmanager
def far_proxy(cluster, delay=0.0, cut_at=lambda _: None):
    """Delays each request, and may cut its answer at a byte. Gives its URL and the requests."""
    node, seen = urlsplit(cluster.urls[0]), []

    class Handler(BaseRequestHandler):
        def handle(self):
            left = None
            with socket.create_connection((node.hostname, node.port)) as far, suppress(OSError):
                while left != 0:
                    source = select.select([self.request, far], [], [])[0][0]
                    if not (data := source.recv(left or 1 << 16)):
                        return
                    if source is far:
                        self.request.sendall(data)
                        left = left and left - len(data)
                    else:
                        if data.startswith((b"GET ", b"POST ")):  # A body may come apart.
                            seen.append(data.split()[1].decode())
                            left = cut_at(seen[-1])
                            time.sleep(delay)
                        far.sendall(data)

    with ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}", seen
        finally:
            server.shutdown()


@pytest.fixture(scope="module")
def survey(cluster):
    first = cluster.last + 1
    for size in (9000, 0, 1, 9000, 700):
        cluster.save(field(31, size))
    return {"from_exposure": first, "until_exposure": cluster.last}, cluster.streamed(first)


def ids(batches):
    return [each for batch in batches for each in batch["alertId"].to_pylist()]


def test_a_far_node_is_read_on_stripes_and_only_arrow_is_compressed(cluster, survey):
    bounds, expected = survey
    with far_proxy(cluster, delay=0.05) as (url, seen):
        assert text(skytile.Client(url).alerts(**bounds)) == text(expected)
        assert sum("codec=null&stripe=" in each for each in seen) >= 3
        assert ids(skytile.Client(url).batches(**bounds)) == [a["alertId"] for a in expected]
        assert sum("codec=zstandard&stripe=" in each for each in seen) >= 3
        seen.clear()
        assert len(list(skytile.Client(url).alerts(where="snr > 0", **bounds))) == len(expected)
        assert len(seen) == 1


def test_stripes_that_are_cut_anywhere_lose_and_repeat_nothing(cluster, survey):
    bounds, expected = survey
    chance = random.Random(1)

    def cut_at(_):
        return int(10 ** chance.uniform(3.5, 6.3))

    with far_proxy(cluster, cut_at=cut_at) as (url, seen):
        assert text(skytile.Client(url).alerts(connections=3, **bounds)) == text(expected)
        got = ids(skytile.Client(url).batches(connections=2, **bounds))
    assert got == [alert["alertId"] for alert in expected]
    assert sum("stripe=0" in each for each in seen) > 5


def test_a_striped_live_stream_outlives_its_node_and_leaves_no_thread(cluster, monkeypatch):
    monkeypatch.setattr("skytile.nodes.random.randrange", lambda _: 0)
    cluster.await_published()
    first = cluster.last + 1
    with skytile.Client(cluster.urls).batches(connections=4) as stream:
        cluster.save(field(31, 9000))
        got = ids([next(stream)])
        with cluster.killed(0):
            cluster.save(field(31, 9000))
            got += ids([next(stream)])
    assert got == [alert["alertId"] for alert in cluster.streamed(first)]
    for thread in threading.enumerate():
        if thread.name == "skytile":
            thread.join(5)
            assert not thread.is_alive()


LEFT_OPEN = """
import atexit, sys, threading
atexit.register(lambda: print(sum(each.name == "skytile" for each in threading.enumerate())))
import skytile
stream = skytile.Client(sys.argv[1]).batches(from_exposure=int(sys.argv[2]), connections=3)
next(stream)
"""


def test_no_thread_is_inside_pyarrow_when_a_program_ends(cluster, survey):
    """One that is can abort the interpreter."""
    bounds, _ = survey
    before = set(threading.enumerate())
    with skytile.Client(cluster.urls).batches(connections=3, **bounds) as stream:
        next(stream)
    assert "skytile" not in {thread.name for thread in set(threading.enumerate()) - before}
    command = [sys.executable, "-c", LEFT_OPEN, cluster.urls[0], str(bounds["from_exposure"])]
    assert subprocess.check_output(command) == b"0\n"


def test_heartbeats_do_not_fill_a_stripe_that_waits_for_its_turn(cluster):
    query = {"from": 1, "until": 0, "progress": "true"}
    body = requests.get(cluster.urls[0] + "/v1/alerts", query).content
    heartbeat = body[body.index(b"skytile.alerts.1") + 16 :]

    class Quiet(io.BytesIO):
        def interrupt(self):
            pass

    days = [Quiet(body + heartbeat * 3000) for _ in range(8)]
    stripes = Stripes([(day, Avro(True).blocks(day)) for day in days])
    while not all(day.closed for day in days):
        time.sleep(0.05)
    assert [len(list(stripes.take(print).records)) for _ in range(2)] == [1, 1]
    with pytest.raises(EOFError):
        stripes.take(print)


@pytest.mark.parametrize(
    ("index", "count", "holders"), [(4, 6, "e"), (5, 12, "c"), (1, 2, "def"), (0, 1, "abcdef")]
)
def test_a_part_is_first_asked_of_a_node_that_holds_it(index, count, holders):
    first = set()
    for _ in range(300):
        nodes = Nodes([f"http://{name}" for name in "abcdef"], None, 1, Streamed())
        nodes.start_at_part(index, count)
        first.add(nodes.current[-1])
    assert first == set(holders)


def test_stripes_follow_the_distance_and_are_shared_among_parts():
    assert [stripes_for(seconds, 1) for seconds in (0.001, 0.019, 0.15, 0.6)] == [1, 1, 8, 16]
    assert [stripes_for(0.6, parts) for parts in (3, 64)] == [6, 1]


@pytest.mark.parametrize(("rate", "is_slow"), [(31_000_000, False), (10_000_000, True)])
def test_a_busy_link_is_slow_only_if_it_cannot_keep_up_with_the_survey(rate, is_slow):
    slow = SlowStreamDetector(15)
    for _ in range(60):
        slow.waited(1, inside_an_exposure=True)
        slow.received(rate)
    assert slow.calls_for_a_move() == is_slow
