"""What a program iterates over, and the position that it commits."""

import time
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack, closing
from functools import partial
from typing import TYPE_CHECKING, Any, Self, TypeVar, cast

from .errors import SkytileError
from .feed import Feed
from .formats import Arrow, Avro, Encoding
from .nodes import Nodes
from .position import Position, PositionFile
from .records import Alert
from .selection import STARTS, AnyPath, Selection, files_of, query_of

if TYPE_CHECKING:
    import pyarrow

_SYNC_SECONDS = 1.0
_BATCH_BYTES = 32 << 20

T = TypeVar("T")


class _Subscription(Iterator[T]):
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
        if position_file is None and not autocommit:
            raise ValueError("autocommit=False needs a position_file to commit to")
        if connections is not None and connections < 1:
            raise ValueError(f"connections must be None or at least 1, not {connections}")
        query = query_of(selection) | {"part": f"{part[0]}/{part[1]}"}
        query["follow"] = None if follow else "false"
        files = files_of(selection)
        self._encoding = self._encoding_of(selection)
        self._file, found = None, None
        if position_file is not None:
            self._file = PositionFile(position_file, str(query["part"]), query.get("fromMjd"))
            found, query["fromMjd"] = self._file.found, self._file.from_mjd
        self._is_closed = False

        def connect(position: Position | None) -> Feed:
            return Feed(
                nodes,
                query,
                files,
                self._encoding,
                position=position,
                connections=connections,
                patience=patience,
                outage=outage,
            )

        is_live = not found and all(query.get(name) is None for name in STARTS)
        self._connect, self._autocommit = connect, autocommit
        self._has_failed = False
        self._items = self._read(partial(connect, found), is_live=is_live, autocommit=autocommit)
        next(self._items)  # connects, so that a mistake shows here and a live start is now

    def __next__(self) -> T:
        """After an exception it goes on from the last item that was handed out."""
        try:
            if self._has_failed:
                self._items.close()
                again = partial(self._connect, self._position)
                self._items = self._read(again, is_live=False, autocommit=self._autocommit)
                next(self._items)
                self._has_failed = self._is_closed = False
            return cast(T, next(self._items))
        except StopIteration:
            raise
        except BaseException:
            self._has_failed = True
            raise

    @property
    def complete_through(self) -> int:
        """The exposure up to which every wanted alert is known to have been handed out."""
        return self._position.complete_through

    def commit(self) -> None:
        """Saves and syncs the position just after the last alert that was handed out.

        It also works once the stream has ended or been closed.
        """
        if self._file is None:
            raise SkytileError("commit() needs a position_file to commit to")
        self._file.write(self._position)
        if self._is_closed:
            self._file.close()
        else:
            self._file.sync()

    def close(self) -> None:
        self._has_failed = False
        self._items.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _encoding_of(self, selection: Selection) -> Encoding:
        raise NotImplementedError

    def _steps(self, feed: Feed) -> Iterator[tuple[T | None, Position]]:
        """Each item, or None for a mark, with the position just after it."""
        raise NotImplementedError

    def _read(
        self, connect: Callable[[], Feed], *, is_live: bool, autocommit: bool
    ) -> Generator[T | None, None, None]:
        with ExitStack() as held:
            held.callback(setattr, self, "_is_closed", True)
            if self._file:
                held.callback(self._file.close)
            feed = held.enter_context(closing(connect()))
            self._position: Position = feed.position
            if is_live and self._file:
                self.commit()
            yield None
            kept, synced = self._file if autocommit else None, float("-inf")
            for item, position in self._steps(feed):
                self._position = position
                if item is not None:
                    yield item
                if kept:
                    kept.write(position)
                    if item is None and time.monotonic() - synced >= _SYNC_SECONDS:
                        kept.sync()
                        synced = time.monotonic()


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
