"""Tells when a stream's node has died, frozen or lost its cluster."""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

_POLL_SECONDS = 0.1

_QUIET_SECONDS = 0.4
"""After this long without bytes the node is asked, and an answer holds for as long."""

_GRACE_SECONDS = 0.6
"""The time that it has to answer. Others are asked after half of it."""

_REPEAT_SECONDS = 2
_OTHERS_ASKED = 2


class _Probe:
    def __init__(self, ask: Callable[[], bool]) -> None:
        self.asked = time.monotonic()
        self.answered: float | None = None
        self.says_fit = False
        self._ask = ask
        self._put()

    def repeat_if_due(self) -> None:
        """The first question may be lost with its connection, or only slow."""
        if not self.answered and time.monotonic() - self._last_put >= _REPEAT_SECONDS:
            self._put()

    def _put(self) -> None:
        self._last_put = time.monotonic()
        threading.Thread(target=self._run, name="skytile-probe", daemon=True).start()

    def _run(self) -> None:
        is_fit = self._ask()
        if not self.answered:
            self.says_fit = is_fit
            self.answered = time.monotonic()


class NodeWatch:
    """While a reader waits for bytes, its node is asked whether it is fit, on another connection.

    The node is left only for one that says yes meanwhile. So a slow link, which is slow to all
    nodes, moves nobody, and neither does a slow consumer.

    Args:
        candidates: gives the present node's URL, and then those of the nodes to move to.
    """

    def __init__(
        self, candidates: Callable[[], Sequence[str]], is_fit: Callable[[str], bool]
    ) -> None:
        self.refuge: str | None = None
        """The node that called for the last move."""
        self._candidates = candidates
        self._is_fit = is_fit
        self._probes: dict[str, _Probe] = {}
        self._waits: dict[Callable[[], None], float] = {}
        self._heard = time.monotonic()
        self._lock = threading.Lock()
        self._is_watching = False

    @contextmanager
    def waiting(self, interrupt: Callable[[], None]) -> Iterator[None]:
        """Around a read, which `interrupt` fails."""
        with self._lock:
            self._waits[interrupt] = time.monotonic()
            if not self._is_watching and len(self._candidates()) > 1:
                self._is_watching = True
                threading.Thread(target=self._watch, name="skytile-watch", daemon=True).start()
        try:
            yield
            self._heard = time.monotonic()
        finally:
            with self._lock:
                del self._waits[interrupt]

    def _watch(self) -> None:
        while True:
            time.sleep(_POLL_SECONDS)
            with self._lock:
                if not self._waits:
                    self._is_watching = False
                    return
                self.refuge = self._better_node(max(self._heard, min(self._waits.values())))
                for interrupt in self._waits if self.refuge else ():
                    interrupt()

    def _better_node(self, quiet_since: float) -> str | None:
        now = time.monotonic()
        if now - quiet_since < _QUIET_SECONDS:
            return None
        present, *others = self._candidates()
        own = self._probe(present)
        late = _GRACE_SECONDS if own.answered else now - max(quiet_since, own.asked)
        if own.says_fit or late < _GRACE_SECONDS / 2:
            return None
        fit = self._fit_among(others, own, now)
        return fit if late >= _GRACE_SECONDS else None

    def _fit_among(self, others: Sequence[str], own: _Probe, now: float) -> str | None:
        """Asks the first few, and one more for each that has said no or is overdue."""
        awaited = 0
        for url in others:
            probe = self._probe(url)
            # On a slow link, an answer to an earlier question is no sign of a better node.
            if probe.says_fit and (own.answered or probe.asked >= own.asked):
                return url
            awaited += not probe.answered and now - probe.asked < _GRACE_SECONDS
            if awaited == _OTHERS_ASKED:
                break
        return None

    def _probe(self, url: str) -> _Probe:
        last = self._probes.get(url)
        if not last or (last.answered and time.monotonic() - last.answered > _QUIET_SECONDS):
            self._probes[url] = _Probe(lambda: self._is_fit(url))
        self._probes[url].repeat_if_due()
        return self._probes[url]
