"""Look-ups where a mirror's answer may lack the newest exposures."""

import json
import threading
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest

import skytile
from cluster import field

pytestmark = pytest.mark.filterwarnings("error::UserWarning")

ORDERS = {
    "notices": lambda client: list(client.notices(follow=False)),
    "columns": skytile.Client.columns,
    "catalogs": skytile.Client.catalogs,
    "topics": skytile.Client.topics,
}


@contextmanager
def lister(last, headers):
    """Lists one exposure, notice or the like with these headers, and serves no stream."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            kind = self.path.removeprefix("/v1/").split("?")[0]
            found = [] if "after=" in self.path else [{"exposureId": last}]
            body = json.dumps({kind: found, "next": "end" if kind == "notices" else None}).encode()
            self.send_response(200 if kind in ("exposures", *ORDERS) else 503)
            for name, value in (headers | {"Content-Length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def stale(last):
    return lister(last, {"Skytile-As-Of": last, "Skytile-Stale": "true"})


def last_listed(client):
    return list(client.exposures())[-1]["exposureId"]


@pytest.fixture(autouse=True)
def _clients_begin_at_their_first_url(monkeypatch):
    monkeypatch.setattr("skytile.nodes.random", SimpleNamespace(randrange=lambda _: 0))


def test_a_stale_mirror_is_left_for_a_node():
    with stale(2) as mirror, lister(5, {}) as node:
        assert last_listed(skytile.Client([mirror, "http://127.0.0.1:1", node])) == 5


@pytest.mark.parametrize("kind", ORDERS)
def test_what_a_stale_mirror_has_heard_is_asked_of_a_node_or_comes_with_a_warning(kind):
    with stale(2) as mirror, lister(5, {}) as node:
        assert ORDERS[kind](skytile.Client([mirror, node])) == [{"exposureId": 5}]
        with pytest.warns(UserWarning, match="is behind the survey"):
            assert ORDERS[kind](skytile.Client(mirror)) == [{"exposureId": 2}]


def test_with_no_better_answer_the_newest_comes_with_a_warning():
    with ExitStack() as held:
        client = skytile.Client([held.enter_context(stale(last)) for last in (2, 4, 3)])
        for _ in range(2):
            with pytest.warns(UserWarning, match="as of exposure 4"):
                assert last_listed(client) == 4


def test_a_look_up_includes_what_the_clients_streams_have_given(cluster):
    cluster.save(field(3, 5))
    cluster.await_published()
    before = cluster.last - 1
    with lister(before, {"Skytile-As-Of": before}) as mirror:
        client = skytile.Client([mirror, *cluster.urls])
        assert last_listed(client) == before
        with client.alerts(from_exposure=cluster.last) as stream:
            next(stream)
        assert last_listed(client) == cluster.last


def test_a_mirror_that_is_a_moment_behind_its_own_stream_is_waited_for(cluster, mirror):
    client = skytile.Client(mirror)
    with client.alerts(from_exposure=cluster.last + 1, part=(0, 64)) as stream:
        for _ in range(3):
            cluster.save(field(4, 5000))
            alert = next(each for each in stream if each["alertId"] >> 28 == cluster.last)
            assert alert["alertId"] in set(client.light_curve(alert["objectId"])["detectionId"])
