import io
import json
import math
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing
from functools import partial
from typing import TYPE_CHECKING, Any, Literal, Self, TypeVar, Unpack, cast

import fastavro

from . import arguments
from .arguments import Angle, Mjd
from .connection import Connection, Node
from .formats import Arrow
from .look_ups import Headers, LookUps
from .nodes import Nodes, Streamed, local_nodes, target_of
from .records import Alert, Detection, SkyObject
from .selection import AnyPath, Selection, Watchlist, files_of, query_of
from .stream import BatchStream, Stream
from .topics import order_topic

if TYPE_CHECKING:
    import pandas

T = TypeVar("T")

_CURVE_FLOATS = ("flux", "fluxErr", "mag", "magErr", "limitFlux", "limitMag")
_CURVE_OTHERS = (*Detection.__annotations__, "objectId", "exposureId", "withdrawn", "row", "name")
_DTYPES = {
    "boolean": "boolean",
    "int": "Int32",
    "long": "Int64",
    "float": "float32",
    "double": "float64",
}
"""For a survey's own columns, any of which may have missing values."""

_SCAN_SECONDS = 50
"""A node sends nothing while it scans the objects, for up to this long."""


class Client:
    """A cluster's public interface, on whichever of its nodes answers.

    Args:
        urls: one node's URL, or several so that one may fail.
        ca: the PEM certificate to trust for HTTPS, in place of the system's.
        silence: the seconds that a node may send nothing before another is tried. A stream has a
            heartbeat every 10.
        patience: the seconds that all nodes may fail a request before `Unavailable` is raised.
        token: your group's, from the operator. It lets you make topics, and gives your streams
            the group's own share of each node.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        ca: AnyPath | None = None,
        silence: float = 15,
        patience: float = 30,
        token: str | None = None,
    ) -> None:
        self._urls = [urls] if isinstance(urls, str) else list(urls)
        self._ca = None if ca is None else str(ca)
        self._silence = arguments.seconds("silence", silence)
        self._patience = arguments.seconds("patience", patience)
        self._token = None if token is None else arguments.text("token", token).strip()
        self._streamed = Streamed()
        self._nodes = self._new_nodes()
        self._look_ups = LookUps(self._nodes, self._patience)

    @classmethod
    def local(cls, folder: AnyPath, *, token: str | None = None) -> Self:
        """The cluster that ``skytile cluster up --dir FOLDER`` made."""
        urls, ca = local_nodes(folder)
        return cls(urls, ca=ca, token=token)

    def alerts(
        self,
        *,
        position_file: AnyPath | None = None,
        autocommit: bool = True,
        follow: bool = True,
        part: tuple[int, int] = (0, 1),
        connections: int | None = None,
        outage: float = math.inf,
        **selection: Unpack[Selection],
    ) -> Stream:
        """Opens the alert stream. It has no end, unless you give it one.

        Args:
            position_file: remembers how far you have come, and then overrides the start. An alert
                counts as handled once you ask for the next, so a crash repeats only that one.
            autocommit: False moves the position only at `Stream.commit`.
            follow: False ends the stream after what is published now.
            part: (i, n) reads one of n disjoint parts.
            connections: how many to read on. By default, several only from a far node.
            outage: the seconds that an open stream waits for some node to work again, and that any
                waits for a survey that is behind its position, as after a restore.
        """
        return Stream(
            self._new_nodes(),
            selection,
            part=part,
            position_file=position_file,
            autocommit=autocommit,
            follow=follow,
            connections=connections,
            patience=self._patience,
            outage=outage,
        )

    def batches(
        self,
        *,
        position_file: AnyPath | None = None,
        autocommit: bool = True,
        follow: bool = True,
        part: tuple[int, int] = (0, 1),
        connections: int | None = None,
        outage: float = math.inf,
        **selection: Unpack[Selection],
    ) -> BatchStream:
        """Opens the same stream as `alerts`, as Arrow record batches. It needs pyarrow.

        A batch is of one exposure. It is its last if `complete_through` has reached it.
        """
        return BatchStream(
            self._new_nodes(),
            selection,
            part=part,
            position_file=position_file,
            autocommit=autocommit,
            follow=follow,
            connections=connections,
            patience=self._patience,
            outage=outage,
        )

    def alert(self, alert_id: int | str) -> Alert:
        """One alert, as the stream gave it."""
        container = self._get_any(f"/v1/alerts/{_id(alert_id)}?format=avro", fastavro.reader)
        return cast(Alert, next(container))

    def light_curve(self, object_id: int | str, *, limits: bool = False) -> "pandas.DataFrame":
        """All of an object's detections, oldest first. It needs pandas.

        Args:
            object_id: as in an alert.
            limits: adds a row for each upper limit. It has ``exposureId``, ``mjd``, ``band``,
                ``limitFlux`` and ``limitMag``, and its other values are missing.
        """
        import pandas

        query = {"limits": "true"} if arguments.flag("limits", limits) else {}
        path = f"/v1/objects/{_id(object_id)}"
        csv = self._get(path, io.BytesIO.getvalue, format="csv", **query)
        names = csv[: csv.index(b"\n")].decode().split(",")
        has_own = not set(names) <= {*_CURVE_FLOATS, *_CURVE_OTHERS}
        own = {each["name"]: _DTYPES[each["type"]] for each in self.columns()} if has_own else {}
        # With a missing value an id would otherwise be read as a float, and lose digits.
        whole = {"detectionId": "Int64", "flags": "Int64"} if limits else {}
        types: Any = whole | dict.fromkeys(_CURVE_FLOATS, "float32") | own
        table = pandas.read_csv(io.BytesIO(csv), float_precision="round_trip", dtype=types)
        return table.sort_values("mjd", kind="stable", ignore_index=True)

    def light_curves(
        self,
        objects: Iterable[int | str] | None = None,
        *,
        watchlist: Watchlist | None = None,
        watchlist_columns: str | None = None,
        watchlist_units: str | None = None,
        radius: Angle | None = None,
        limits: bool = False,
        unmatched: bool | None = None,
    ) -> "pandas.DataFrame":
        """Many objects' detections in one table. It needs pandas and pyarrow.

        Rows come by object and then by exposure, which need not be the order of their times.

        Args:
            objects: up to a million ids. One that no object has gives no rows.
            watchlist: in place of ids, cones that hold the objects' anchors. The table then has
                the ``row`` and ``name`` of each object's nearest cone.
            watchlist_columns: as for alerts.
            watchlist_units: as for alerts.
            radius: in arcsec, for the watchlist's rows that have none.
            limits: adds a row for each upper limit, as in `light_curve`.
            unmatched: True adds a row for each cone that holds no object, with only its ``row``
                and ``name``. By default a warning names such cones, and False is silent.
        """
        import pandas
        import pyarrow

        if (objects is None) == (watchlist is None):
            raise ValueError("give either objects or a watchlist")
        if isinstance(objects, str | bytes | bytearray):
            raise ValueError(f"objects is a list of ids, not the text {objects!r}")
        if isinstance(objects, pandas.DataFrame):
            # Going through it would give the labels of its columns, which may be 0, 1 and so on.
            raise TypeError("objects is a list of ids, not a table: give its column of ids")
        files = files_of({"watchlist": watchlist})
        if objects is not None:
            files["objects"] = "\n".join(["objectId", *map(_id, objects)]).encode()
        unmatched = None if unmatched is None else arguments.flag("unmatched", unmatched)
        radius = None if radius is None else arguments.angle("radius", radius, "arcsec")
        asks_unmatched = unmatched or (unmatched is None and watchlist is not None)
        query = {"limits": arguments.flag("limits", limits), "unmatched": asks_unmatched}
        about = {
            "radius": radius,
            "watchlistColumns": watchlist_columns,
            "watchlistUnits": watchlist_units,
        }
        target = target_of("/v1/light-curves", about | {key: "true" for key in query if query[key]})
        table = self._look_ups.ask(partial(_arrow_table, target, files))
        if not unmatched and (count := table["objectId"].null_count):
            _warn_unmatched(table.slice(len(table) - count))
            table = table.slice(0, len(table) - count)
        # With a missing value an id would otherwise become a float, and lose digits.
        whole = {pyarrow.int64(): pandas.Int64Dtype(), pyarrow.uint32(): pandas.UInt32Dtype()}
        types = whole.get if limits or unmatched else None
        frame = cast("pandas.DataFrame", table.to_pandas(types_mapper=types))
        whole |= {pyarrow.int32(): pandas.Int32Dtype(), pyarrow.bool_(): pandas.BooleanDtype()}
        for own in set(table.column_names) - {*_CURVE_FLOATS, *_CURVE_OTHERS}:
            frame[own] = table[own].to_pandas(types_mapper=whole.get)
        return frame

    def objects(
        self,
        where: str | None = None,
        *,
        order_by: str | None = None,
        cone: tuple[Angle, Angle, Angle] | None = None,
        watchlist: Watchlist | None = None,
        watchlist_columns: str | None = None,
        watchlist_units: str | None = None,
        radius: Angle | None = None,
        region: AnyPath | bytes | None = None,
        columns: Sequence[str] | None = None,
        limit: int | None = None,
    ) -> "pandas.DataFrame":
        """The rows of the objects that pass, all as of one exposure. It needs pandas and pyarrow.

        Args:
            where: a condition, such as ``nDetections > 20 AND rise180 > 0``.
            order_by: an expression, perhaps followed by DESC. Ties come by rising id.
            cone: (ra, dec, radius in arcsec).
            watchlist: as for alerts. It, the cone and the region must each hold the anchor.
            watchlist_columns: as for alerts.
            watchlist_units: as for alerts.
            radius: in arcsec, for the watchlist's rows that have none.
            region: a MOC's file, or its bytes.
            columns: by default all.
            limit: the most rows to give.
        """
        import pandas
        import pyarrow

        if cone is not None and (len(cone) != 3 or radius is not None):
            raise ValueError("cone is (ra, dec, arcsec), and a watchlist beside it needs own radii")
        names = columns if isinstance(columns, str | None) else ",".join(columns)
        query = {
            "where": None if where is None else arguments.text("where", where),
            "orderBy": None if order_by is None else arguments.text("order_by", order_by),
            "radius": None if radius is None else arguments.angle("radius", radius, "arcsec"),
            "limit": None if limit is None else arguments.whole("limit", limit),
            "columns": names,
            "watchlistColumns": watchlist_columns,
            "watchlistUnits": watchlist_units,
        } | ({} if cone is None else _cone_query(*cone))
        files = files_of({"watchlist": watchlist, "region": region})
        target, silence = target_of("/v1/objects", query), self._silence + _SCAN_SECONDS
        table = self._look_ups.ask(
            lambda node: _arrow_table(target, files, node._replace(silence=silence))
        )
        # With a missing value a long would otherwise become a float, and lose digits.
        types = {
            pyarrow.int64(): pandas.Int64Dtype(),
            pyarrow.int32(): pandas.Int32Dtype(),
            pyarrow.bool_(): pandas.BooleanDtype(),
        }
        plain = {it.name: it.type.to_pandas_dtype() for it in table.schema if not it.nullable}
        return cast("pandas.DataFrame", table.to_pandas(types_mapper=types.get).astype(plain))

    def cone(self, ra: Angle, dec: Angle, radius_arcsec: Angle) -> Iterator[SkyObject]:
        """The ids and places of the objects whose anchors are in a cone, by rising id."""
        return self._cone(**_cone_query(ra, dec, radius_arcsec))

    def _cone(self, **query: object) -> Iterator[SkyObject]:
        names = SkyObject.__annotations__
        get = partial(self._get, "/v1/objects", fastavro.reader, format="avro", limit=10_000)
        while True:
            page: Any = get(columns=",".join(names), **query)
            yield from (cast(SkyObject, {name: row[name] for name in names}) for row in page)
            if "skytile.next" not in page.metadata:
                return
            query["next"] = page.metadata["skytile.next"]

    def coverage(
        self, ra: Angle, dec: Angle, *, from_mjd: Mjd | None = None, until_mjd: Mjd | None = None
    ) -> "pandas.DataFrame":
        """When and how deep a place was looked at, by rising exposure. It needs pandas."""
        import pandas

        times = {"fromMjd": ("from_mjd", from_mjd), "untilMjd": ("until_mjd", until_mjd)}
        visits = self._pages(
            "/v1/coverage",
            "visits",
            ra=arguments.angle("ra", ra, "deg"),
            dec=arguments.angle("dec", dec, "deg"),
            limit=10_000,
            **{key: arguments.mjd(*given) for key, given in times.items() if given[1] is not None},
        )
        types = {"exposureId": "int64", "mjd": "float64", "band": "str", "limitFlux": "float32"}
        return pandas.DataFrame(list(visits), columns=list(types)).astype(types)

    def exposures(self) -> Iterator[dict[str, Any]]:
        """Each saved exposure's id, time, band, count of alerts and footprint."""
        return self._pages("/v1/exposures", "exposures")

    def columns(self) -> list[dict[str, Any]]:
        """The survey's own columns, each with its ``name``, ``type`` and ``history``."""
        return cast(list[dict[str, Any]], self._get_orders("/v1/columns")["columns"])

    def catalogs(self) -> list[dict[str, Any]]:
        """What ``near()`` can name, each with its ``name``, ``hash``, ``rows`` and ``columns``."""
        return cast(list[dict[str, Any]], self._get_orders("/v1/catalogs")["catalogs"])

    def make_topic(
        self,
        name: str,
        *,
        partitions: int = 8,
        format: Literal["avro", "json"] = "avro",
        **selection: Unpack[Selection],
    ) -> dict[str, Any]:
        """Makes a topic for Kafka's consumers, unless just that one is there. It needs the token.

        It takes the keywords of `alerts` that choose alerts or their start, and never changes.
        """
        query = query_of(selection) | {"partitions": partitions, "format": format}
        order = partial(order_topic, "PUT", name, query, files_of(selection))
        return self._nodes.on_any(order, self._patience)

    def delete_topic(self, name: str) -> None:
        """Deletes one of your group's topics."""
        self._nodes.on_any(partial(order_topic, "DELETE", name, {}, {}), self._patience)

    def topics(self) -> list[dict[str, Any]]:
        """The topics of alerts, each with its ``name``, ``partitions``, ``from`` and ``where``."""
        return cast(list[dict[str, Any]], self._get_orders("/v1/topics")["topics"])

    def notices(self, after: str | None = None, *, follow: bool = True) -> Iterator[dict[str, Any]]:
        """Withdrawals, declarations, skips and forks, in order.

        Args:
            after: the ``cursor`` of the last one that you have had.
            follow: False ends with those that there are now.
        """
        while True:
            query = {"after": after, "wait": min(self._silence / 2, 60) if follow else 0}
            page = self._get_orders(target_of("/v1/notices", query))
            yield from page["notices"]
            if not (follow or page["notices"]):
                return
            after = page["next"]

    def status(self) -> dict[str, Any]:
        """The cluster's progress and health."""
        return cast(dict[str, Any], self._get_any("/v1/status", json.load))

    def __getstate__(self) -> dict[str, Any]:
        return {
            "urls": self._urls,
            "ca": self._ca,
            "silence": self._silence,
            "patience": self._patience,
            "token": self._token,
        }

    def __setstate__(self, state: dict[str, Any]) -> None:
        Client.__init__(self, **state)

    def _get(self, path: str, read: Callable[[io.BytesIO], T], **query: object) -> T:
        def ask(node: Node) -> tuple[T, Headers]:
            answer = self._nodes.get(node, target_of(path, query))
            return read(io.BytesIO(answer.data)), answer.headers

        if isinstance(query.get("next"), str):  # It is as of the first page's exposure.
            return self._get_any(target_of(path, query), read)
        return self._look_ups.ask(ask)

    def _get_orders(self, target: str) -> Any:
        """For what the survey has declared or withdrawn, which a stale mirror may lack."""

        def ask(node: Node) -> tuple[Any, Headers]:
            answer = self._nodes.get(node, target)
            return json.loads(answer.data), answer.headers

        return self._look_ups.ask(ask, of_alerts=False)

    def _get_any(self, target: str, read: Callable[[io.BytesIO], T]) -> T:
        """For an answer that is whole however far its source has come."""
        return self._nodes.on_any(
            lambda node: read(io.BytesIO(self._nodes.get(node, target).data)), self._patience
        )

    def _new_nodes(self) -> Nodes:
        return Nodes(self._urls, self._ca, self._silence, self._streamed, self._token)

    def _pages(self, path: str, items: str, **query: object) -> Iterator[dict[str, Any]]:
        while True:
            page = self._get(path, json.load, **query)
            yield from page[items]
            if page["next"] is None:
                return
            query["next"] = page["next"]


def _cone_query(ra: Angle, dec: Angle, radius_arcsec: Angle) -> dict[str, object]:
    return {
        "ra": arguments.angle("ra", ra, "deg"),
        "dec": arguments.angle("dec", dec, "deg"),
        "radius": arguments.angle("radius_arcsec", radius_arcsec, "arcsec"),
    }


def _arrow_table(target: str, files: dict[str, bytes], node: Node) -> tuple[Any, Headers]:
    import pyarrow

    with closing(Connection(node, target, Arrow.media_type, files)) as answer:
        reader = pyarrow.ipc.open_stream(pyarrow.PythonFile(answer, "r"))
        return reader.read_all(), answer.headers


def _warn_unmatched(cones: Any) -> None:
    first = cones.select(["row", "name"]).slice(0, 10).to_pylist()
    names = ", ".join(f"row {each['row']} {each['name'] or ''}".strip() for each in first)
    more = " and others, which unmatched=True lists" if len(cones) > len(first) else ""
    warnings.warn(f"{len(cones)} of the cones hold no object: {names}{more}", stacklevel=3)


def _id(given: int | str) -> str:
    return str(arguments.whole("an id", given))
