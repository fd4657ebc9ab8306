"""A stream's records, carried on across cuts and silence, on as many connections as pay."""

import time
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from .connection import ENDED_EARLY, Connection, Node, upload_seconds
from .errors import SkytileError
from .far_links import BULKY_BYTES, FAR_SECONDS, stripes_for
from .formats import Block, Encoding
from .nodes import LOG, Nodes, target_of
from .position import EXPOSURE_SHIFT, Position
from .slow_stream import SlowStreamDetector
from .stripes import Stripes

_PAUSE_AFTER_CUT_SECONDS = 0.1


class _Opened(NamedTuple):
    connection: Connection
    blocks: Iterator[Block]
    first_mark: dict[str, Any]


class Feed:
    """Connects at once. `position` is just past the last record that `records` has yielded, and
    `query` has the end that the first answer gave.

    Args:
        position: where to start, in place of the query's ``from`` and ``after``.
        connections: how many a node is read on, or None for as many as its distance calls for.
    """

    def __init__(
        self,
        nodes: Nodes,
        query: Mapping[str, object],
        files: Mapping[str, bytes],
        encoding: Encoding,
        *,
        position: Position | None,
        connections: int | None,
        patience: float,
        outage: float,
    ) -> None:
        self._outage = outage
        self._nodes = nodes
        self.query = dict(query) | {"checkpoints": "true"}
        self._files = files
        self._encoding = encoding
        self._connections = connections
        self._slow = SlowStreamDetector(nodes.slowness_allowance)
        self._round_trips: dict[str, float] = {}
        self._is_bulky = bool(connections) or not (files or "where" in query)
        self._exposure_bytes = 0
        self._stripes: Stripes | None = None
        after = query.get("after")
        self.position = position or (
            Position("from", 0) if after is None else Position("after", int(str(after)))
        )
        self._is_pinned = position is not None
        self._connect(patience)

    def records(self) -> Iterator[tuple[Any, bool]]:
        """Each record, and whether it is a mark. Only the last mark ends it: a proxy may pass on a
        cut as an end."""
        while True:
            try:
                yield from self._follow()
                return
            except EOFError as cut:
                self.close()
                self._nodes.pass_over(cut)
                self._slow.moved()
                time.sleep(_PAUSE_AFTER_CUT_SECONDS)
            self._connect(self._outage)

    def close(self) -> None:
        if self._stripes:
            self._stripes.close()
        else:
            self._single.connection.close()

    def _connect(self, patience: float) -> None:
        """Pins the start and the end, so that every later connection asks for the same stream."""
        self._single = self._nodes.on_any(lambda node: self._open(node, {}), patience, self._outage)
        connection, blocks, mark = self._single
        accepted = self.position._replace(timeline=_timeline(connection))
        self.position = accepted.past_mark(mark["completeThrough"], mark["digest"])
        self._is_pinned = True
        if until := connection.headers["Skytile-Until"]:
            self.query |= {"follow": None, "until": until}
        self._stripes_offered = int(connection.headers["Skytile-Stripes"] or 0)
        connection.waited = self._waited
        self._widened_at: Position | None = None
        self._stripes = Stripes([(connection, blocks)]) if self._encoding.reads_ahead else None

    def _open(self, node: Node, more: Mapping[str, object]) -> _Opened:
        query = self.query | dict(more)
        if self._is_pinned:
            query |= {"from": None, "after": None, "digest": self.position.digest}
            query["timeline"] = None if self.position.is_in_the_future else self.position.timeline
            query[self.position.name] = self.position.value
        target = target_of("/v1/alerts", query)
        connection = Connection(node, target, self._encoding.media_type, self._files)
        try:
            blocks = self._encoding.blocks(connection)
            return _Opened(connection, blocks, next(iter(_next(blocks).records)))
        except BaseException:
            connection.close()
            raise

    def _follow(self) -> Iterator[tuple[Any, bool]]:
        streamed = self._nodes.streamed
        while True:
            if self._stripes_offered and self._is_bulky:
                self._widen()
            stripes = self._stripes
            block = stripes.take(self._waited) if stripes else _next(self._single.blocks)
            self._count(block.size)
            alert_id = None
            for record in block.records:
                if (alert_id := self._encoding.last_alert_id(record)) is not None:
                    self.position = self.position.past_alert(alert_id)
                    if alert_id >> EXPOSURE_SHIFT > streamed.exposure:
                        streamed.exposure = alert_id >> EXPOSURE_SHIFT
                    yield record, False
                elif not self._is_overtaken(record["completeThrough"]):
                    self.position = self.position.past_mark(
                        record["completeThrough"], record["digest"]
                    )
                    yield record, True
                    if record["isLast"]:
                        return
            if stripes and alert_id is not None:
                stripes.pass_turn()

    def _is_overtaken(self, mark: int) -> bool:
        """Another stripe may have gone on past what this one takes for the end."""
        start = self._widened_at
        has_gone_on = start is not None and start.value != self.position.value
        return has_gone_on and self.position.is_past(mark)

    def _count(self, size: int) -> None:
        self._slow.received(size)
        is_inside = self.position.is_inside_an_exposure
        self._exposure_bytes = size + (self._exposure_bytes if is_inside else 0)
        # A large watchlist would have to be sent, and held by the node, once for each stripe.
        self._is_bulky |= self._exposure_bytes > BULKY_BYTES and not upload_seconds(self._files)

    def _widen(self) -> None:
        """Moves to wider connections, if that pays and the node accepts them."""
        node, offered, self._stripes_offered = self._nodes.node, self._stripes_offered, 0
        try:
            if node.url not in self._round_trips:
                self._round_trips[node.url] = node.round_trip(near_enough=FAR_SECONDS)
            round_trip = self._round_trips[node.url]
            parts = int(str(self.query["part"]).split("/")[1])
            count = min(offered, self._connections or stripes_for(round_trip, parts))
            codec = "null" if round_trip < FAR_SECONDS else self._encoding.codec
            if count > 1 or codec != "null":
                stripes = self._open_stripes(node, count, codec)
                self.close()
                self._stripes, self._widened_at = stripes, self.position
                LOG.debug(
                    "%s is %.3f s away: reading on %d connections", node.url, round_trip, count
                )
        except (EOFError, ValueError, SkytileError) as failure:
            LOG.warning("the stream stays on one connection to %s: %s", node.url, failure)

    def _open_stripes(self, node: Node, count: int, codec: str) -> Stripes:
        with ThreadPoolExecutor(count) as pool:
            tries = [
                pool.submit(self._open, node, {"codec": codec, "stripe": f"{index}/{count}"})
                for index in range(count)
            ]
        try:
            opened = [each.result() for each in tries]
            if any(_timeline(each.connection) != self.position.timeline for each in opened):
                raise EOFError("the survey has forked")
            return Stripes([(each.connection, each.blocks) for each in opened])
        except BaseException:
            for each in tries:
                if not each.exception():
                    each.result().connection.close()
            raise

    def _waited(self, seconds: float) -> None:
        self._slow.waited(seconds, inside_an_exposure=self.position.has_begun_an_exposure)
        if self._slow.calls_for_a_move():
            raise EOFError("its alerts come too slowly")


def _next(blocks: Iterator[Block]) -> Block:
    if (block := next(blocks, None)) is None:
        raise EOFError(ENDED_EARLY)
    return block


def _timeline(connection: Connection) -> str | None:
    """Nodes of release 4.1 refuse the parameter, and their surveys' timeline is all zeros."""
    named: str = connection.headers["Skytile-Timeline"] or ""
    return named if named.strip("0") else None
