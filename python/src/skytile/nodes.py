"""Asks whichever node answers."""

import logging
import random
import time
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar
from urllib.parse import urlencode

import urllib3

from .errors import NotFound, Refused, SkytileError, Unavailable

LOG = logging.getLogger("skytile")

MAX_PAUSE_SECONDS = 2.0
CUTS = (urllib3.exceptions.HTTPError, EOFError)

T = TypeVar("T")


class Nodes:
    """Keeps to one node, at first a random one, until it fails."""

    def __init__(self, urls: Sequence[str], ca: str | None, silence: float) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"give the nodes' URLs, such as http://127.0.0.1:7400, not {urls}")
        self._urls = [url.rstrip("/") for url in urls]
        self.trickle_allowance = silence if len(urls) > 1 else float("inf")
        self._turn = random.randrange(len(urls))
        self._pool = urllib3.PoolManager(
            ca_certs=ca,
            retries=False,
            timeout=silence,
            maxsize=8,
        )

    @property
    def current(self) -> str:
        return self._urls[self._turn % len(self._urls)]

    def pass_over(self, why: object) -> None:
        LOG.warning("%s failed, so trying the next node: %s", self.current, why)
        self._turn += 1

    def request(
        self,
        path: str,
        query: Mapping[str, object],
        read: Callable[[urllib3.BaseHTTPResponse], T],
        patience: float,
        files: Mapping[str, bytes] | None = None,
    ) -> T:
        """Reads a 200. Each node is tried once at least, and then until the patience runs out."""
        target = f"{path}?{urlencode({k: v for k, v in query.items() if v is not None})}"
        deadline = time.monotonic() + patience
        pause = 0.1
        while True:
            for _ in self._urls:
                try:
                    return self._ask(self.current + target, read, files)
                # An answer that is cut inside its headers looks whole, but cannot be parsed.
                except (*CUTS, ValueError, Unavailable) as failure:
                    last = f"{self.current}: {failure}"
                    self.pass_over(failure)
            if time.monotonic() + pause > deadline:
                raise Unavailable(f"no node answered in {patience:g} s; the last was {last}")
            time.sleep(pause)
            pause = min(2 * pause, MAX_PAUSE_SECONDS)

    def _ask(
        self,
        url: str,
        read: Callable[[urllib3.BaseHTTPResponse], T],
        files: Mapping[str, bytes] | None,
    ) -> T:
        method = "POST" if files else "GET"
        response = self._pool.request(method, url, fields=files, preload_content=False)
        try:
            if response.status != 200:
                raise _error(response)
            return read(response)
        except BaseException:
            response.close()
            raise


def _error(response: urllib3.BaseHTTPResponse) -> SkytileError:
    is_ours = response.headers.get("Content-Type") == "application/json"
    message = response.json().get("error") if is_ours else f"HTTP {response.status}"
    if response.status >= 500 or response.status in (408, 429):
        return Unavailable(message)
    return NotFound(message) if response.status == 404 else Refused(message)
