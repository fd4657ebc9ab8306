import io
import itertools
import random
import re
import select
import socket
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer
from socketserver import BaseRequestHandler, ThreadingTCPServer
from urllib.parse import urlsplit

import pandas
import pytest
import requests
from astropy.coordinates import SkyCoord
from astropy.table import QTable
from astropy.units import arcmin

import skytile
from cluster import field, text


@pytest.fixture
def first_node_first(monkeypatch):
    monkeypatch.setattr("skytile.nodes.random.randrange", lambda _: 0)


@pytest.fixture
def cutting_proxy(cluster):
    """Stands before a node, and cuts each answer at a seeded byte. Gives its URL and its cuts."""
    chance, cuts = random.Random(1), []
    node = urlsplit(cluster.urls[0])

    def serve():
        with suppress(OSError):
            while True:
                near, _ = listener.accept()
                with near, socket.create_connection((node.hostname, node.port)) as far:
                    far.sendall(near.recv(1 << 16))
                    left = int(10 ** chance.uniform(2, 5.5))
                    cuts.append(left)
                    far.settimeout(1)
                    with suppress(OSError):
                        while left and (data := far.recv(left)):
                            near.sendall(data)
                            left -= len(data)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}", cuts
        listener.shutdown(socket.SHUT_RDWR)


@contextmanager
def tidy_proxy(cluster, changes):
    """Passes each answer through the next change that is left in the list, and ends it properly."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            answer = requests.get(cluster.urls[0] + self.path)
            body = changes.pop(0)(answer.content) if changes else answer.content
            self.send_response(200)
            if "Skytile-Until" in answer.headers:
                self.send_header("Skytile-Until", answer.headers["Skytile-Until"])
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def block_ends(container):
    """The first is the header's end."""
    return [marker.end() for marker in re.finditer(rb"skytile\.alerts\.1", container)]


def cut_after(blocks, bytes_more=0):
    return lambda container: container[: block_ends(container)[blocks] + bytes_more]


def only_a_heartbeat(container):
    header, opening = block_ends(container)[:2]
    return container[:opening] + container[header:opening]


@pytest.mark.parametrize("history", [True, False])
@pytest.mark.parametrize("end", ["until_exposure", "until_mjd"])
def test_a_cut_that_a_proxy_makes_look_like_an_end_is_not_one(cluster, end, history):
    first = cluster.last + 1
    for _ in range(6):
        cluster.save(field(7, 100))
    until = {end: cluster.last if end == "until_exposure" else cluster.mjd}
    inside_blocks = [cut_after(0, -30), cut_after(2, -3), cut_after(1, 1), cut_after(1, 40)]
    changes = [cut_after(0), *inside_blocks, cut_after(2), cut_after(3), *[only_a_heartbeat] * 3]
    with tidy_proxy(cluster, changes) as url:
        got = list(skytile.Client(url).alerts(from_exposure=first, history=history, **until))
    assert changes == []
    assert text(got) == text(cluster.streamed(first, history=str(history).lower()))


@pytest.mark.parametrize("alerts", [5000, 700], ids=["many blocks", "one block"])
def test_a_node_that_trickles_is_left(cluster, first_node_first, caplog, alerts):
    cluster.save(field(9, alerts))
    piece = 8192 if alerts == 5000 else 1024

    class Trickling(BaseHTTPRequestHandler):
        def do_GET(self):
            body = requests.get(cluster.urls[0] + self.path).content
            self.send_response(200)
            self.end_headers()
            with suppress(OSError):
                for at in range(0, len(body), piece):
                    self.wfile.write(body[at : at + piece])
                    time.sleep(0.1)

    with ThreadingHTTPServer(("127.0.0.1", 0), Trickling) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        urls = [f"http://127.0.0.1:{server.server_port}", cluster.urls[0]]
        client = skytile.Client(urls, silence=2)
        got = list(client.alerts(from_exposure=cluster.last, until_exposure=cluster.last))
        server.shutdown()
    assert "too slowly" in caplog.text
    assert text(got) == text(cluster.streamed(cluster.last))


def test_a_stream_that_does_not_follow_keeps_its_first_end(cluster, client):
    first = cluster.last + 1
    cluster.save(field(7, 100))
    cluster.save(field(7, 100))
    cluster.await_published()
    expected = text(cluster.streamed(first))

    def publish_more_and_cut(container):
        cluster.save(field(7, 100))
        cluster.await_published()
        return cut_after(3)(container)

    with tidy_proxy(cluster, [publish_more_and_cut]) as url:
        assert text(skytile.Client(url).alerts(from_exposure=first, follow=False)) == expected
    assert list(client.alerts(follow=False)) == []


