"""What a program iterates over, and the position that it commits."""

import math
import os
from collections.abc import Generator, Iterator, Mapping, Set
from contextlib import ExitStack, closing
from functools import partial
from itertools import chain
from typing import TYPE_CHECKING, Any, Self, TypeVar, cast

from . import arguments
from .bookmark import Bookmark
from .errors import SkytileError
from .feed import Feed
from .formats import Arrow, Avro, Encoding
from .nodes import Nodes
from .position import Position, PositionFile
from .records import Alert
from .selection import STARTS, AnyPath, Selection, files_of, query_of

if TYPE_CHECKING:
    import pyarrow

_BATCH_BYTES = 32 << 20
_LATEST_MJD = 1e6

_INHERITED: list[object] = []
"""Kept from being closed in a forked process, which would shut its parent's connections."""

T = TypeVar("T")


class _Subscription(Iterator[T]):
    _bookmark: Bookmark

    def __init__(
        self,
        nodes: Nodes,
        selection: Selection,
        *,
        part: tuple[int, int],
        position_file: AnyPath | None,
        autocommit: bool,
        follow: bool,
        connections: int | None,
        patience: float,
        outage: float,
    ) -> None:
        if not arguments.flag("autocommit", autocommit) and position_file is None:
            raise ValueError("autocommit=False needs a position_file to commit to")
        if (
            connections is not None
            and (connections := arguments.whole("connections", connections)) < 1
        ):
            raise ValueError(f"connections must be None or at least 1, not {connections}")
        if isinstance(part, str | bytes | Set | Mapping) or len(part) != 2:
            raise ValueError(f"part is (i, n), not {part!r}")
        outage = arguments.seconds("outage", outage)
        query = query_of(selection)
        index, count = (arguments.whole("part", each) for each in part)
        query["part"] = f"{index}/{count}"
        nodes.start_at_part(index, count)
        query["follow"] = None if arguments.flag("follow", follow) else "false"
        files = files_of(selection)
        self._encoding = self._encoding_of(selection)
        self._file, found, self._until_mjd = None, None, math.inf
        if position_file is not None:
            self._until_mjd = float(str(query.get("untilMjd", math.inf)))
            self._file = PositionFile(position_file, str(query["part"]), query.get("fromMjd"))
            query["fromMjd"] = self._file.from_mjd
            if self._file.found:
                found = Bookmark(self._file.found, self._file.stretches)
        self._is_closed = self._is_dismissed = self._has_failed = self._is_reading = False
        self._autocommit = autocommit
        self._query, self._patience, self._outage = query, patience, outage
        self._connect = partial(
            Feed, nodes, files=files, encoding=self._encoding, connections=connections
        )
        self._open(found, saves_start=not found)
        self._committed = self._bookmark

    def __next__(self) -> T:
        """After an exception, or in a forked process, it goes on from the last item handed out.

        An exception may take uncommitted items with it, so without autocommit they come again.
        """
        if self._is_reading:
            raise ValueError("another thread is reading this stream")
        self._is_reading = True
        try:
            if self._has_failed or self._pid != os.getpid():
                self._reopen()
            # A signal's exception can come at any call, so none follows the position's move.
            item, self._bookmark = next(self._items)
        except StopIteration:
            raise
        except BaseException:
            self._has_failed = True
            raise
        finally:
            self._is_reading = False
        return item

    @property
    def complete_through(self) -> int:
        """The exposure up to which every wanted alert is known to have been handed out."""
        return self._bookmark.complete_through(self._until_mjd)

    @property
    def timeline(self) -> str | None:
        """What to give as ``timeline``, with ``after`` the last alert that was handed out."""
        return self._bookmark.position.timeline

    def commit(self) -> None:
        """Saves and syncs the position just after the last alert that was handed out.

        It also works once the stream has ended or been closed.
        """
        if self._file is None:
            raise SkytileError("commit() needs a position_file to commit to")
        self._file.write(*self._bookmark)
        self._committed = self._bookmark
        if self._is_closed:
            self._file.close()
        else:
            self._file.sync()

    def close(self) -> None:
        self._is_dismissed = True
        self._let_go()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        self._has_failed |= failure is not None
        self.close()

    def _encoding_of(self, selection: Selection) -> Encoding:
        raise NotImplementedError

    def _steps(self, feed: Feed) -> Iterator[tuple[T | None, Position]]:
        """Each item, or None for a mark, with the position just after it."""
        raise NotImplementedError

    def _open(self, start: Bookmark | None, *, saves_start: bool) -> None:
        self._pid = os.getpid()
        self._items = self._read(start, saves_start=saves_start)
        next(self._items)  # connects, so that a mistake shows here and a live start is now

    def _reopen(self) -> None:
        if self._is_dismissed:
            raise SkytileError("this stream was closed before its end; open another")
        self._let_go()
        goes_back = self._has_failed and not self._autocommit
        self._open(self._committed if goes_back else self._bookmark, saves_start=False)
        self._has_failed = self._is_closed = False

    def _let_go(self) -> None:
        if self._pid == os.getpid():
            self._items.close()
        else:
            _INHERITED.append(self._items)

    def _read(
        self, start: Bookmark | None, *, saves_start: bool
    ) -> Generator[tuple[T, Bookmark], None, None]:
        with ExitStack() as held:
            held.callback(setattr, self, "_is_closed", True)
            if self._file:
                held.callback(self._file.close)
            steps = held.enter_context(closing(self._walk(start)))
            _, self._bookmark = next(steps)
            if saves_start and self._file:
                self.commit()
            yield cast(T, None), self._bookmark
            kept, synced = self._file if self._autocommit else None, None
            for item, bookmark in steps:
                if item is None:
                    self._bookmark = bookmark
                else:
                    yield item, bookmark
                if kept:
                    position, stretches = bookmark
                    kept.write(position, stretches)
                    if item is None and (position.name, position.value, stretches) != synced:
                        kept.sync()
                        synced = position.name, position.value, stretches

    def _walk(self, start: Bookmark | None) -> Generator[tuple[T | None, Bookmark], None, None]:
        """What earlier ranges left out, and then the rest. A mark follows each connecting."""
        patience = self._patience
        while start and (owed := start.first_owed(self._until_mjd)) is not None:
            stretch, end = start.stretches[owed], start.end_of(owed)
            if stretch.start.complete_through < end:
                position = start.position._replace(
                    name=stretch.start.name, value=stretch.start.value
                )
                query = _later_than(self._query, stretch.until_mjd, end)
                with closing(self._feed(query, position, patience)) as feed:
                    for item, reached in chain([(None, feed.position)], self._steps(feed)):
                        yield item, start.caught_up(owed, self._until_mjd, reached)
                if int(str(feed.query["until"])) < end:
                    return
                patience = self._outage
            start = start.caught_up(owed, self._until_mjd)
        with closing(self._feed(self._query, start.position if start else None, patience)) as feed:
            begun = start.position if start else _start_of(self._query) or feed.position
            stretches = (start or Bookmark(begun)).going_on(begun, self._until_mjd).stretches
            self._query = feed.query
            for item, reached in chain([(None, feed.position)], self._steps(feed)):
                yield item, Bookmark(reached, stretches)

    def _feed(self, query: Mapping[str, object], start: Position | None, patience: float) -> Feed:
        return self._connect(query, position=start, patience=patience, outage=self._outage)


