"""Gets a look-up's answer from a source that is up to date, if there is one."""

import time
import warnings
from collections.abc import Callable, Mapping
from email.message import Message
from typing import Generic, NamedTuple, TypeVar

from .connection import Node
from .nodes import Nodes

_SEARCH_AGAIN_SECONDS = 60
"""The others may be out of reach, and each then costs a look-up its whole silence."""

_CATCH_UP_PAUSES = (0.05, 0.1, 0.2, 0.4, 0.8, 1.6)
"""A sound mirror streams an exposure a moment before all its shards hold it."""

T = TypeVar("T")
Headers = Mapping[str, str] | Message


class _Answer(NamedTuple, Generic[T]):
    value: T
    url: str
    as_of: int
    is_stale: bool
    lacks_an_alert: bool

    @property
    def is_short(self) -> bool:
        return self.is_stale or self.lacks_an_alert


class LookUps:
    """A mirror answers from what it holds. That may be short if it says that it is stale, and is
    short if it ends before an alert that one of this client's streams has given."""

    def __init__(self, nodes: Nodes, patience: float) -> None:
        self._nodes = nodes
        self._patience = patience
        self._next_search = time.monotonic()

    def ask(self, request: Callable[[Node], tuple[T, Headers]], *, of_alerts: bool = True) -> T:
        """With no better one, it gives the newest short answer, and a warning.

        What is not ``of_alerts``, such as a notice, is short only if it is stale.
        """
        needed = self._nodes.streamed.exposure if of_alerts else 0

        def judged(node: Node) -> _Answer[T]:
            value, headers = request(node)
            as_of = int(headers.get("Skytile-As-Of") or needed)
            return _Answer(value, node.url, as_of, "Skytile-Stale" in headers, as_of < needed)

        best = self._nodes.on_any(judged, self._patience)
        if best.is_short and time.monotonic() >= self._next_search:
            best = self._search(judged, best)
        if best.is_short:
            warnings.warn(
                f"{best.url} is behind the survey, so its answer is as of exposure {best.as_of}",
                stacklevel=4,
            )
        return best.value

    def _search(self, judged: Callable[[Node], _Answer[T]], best: _Answer[T]) -> _Answer[T]:
        for pause in _CATCH_UP_PAUSES:
            if best.is_stale:
                break
            time.sleep(pause)
            best = self._nodes.on_any(judged, self._patience)
            if not best.is_short:
                return best
        for other in self._nodes.on_others(judged):
            if not other.is_short or other.as_of > best.as_of:
                best = other
                self._nodes.keep_to(best.url)
            if not best.is_short:
                return best
        self._next_search = time.monotonic() + _SEARCH_AGAIN_SECONDS
        return best