def test_a_watchlist_may_take_longer_to_send_than_a_node_may_be_silent(cluster, caplog):
    (alert_id,) = cluster.save([(33, 44, 100, 10)])
    node = urlsplit(cluster.urls[0])

    class NarrowUplink(BaseRequestHandler):
        def handle(self):
            with socket.create_connection((node.hostname, node.port)) as far, suppress(OSError):
                while True:
                    for source in select.select([self.request, far], [], [])[0]:
                        if not (data := source.recv(10_000)):
                            return
                        (self.request if source is far else far).sendall(data)
                        time.sleep(0 if source is far else len(data) / 100_000)

    watchlist = [(33, 44, 1)] + [(*row[:2], 1) for row in field(11, 7500)]
    with ThreadingTCPServer(("127.0.0.1", 0), NarrowUplink) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        client = skytile.Client(
            f"http://127.0.0.1:{server.server_address[1]}", silence=2, patience=0
        )
        ends = {"from_exposure": cluster.last, "until_exposure": cluster.last}
        try:
            assert [a["alertId"] for a in client.alerts(watchlist=watchlist, **ends)] == [alert_id]
        finally:
            server.shutdown()
    assert "failed" not in caplog.text


def test_pandas_keeps_the_ids_of_json_lines_with_progress(cluster):
    cluster.save(field(12, 50))
    query = {"from": cluster.last, "until": cluster.last, "progress": "true"}
    lines = requests.get(
        cluster.urls[0] + "/v1/alerts", query, headers={"Accept": "application/x-ndjson"}
    )
    table = pandas.read_json(io.StringIO(lines.text), lines=True)
    alerts = table[table.completeThrough.isna()]
    for name in ("alertId", "objectId"):
        assert list(map(int, alerts[name])) == [a[name] for a in cluster.streamed(cluster.last)]


def test_a_range_that_holds_no_exposure_ends(cluster, client):
    cluster.save(field(8, 1))
    between = cluster.mjd + 0.0005
    cluster.save(field(8, 1))
    assert list(client.alerts(from_mjd=between, until_mjd=between)) == []
    assert list(client.alerts(from_exposure=cluster.last, until_mjd=between)) == []
    assert list(client.alerts(from_exposure=cluster.last, until_exposure=cluster.last - 1)) == []


def test_a_lazy_stream_holds_the_same_alerts(cluster, client):
    for _ in range(3):
        cluster.save(field(6, 40))
    got = list(
        client.alerts(from_exposure=cluster.last, until_exposure=cluster.last, history="lazy")
    )
    assert {(isinstance(a["history"], list), len(a["history"])) for a in got} == {(False, 2)}
    assert text(got) == text(cluster.streamed(cluster.last))


def test_cuts_at_any_byte_lose_and_repeat_nothing(cluster, cutting_proxy):
    url, cuts = cutting_proxy
    first, mjd = cluster.last + 1, cluster.mjd + 0.0005
    for size in (1500, 0, 1, 1500, 700):
        cluster.save(field(1, size))
    got = list(skytile.Client(url).alerts(from_mjd=mjd, until_exposure=cluster.last))
    assert len(cuts) > 10
    assert len(got) == 3701
    assert text(got) == text(cluster.streamed(first))


@pytest.mark.usefixtures("first_node_first")
@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_a_live_stream_moves_on_from_a_dead_or_silent_node(cluster, fault, caplog):
    cluster.await_published()
    first = cluster.last + 1
    stream = skytile.Client(cluster.urls, silence=3).alerts(until_exposure=first + 1)
    with getattr(cluster, fault)(0):
        cluster.save(field(2, 50))
        cluster.save(field(2, 50))
        got = list(stream)
    assert f"{cluster.urls[0]} failed" in caplog.text
    assert len(got) == 100
    assert text(got) == text(cluster.streamed(first))


@pytest.mark.usefixtures("first_node_first")
def test_a_frozen_node_is_left_however_long_a_silence_is_allowed(cluster, caplog):
    cluster.await_published()
    client = skytile.Client(cluster.urls, silence=3600)
    before = client.batches(until_exposure=cluster.last + 1)
    with cluster.paused(0):
        cluster.save(field(2, 50))
        after = client.alerts(from_exposure=cluster.last, until_exposure=cluster.last)
        assert sum(batch.num_rows for batch in before) == len(list(after)) == 50
    assert caplog.text.count(f"{cluster.urls[0]} failed, so trying the next node: it is dead") == 2


