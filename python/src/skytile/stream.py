"""The alert stream, carried on across cuts, silence and restarts."""

import time
from collections.abc import Generator, Iterator
from contextlib import ExitStack
from typing import IO, Any, NamedTuple, Self, cast

import fastavro
import urllib3

from .container import read_records
from .nodes import CUTS, Nodes
from .position import Position, PositionFile
from .records import Alert
from .selection import STARTS, AnyPath, Selection, files_of, query_of
from .trickle import Trickle

_EXPOSURE_SHIFT = 28
_PAUSE_AFTER_CUT_SECONDS = 0.1
_SYNC_SECONDS = 1.0
_ENDED_EARLY = "the stream ended too early, as it may behind a proxy"


class _Connection(NamedTuple):
    response: urllib3.BaseHTTPResponse
    records: Iterator[Any]
    start: int


class _Body:
    """Makes every short read an `EOFError`. For some, fastavro raises other errors."""

    def __init__(self, response: urllib3.BaseHTTPResponse, trickle: Trickle) -> None:
        self._read = response.read
        self._trickle = trickle
        self.tell = response.tell

    def read(self, size: int) -> bytes:
        start = time.monotonic()
        data = self._read(size)
        self._trickle.waited(time.monotonic() - start)
        if len(data) < size:
            raise EOFError(_ENDED_EARLY)
        return data


class Stream(Iterator[Alert]):
    """Each wanted alert once and in order, from whichever node works. See `Client.alerts`."""

    def __init__(
        self,
        nodes: Nodes,
        selection: Selection,
        *,
        part: str,
        position_file: AnyPath | None,
        patience: float,
        outage: float,
    ) -> None:
        self._nodes = nodes
        self._trickle = Trickle(nodes.trickle_allowance)
        self._outage = outage
        self._query = query_of(selection) | {"part": part, "progress": "true"}
        self._history = selection.get("history", True)
        self._files = files_of(selection)
        self._file = None if position_file is None else PositionFile(position_file, part)
        self._position = self._file.found if self._file else None
        self._ends_before: list[Position | None] = []
        self._synced = float("-inf")
        self._alerts = self._read(patience)
        next(self._alerts)  # connects, so that a mistake shows here and a live start is now

    def __next__(self) -> Alert:
        return cast(Alert, next(self._alerts))

    def close(self) -> None:
        self._alerts.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read(self, patience: float) -> Generator[Alert | None, None, None]:
        with ExitStack() as held:
            if self._file:
                held.callback(self._file.close)
            connection = self._connect(patience)
            held.callback(lambda: connection.response.close())  # whichever is then the last
            yield None
            while True:
                try:
                    was_empty = yield from self._follow(connection)
                    if self._is_over(was_empty):
                        return
                except CUTS as cut:
                    self._nodes.pass_over(cut)
                    self._trickle.moved()
                    time.sleep(_PAUSE_AFTER_CUT_SECONDS)
                connection.response.close()
                connection = self._connect(self._outage)

    def _is_over(self, was_empty: bool) -> bool:
        """A proxy may pass on a cut as an end.

        So an end is believed only after the mark of the last exposure, or once a second connection
        has ended in the same place without even a heartbeat.
        """
        if "until" not in self._query and "untilMjd" not in self._query:
            raise EOFError(_ENDED_EARLY)
        position, until = self._position, self._query.get("until")
        if position and position.name == "from" and until and position.value > int(str(until)):
            return True
        is_second = position in self._ends_before
        self._ends_before = [position]
        return is_second and was_empty

    def _connect(self, patience: float) -> _Connection:
        query = self._query
        if self._position:
            query = query | dict.fromkeys(STARTS) | {self._position.name: self._position.value}
        connection = self._nodes.request("/v1/alerts", query, self._begin, patience, self._files)
        if not any(name in query for name in STARTS):
            self._reach(Position("from", connection.start))
            self._sync()
        return connection

    def _begin(self, response: urllib3.BaseHTTPResponse) -> _Connection:
        """The first record is word of progress, which names the exposure before the start."""
        body = cast(IO[bytes], _Body(response, self._trickle))
        records: Iterator[Any] = (
            read_records(body, lazy=self._history == "lazy")
            if self._history
            else fastavro.reader(body)
        )
        first = next(records, None)
        if first is None:
            raise EOFError(_ENDED_EARLY)
        return _Connection(response, records, first["completeThrough"] + 1)

    def _follow(self, connection: _Connection) -> Generator[Alert, None, bool]:
        """Returns whether nothing came after the first record."""
        is_empty = True
        # Word of an earlier exposure than this is a mere heartbeat, and must not move us back.
        unfinished = connection.start
        for record in connection.records:
            is_empty = False
            if "alertId" in record:
                alert_id = record["alertId"]
                yield record
                unfinished = alert_id >> _EXPOSURE_SHIFT
                self._reach(Position("after", alert_id))
            else:
                if record["completeThrough"] >= unfinished:
                    unfinished = record["completeThrough"] + 1
                    self._reach(Position("from", unfinished))
                self._sync()
        return is_empty

    def _reach(self, position: Position) -> None:
        self._position = position
        self._trickle.is_inside_an_exposure = position.name == "after"
        if self._file:
            self._file.write(position)

    def _sync(self) -> None:
        if self._file and time.monotonic() - self._synced >= _SYNC_SECONDS:
            self._file.sync()
            self._synced = time.monotonic()
