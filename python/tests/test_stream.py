import itertools
import random
import socket
import threading
from contextlib import suppress
from urllib.parse import urlsplit

import pytest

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
    assert file.read_text().split() == ["0/1", f"from={cluster.last + 1}"]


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
