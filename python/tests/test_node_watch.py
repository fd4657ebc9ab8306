"""A reader waits for a node that never answers, so only the watch can move it."""

import threading

import pytest

from skytile.node_watch import NodeWatch


@pytest.fixture
def hang():
    over = threading.Event()
    yield over.wait
    over.set()


def refuge(urls, is_fit):
    watch, interrupted = NodeWatch(lambda: urls, is_fit), threading.Event()
    with watch.waiting(interrupted.set):
        assert interrupted.wait(30)
        return watch.refuge


@pytest.mark.parametrize("are_frozen", [True, False])
def test_a_fit_node_is_found_behind_others_that_are_not(hang, are_frozen):
    asked = set()

    def is_fit(url):
        asked.add(url)
        return url == "d" or (are_frozen and not hang())

    assert refuge("abcdefghijklmnopqrstuvwxyz", is_fit) == "d"
    assert "z" not in asked


def test_a_link_that_is_slow_to_all_nodes_moves_nobody(hang):
    watch, interrupted = NodeWatch(lambda: "abcdefg", lambda _: not hang(1.5)), threading.Event()
    with watch.waiting(interrupted.set):
        assert not interrupted.wait(4)


def test_a_node_is_asked_again_though_a_question_to_it_was_lost(hang):
    lost = set()

    def is_fit(url):
        if url == "b" and url in lost:
            return True
        lost.add(url)
        return not hang()

    assert refuge("ab", is_fit) == "b"