def _start_of(query: Mapping[str, object]) -> Position | None:
    """Where a query starts, times aside. None for a live one."""
    if all(query.get(name) is None for name in STARTS):
        return None
    start = Position("from", max(1, int(str(query.get("from", 1)))))
    after = Position("after", int(str(query.get("after", 0))))
    return start if after.complete_through < start.complete_through else after


def _later_than(query: Mapping[str, object], mjd: float, end: int) -> dict[str, object]:
    """The query, for only the exposures with later times, and ids up to an end."""
    later = min(math.nextafter(mjd, math.inf), _LATEST_MJD)
    return dict(query) | {
        "fromMjd": max(later, float(str(query.get("fromMjd") or 0))),
        "until": min(end, int(str(query.get("until", end)))),
    }


class Stream(_Subscription[Alert]):
    """Each wanted alert once and in order, from whichever node works. See `Client.alerts`."""

    def _encoding_of(self, selection: Selection) -> Encoding:
        return Avro(selection.get("history", True), matches=selection.get("matches", False))

    def _steps(self, feed: Feed) -> Iterator[tuple[Alert | None, Position]]:
        for record, is_mark in feed.records():
            yield None if is_mark else record, feed.position


class BatchStream(_Subscription["pyarrow.RecordBatch"]):
    """The same alerts as Arrow record batches. See `Client.batches`."""

    @property
    def schema(self) -> "pyarrow.Schema":
        return cast(Arrow, self._encoding).schema

    def _encoding_of(self, selection: Selection) -> Encoding:
        return Arrow()

    def _steps(self, feed: Feed) -> Iterator[tuple[Any, Position]]:
        """A batch waits for the record after it, which tells whether it ends its exposure."""
        import pyarrow

        pieces: list[pyarrow.RecordBatch] = []
        size, before = 0, feed.position
        for record, is_mark in feed.records():
            is_boundary = is_mark and (record["isLast"] or not feed.position.is_inside_an_exposure)
            if pieces and (is_boundary or (not is_mark and size >= _BATCH_BYTES)):
                batch, pieces, size = pyarrow.concat_batches(pieces), [], 0
                yield batch, feed.position if is_mark else before
            if not is_mark:
                pieces.append(record)
                size += record.get_total_buffer_size()
            elif not pieces:
                yield None, feed.position
            before = feed.position
