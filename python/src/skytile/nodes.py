"""Asks whichever node answers."""

import json
import logging
import os
import random
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlencode

import urllib3

from .connection import Node
from .errors import SurveyBehind, Unavailable, of_answer
from .node_order import NodeOrder, first_fit
from .node_watch import NodeWatch
from .trust import Trust

LOG = logging.getLogger("skytile")

MAX_PAUSE_SECONDS = 2.0

_OTHERS_IN_VIEW = 8
"""Only some of a large cluster, which would be flooded while all its nodes say no."""

T = TypeVar("T")

# An answer that is cut inside its headers looks whole, but cannot be parsed.
_FAILURES = (urllib3.exceptions.HTTPError, EOFError, ValueError, Unavailable)


@dataclass
class Streamed:
    """The newest exposure of which any of a client's streams has given an alert."""

    exposure: int = 0


class Nodes:
    """Keeps to one node, at first a random one, until it fails."""

    def __init__(
        self,
        urls: Sequence[str],
        ca: str | None,
        silence: float,
        streamed: Streamed,
        token: str | None = None,
    ) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"give the nodes' URLs, such as http://127.0.0.1:7400, not {urls}")
        self._urls = [url.rstrip("/") for url in urls]
        self.slowness_allowance = silence if len(urls) > 1 else float("inf")
        self._order = NodeOrder(self._urls, random.randrange(len(urls)))
        self.streamed = streamed
        self._trust = Trust(ca)
        self._silence = silence
        self._token = token
        self._by_process: dict[int, tuple[urllib3.PoolManager, NodeWatch]] = {}

    def _own(self) -> tuple[urllib3.PoolManager, NodeWatch]:
        """A forked process that shared a connection would read another's answers."""
        if (pid := os.getpid()) not in self._by_process:
            pool = urllib3.PoolManager(retries=False, timeout=self._silence, maxsize=8)
            self._by_process = {pid: (pool, NodeWatch(self._candidates, self._is_fit))}
        return self._by_process[pid]

    @property
    def _pool(self) -> urllib3.PoolManager:
        return self._own()[0]

    @property
    def _watch(self) -> NodeWatch:
        return self._own()[1]

    @property
    def current(self) -> str:
        return self._order.urls[0]

    def pass_over(self, why: object, *, is_first: bool = True) -> None:
        """The first of a row of failures leads to any of the near nodes that are fit.

        So a lost node's readers spread over them. Later ones try every node once in a round.
        """
        refuge, self._watch.refuge = self._watch.refuge, None
        why = "it is dead, frozen or cut off" if refuge else why
        LOG.warning("%s failed, so trying the next node: %s", self.current, why)
        if is_first and len(others := self._order.draw_others()[:_OTHERS_IN_VIEW]) > 1:
            refuge = first_fit(others, self._is_fit) or refuge
        self._order.move_on()
        self.keep_to(refuge or self.current)

    def keep_to(self, url: str) -> None:
        self._order.move_to(url)

    def start_at_part(self, index: int, count: int) -> None:
        """A part lies on the nodes that are as far through the list as it is through the stream."""
        nodes, any_place = len(self._urls), self._urls.index(self.current)
        self._order = NodeOrder(self._urls, (index * nodes + any_place) // max(1, count) % nodes)

    def _candidates(self) -> list[str]:
        return self._order.urls[: 1 + _OTHERS_IN_VIEW]

    def _is_fit(self, url: str) -> bool:
        """A release without the route answers 404, which shows that it runs."""
        try:
            status = self._get(url + "/readyz/streams").status
        except urllib3.exceptions.HTTPError:
            return False
        return status < HTTPStatus.INTERNAL_SERVER_ERROR

    def get(self, node: Node, target: str) -> urllib3.BaseHTTPResponse:
        """A 200, with its whole body."""
        answer = self._get(node.url + target)
        if answer.status != 200:
            raise of_answer(answer.status, answer.headers.get("Content-Type"), answer.data)
        return answer

    @property
    def node(self) -> Node:
        return self._node_at(self.current, self._watch)

    def _node_at(self, url: str, watch: NodeWatch) -> Node:
        tls = self._trust.context() if url.startswith("https:") else None
        return Node(url, tls, self._silence, watch, self._token)

    def _get(self, url: str) -> urllib3.BaseHTTPResponse:
        tls = {"ssl_context": self._trust.context()} if url.startswith("https:") else None
        pool = self._pool.connection_from_url(url, pool_kwargs=tls)
        return pool.request("GET", urllib3.util.parse_url(url).request_uri)

    def on_others(self, ask: Callable[[Node], T]) -> Iterator[T]:
        """The answers of those that answer at the first try."""
        unwatched = NodeWatch(list, self._is_fit)
        for url in self._candidates()[1:]:
            with suppress(*_FAILURES):
                yield ask(self._node_at(url, unwatched))

    def on_any(self, ask: Callable[[Node], T], patience: float, outage: float = 0) -> T:
        """Each node is tried once at least, and then until the patience runs out.

        A survey that is only behind a position is given the time of an outage, if that is longer.
        """
        start, is_behind, is_first = time.monotonic(), False, True
        pause = 0.1
        while True:
            for _ in self._urls:
                try:
                    return ask(self.node)
                except SurveyBehind as behind:
                    last = f"{self.current}: {behind}"
                    if not is_behind:
                        LOG.warning("waiting for the survey to catch up: %s", last)
                    is_behind, patience = True, max(patience, outage)
                    self._order.move_on()
                except _FAILURES as failure:
                    last = f"{self.current}: {failure}"
                    self.pass_over(failure, is_first=is_first)
                is_first = False
            if time.monotonic() + pause > start + patience:
                raise Unavailable(f"no node answered in {patience:g} s; the last was {last}")
            time.sleep(pause)
            pause = min(2 * pause, MAX_PAUSE_SECONDS)


def local_nodes(folder: str | os.PathLike[str]) -> tuple[list[str], Path | None]:
    """The URLs of a local cluster, and the certificate to trust."""
    cluster = json.loads(Path(folder, "cluster.json").read_bytes())
    ca, own = cluster.get("ca"), Path(folder, "secrets", "ca.pem")
    if ca is not None:
        # A folder that was copied or renamed has its own, and names that of its old place.
        ca = own if Path(ca).match("secrets/ca.pem") and own.exists() else Path(folder, ca)
    return [node["url"] for node in cluster["nodes"]], ca


def target_of(path: str, query: Mapping[str, object]) -> str:
    return f"{path}?{urlencode({k: v for k, v in query.items() if v is not None})}"