def test_a_position_file_repeats_only_the_alert_in_hand(cluster, client, tmp_path):
    first, file = cluster.last + 1, tmp_path / "position"
    client.alerts(position_file=file).close()
    cluster.save(field(3, 20))
    cluster.save(field(3, 20))
    with client.alerts(position_file=file) as stream:
        before = list(itertools.islice(stream, 25))
    after = list(client.alerts(position_file=file, from_exposure=1, until_exposure=cluster.last))
    expected = text(cluster.streamed(first))
    assert (text(before), text(after)) == (expected[:25], expected[24:])
    assert file.read_text().split()[:2] == ["0/1", f"from={cluster.last + 1}"]


@pytest.mark.parametrize("content", ["my notes\n", "1/4 from=7\n"])
def test_a_file_that_is_not_this_streams_position_is_left_alone(client, tmp_path, content):
    file = tmp_path / "position"
    file.write_text(content)
    with pytest.raises(skytile.SkytileError, match="not a position in part 0/1"):
        client.alerts(position_file=file)
    assert file.read_text() == content


def test_filters_watchlists_and_regions_narrow_the_stream(cluster, client, tmp_path):
    ids = cluster.save([(45, 60, 500, 10), (45.01, 60, 20, 10), (200, -60, 500, 10)])
    (tmp_path / "north.txt").write_text("0/0")

    def selected(**how):
        alerts = client.alerts(from_exposure=cluster.last, until_exposure=cluster.last, **how)
        return sorted(ids.index(alert["alertId"]) for alert in alerts)

    assert selected(where="snr > 10 AND flags & 1 = 0 AND 1 + 1 = 2") == [0, 2]
    assert selected(watchlist=iter([(45.01, 60, 2), (200, -60, 2)])) == [1, 2]
    assert selected(watchlist=[]) == []
    assert selected(region=tmp_path / "north.txt") == [0, 1]
    assert selected(region=b"0/0", watchlist=b"ra,dec,radius\n45,60,60\n", where="snr < 9") == [1]

    assert selected(watchlist=[("03:00:00", "+60:00:00"), (200, -60, 1)], radius=30) == [0, 1, 2]
    frame = pandas.DataFrame({"name": ["#1", "b"], "RAJ2000": [45, 200], "DEJ2000": [60, -60]})
    assert selected(watchlist=frame.assign(radius=[None, 1]), radius=2) == [0, 2]
    target = SkyCoord([3], [60], unit=("hourangle", "deg"))
    assert selected(watchlist=QTable({"target": target, "radius": [0.5] * arcmin})) == [0, 1]
    with pytest.raises(skytile.Refused, match="frame 'fk4'"):
        selected(watchlist=QTable({"target": target.fk4}), radius=2)
    with pytest.raises(skytile.Refused, match="default radius"):
        selected(watchlist=frame)
    with pytest.raises(skytile.Refused, match="no watchlist"):
        selected(region=b"0/0", radius=2)


def test_mistakes_are_raised_at_once(client):
    with pytest.raises(skytile.Refused, match="nHistory"):
        client.alerts(where="nHistroy > 3")
    with pytest.raises(skytile.NotFound):
        client.alerts(after=1 << 60)
    with pytest.raises(TypeError, match="until_exposure"):
        client.alerts(until=3)


def test_a_cluster_that_stays_away_is_unavailable():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        client = skytile.Client(f"http://127.0.0.1:{unused.getsockname()[1]}", patience=0.3)
        with pytest.raises(skytile.Unavailable, match="refused"):
            client.alerts()


def fail_on_first_alert(stream):
    raise LookupError(next(stream)["alertId"])


def test_parts_add_up_to_the_stream_and_remember_where_they_are(cluster, client, tmp_path):
    first = cluster.last + 1
    assert skytile.read_in_parts(client, bool, 3, position_folder=tmp_path) == [True] * 3
    cluster.save(field(4, 300))
    cluster.save(field(4, 300))
    cluster.await_published()

    def read(count):
        return skytile.read_in_parts(
            client, text, count, position_folder=tmp_path, until_exposure=cluster.last
        )

    parts = read(3)
    assert all(parts)
    assert sorted(itertools.chain(*parts)) == sorted(text(cluster.streamed(first)))
    assert read(3) == [[], [], []]
    with pytest.raises(skytile.SkytileError, match="not a position"):
        read(2)


def test_one_failing_part_ends_the_endless_others(cluster, client):
    (alert_id,) = cluster.save(field(5, 1))
    with pytest.raises(LookupError, match=str(alert_id)):
        skytile.read_in_parts(client, fail_on_first_alert, 2, from_exposure=cluster.last)
