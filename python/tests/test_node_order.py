"""All readers have one list, and lose its first node."""

import json
import threading
from collections import Counter

import pytest

from skytile.errors import Refused, Unavailable, of_answer
from skytile.node_order import first_fit
from skytile.nodes import Nodes, Streamed

URLS = [f"http://{name}" for name in "abcd"]


def on_the_first(is_fit):
    nodes = Nodes(URLS, None, 1, Streamed())
    nodes._is_fit = is_fit
    nodes.keep_to(URLS[0])
    return nodes


@pytest.mark.parametrize(("fit", "takers"), [("abcd", "bcd"), ("", "bcd"), ("cd", "cd")])
def test_a_lost_nodes_readers_spread_over_those_that_are_fit(fit, takers):
    taken = Counter()
    for _ in range(300):
        nodes = on_the_first(lambda url: url[-1] in fit)
        nodes.pass_over("it is lost")
        taken[nodes.current[-1]] += 1
    assert {name for name, count in taken.items() if count > 40} == set(takers)


def test_a_round_of_failures_tries_every_node_once():
    for _ in range(50):
        tried = []

        def refuse(node, tried=tried):
            tried.append(node.url)
            raise Unavailable("it is full")

        with pytest.raises(Unavailable):
            on_the_first(lambda url: url == URLS[2]).on_any(refuse, 0)
        assert sorted(tried) == URLS


def test_nodes_that_serve_and_then_fail_are_each_tried_before_any_is_tried_again():
    for _ in range(50):
        nodes, tried = on_the_first(lambda url: url in URLS[:2]), []
        for _ in URLS:
            tried.append(nodes.current)
            nodes.pass_over("it trickles")
        assert sorted(tried) == URLS


def test_a_near_node_overtakes_far_ones(monkeypatch):
    monkeypatch.setattr("skytile.node_order._LIMIT_SECONDS", 60)
    far = threading.Event()
    try:
        assert first_fit("abcd", lambda url: url == "c" or far.wait()) == "c"
    finally:
        far.set()


def test_among_equals_only_the_first_is_asked(monkeypatch):
    monkeypatch.setattr("skytile.node_order._HEAD_START_SECONDS", 60)
    asked = []
    assert first_fit("abcd", lambda url: not asked.append(url)) == "a"
    assert asked == ["a"]


@pytest.mark.parametrize(
    ("digest", "kind"), [(f"6-{'a' * 32}.{'b' * 16}", Unavailable), ("6-a", Refused)]
)
def test_a_mirror_that_is_too_old_for_a_sound_digest_is_passed_over(digest, kind):
    said = {"error": f"digest '{digest}' is not one that a Progress record gave"}
    assert type(of_answer(400, "application/json", json.dumps(said).encode())) is kind
