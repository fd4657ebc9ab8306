"""Turns the Avro bytes of histories into detections."""

import io
import re
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property, partial
from typing import Any, Self, cast, get_args

import fastavro
import numpy as np
from numpy.typing import NDArray

from .records import Band, Detection

_BAND = {"type": "enum", "name": "skytile.Band", "symbols": list(get_args(Band))}
_FIELDS = {
    "detectionId": "long",
    "mjd": "double",
    "band": _BAND,
    "ra": "double",
    "dec": "double",
    "flux": "float",
    "fluxErr": "float",
    "flags": "int",
}
_CORE = {
    "type": "record",
    "name": "skytile.Detection",
    "fields": [{"name": name, "type": kind} for name, kind in _FIELDS.items()],
}
"""How every detection starts: a varint, 33 bytes of fixed fields, and a varint."""

_FIXED = np.dtype("<f8, u1, <f8, <f8, <f4, <f4")
_BANDS = np.array(get_args(Band), dtype=object)

_VARINT = rb"[\x80-\xff]*+."
_VALUES = {"boolean": rb".", "int": _VARINT, "long": _VARINT, "float": rb".{4}", "double": rb".{8}"}
_DTYPES = {"boolean": "?", "float": "<f4", "double": "<f8"}


class Entries:
    """The layout of a history's detections, which may end with some of the survey's own columns.

    Args:
        columns: the Avro type of each, by name. It is in a union, after null.
    """

    def __init__(self, columns: Mapping[str, str]) -> None:
        self._columns = columns
        added = [{"name": name, "type": ["null", kind]} for name, kind in columns.items()]
        self.schema = fastavro.parse_schema(_CORE | {"fields": [*_CORE["fields"], *added]})
        # An id is at least 2^28, so its first byte is never the zero that ends the array.
        one = rb"[\x80-\xff]++..{33}" + _VARINT
        one += b"".join(rb"(?:\x00|\x02%s)" % _VALUES[kind] for kind in columns.values())
        self._one = re.compile(one, re.DOTALL)
        self.items = re.compile(rb"((?:%s)++)\0" % one, re.DOTALL)
        """What follows the count of a history that is not empty. Group 1 is its detections."""

    @classmethod
    def of(cls, record: Mapping[str, Any]) -> Self | None:
        """None for a record that this module cannot read."""
        types = {field["name"]: field["type"] for field in record["fields"]}
        added = {name: kind for name, kind in types.items() if name not in _FIELDS}
        unions = [["null", kind] for kind in _VALUES]
        if list(types) != [*_FIELDS, *added] or any(kind not in unions for kind in added.values()):
            return None
        return cls({name: kind[1] for name, kind in added.items()})

    def read(self, encoded: bytes) -> Iterator[Detection]:
        """Reads detections that lie end to end, a column at a time."""
        sizes = np.fromiter(map(len, self._one.findall(encoded)), np.intp)
        data = np.frombuffer(encoded + bytes(_FIXED.itemsize), np.uint8)
        ids, starts = _varints(data, sizes.cumsum() - sizes)
        fixed, starts = _fixed(data, starts, _FIXED)
        flags, starts = _varints(data, starts)
        mjds, bands, *others = (fixed[name] for name in _FIXED.names or ())
        columns = [ids, mjds, _BANDS[bands >> 1], *others, flags]
        for kind in self._columns.values():
            column, starts = _optional(data, starts, kind)
            columns.append(column)
        rows = zip(*(column.tolist() for column in columns), strict=True)
        if self._columns:
            names = (*_FIELDS, *self._columns)
            return cast(Iterator[Detection], map(dict, map(partial(zip, names), rows)))
        return (
            {
                "detectionId": detection_id,
                "mjd": mjd,
                "band": band,
                "ra": ra,
                "dec": dec,
                "flux": flux,
                "fluxErr": flux_err,
                "flags": flags,
            }
            for detection_id, mjd, band, ra, dec, flux, flux_err, flags in rows
        )


def _optional(
    data: NDArray[np.uint8], starts: NDArray[np.intp], kind: str
) -> tuple[NDArray[Any], NDArray[np.intp]]:
    """The values or Nones at these offsets, and the offsets after them."""
    present, ends = data[starts] != 0, starts + 1
    values = np.full(len(starts), None)
    values[present], ends[present] = (
        _fixed(data, ends[present], np.dtype(_DTYPES[kind]))
        if kind in _DTYPES
        else _varints(data, ends[present])
    )
    return values, ends


def _fixed(
    data: NDArray[np.uint8], starts: NDArray[np.intp], kind: np.dtype[Any]
) -> tuple[NDArray[Any], NDArray[np.intp]]:
    """The same for values of one length."""
    at_any_byte = np.ndarray(len(data) - kind.itemsize, f"V{kind.itemsize}", data, strides=(1,))
    return at_any_byte[starts].view(kind), starts + kind.itemsize


def _varints(
    data: NDArray[np.uint8], starts: NDArray[np.intp]
) -> tuple[NDArray[np.int64], NDArray[np.intp]]:
    """The values of the zigzag numbers at these offsets, and the offsets after them."""
    zigzag = np.zeros(len(starts), np.uint64)
    unfinished = np.ones(len(starts), bool)
    shift = 0
    while unfinished.any():
        byte = data[starts] * unfinished
        zigzag |= (byte & 0x7F).astype(np.uint64) << shift
        starts = starts + unfinished
        unfinished = byte > 0x7F
        shift += 7
    return ((zigzag >> 1) ^ -(zigzag & 1)).view(np.int64), starts


class LazyHistory(Sequence[Detection]):
    """An alert's earlier detections, decoded when one is first asked for. It equals their list."""

    def __init__(self, count: int, encoded: bytes, schema: Any) -> None:
        self._schema = schema
        self._count = count
        self._encoded = encoded

    @cached_property
    def _list(self) -> list[Detection]:
        source = io.BytesIO(self._encoded)
        return [
            cast(Detection, fastavro.schemaless_reader(source, self._schema, None))
            for _ in range(self._count)
        ]

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, index: Any) -> Any:
        return self._list[index]

    def __iter__(self) -> Iterator[Detection]:
        return iter(self._list)

    def __eq__(self, other: object) -> bool:
        return self._list == other

    def __repr__(self) -> str:
        return repr(self._list)
