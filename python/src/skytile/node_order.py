"""Chooses where a reader goes when it leaves a node."""

import queue
import random
import threading
import time
from collections.abc import Callable, Sequence

_HEAD_START_SECONDS = 0.02
_LIMIT_SECONDS = 0.3

_SHUNNED_SECONDS = 120
"""Longer than it takes to find that several near nodes all trickle."""


class NodeOrder:
    """The node that a reader is on, and then the others in the order in which it tries them.

    Readers mostly share one list, so each draws an order of its own, or all would meet again on
    the next node.
    """

    def __init__(self, urls: Sequence[str], first: int) -> None:
        others = [*urls[:first], *urls[first + 1 :]]
        self.urls = [urls[first], *random.sample(others, len(others))]
        self._left: dict[str, float] = {}

    def draw_others(self) -> list[str]:
        """For the first of a row of failures. Gives those that it has not lately left.

        The rest come last, or it could go to and fro between two bad nodes.
        """
        now, (present, *others) = time.monotonic(), self.urls
        left = {url: at for url, at in self._left.items() if now - at < _SHUNNED_SECONDS}
        self._left = left | {present: now}
        random.shuffle(others)
        self.urls = [present, *sorted(others, key=lambda url: url in left)]
        return [url for url in others if url not in left]

    def move_on(self) -> None:
        urls = self.urls
        self.urls = urls[1:] + urls[:1]

    def move_to(self, url: str) -> None:
        """Those that it passes over keep their turns."""
        self.urls = sorted(self.urls, key=lambda other: other != url)


def first_fit(urls: Sequence[str], is_fit: Callable[[str], bool]) -> str | None:
    """Finds a near node that is fit, as Happy Eyeballs (RFC 8305) finds an address.

    Each is asked a little after the one before it, and the first yes wins. So among equals the
    order decides, at the price of one question, while a far, busy or dead one is overtaken.
    """
    answers: queue.SimpleQueue[str | None] = queue.SimpleQueue()

    def ask(url: str) -> None:
        answers.put(url if is_fit(url) else None)

    end = time.monotonic() + _LIMIT_SECONDS
    unasked, refusals = list(urls), 0
    while refusals < len(urls) and (unasked or time.monotonic() < end):
        if unasked:
            url = unasked.pop(0)
            threading.Thread(target=ask, args=(url,), name="skytile-probe", daemon=True).start()
        wait = _HEAD_START_SECONDS if unasked else max(0, end - time.monotonic())
        try:
            if fit := answers.get(timeout=wait):
                return fit
            refusals += 1
        except queue.Empty:
            pass
    return None
