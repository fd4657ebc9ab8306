"""One stream over several connections to a node, which deals its blocks to them in turn."""

import atexit
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from weakref import WeakSet

from .connection import ENDED_EARLY, Connection
from .formats import Block

READ_AHEAD_BYTES = 128 << 20
"""Lets the other connections run on while one recovers from a lost packet."""

_MARK_BYTES = 8 << 10
_REPORT_SECONDS = 1.0
_ENDING_SECONDS = 5.0


class Stripes:
    """Taking the blocks in the node's turn gives the stream's own order.

    Every stripe has its own marks. One on the stripe whose turn it is holds for the whole stream,
    since all earlier blocks have been taken by then. A failure also waits for its stripe's turn, so
    what was handed out is always an unbroken beginning of the stream.
    """

    def __init__(self, sources: Sequence[tuple[Connection, Iterator[Block]]]) -> None:
        self._stripes = [_Stripe(*each, READ_AHEAD_BYTES // len(sources)) for each in sources]
        self._turn = 0
        self.pid = os.getpid()
        _OPEN.add(self)

    def take(self, waited: Callable[[float], None]) -> Block:
        return self._stripes[self._turn].take(waited)

    def pass_turn(self) -> None:
        """To be called after each block of alerts."""
        self._turn = (self._turn + 1) % len(self._stripes)

    def close(self) -> None:
        """Waits for the threads: one inside pyarrow would abort an interpreter that is ending."""
        _OPEN.discard(self)
        for stripe in self._stripes:
            stripe.close()
        threads = {stripe.thread for stripe in self._stripes}
        # The garbage collector may close a stream from one of its own threads.
        for thread in () if threading.current_thread() in threads else threads:
            thread.join(_ENDING_SECONDS)


_OPEN: WeakSet[Stripes] = WeakSet()


@atexit.register
def _close_all() -> None:
    for stripes in list(_OPEN):
        if stripes.pid == os.getpid():
            stripes.close()


class _Stripe:
    """One connection, which a thread of its own reads and decompresses."""

    def __init__(self, connection: Connection, blocks: Iterator[Block], most_bytes: int) -> None:
        self._connection = connection
        self._room = most_bytes
        self._arrivals: deque[Block | Exception] = deque()
        self._changed = threading.Condition()
        self._is_closed = False
        connection.waited = None
        self.thread = threading.Thread(
            target=self._read, args=(blocks,), name="skytile", daemon=True
        )
        self.thread.start()

    def take(self, waited: Callable[[float], None]) -> Block:
        with self._changed:
            while not self._arrivals:
                start = time.monotonic()
                self._changed.wait(_REPORT_SECONDS)
                waited(time.monotonic() - start)
            arrival = self._arrivals.popleft()
            if isinstance(arrival, Exception):
                raise arrival
            self._room += max(arrival.size, _MARK_BYTES)
            self._changed.notify()
            return arrival

    def close(self) -> None:
        with self._changed:
            self._is_closed = True
            self._changed.notify()
        self._connection.interrupt()

    def _read(self, blocks: Iterator[Block]) -> None:
        try:
            for block in blocks:
                with self._changed:
                    # Heartbeats would pile up all day on the stripes whose turn it is not.
                    if self._arrivals and self._arrivals[-1] == block:
                        continue
                    self._arrivals.append(block)
                    self._room -= max(block.size, _MARK_BYTES)
                    self._changed.notify()
                    self._changed.wait_for(lambda: self._room > 0 or self._is_closed)
                    if self._is_closed:
                        return
            raise EOFError(ENDED_EARLY)
        except Exception as failure:
            with self._changed:
                self._arrivals.append(failure)
                self._changed.notify()
        finally:
            self._connection.close()
