"""Turns the Avro bytes of histories into detections."""

import io
import re
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Any, cast, get_args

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
DETECTION = fastavro.parse_schema(
    {
        "type": "record",
        "name": "skytile.Detection",
        "fields": [{"name": name, "type": kind} for name, kind in _FIELDS.items()],
    }
)
"""The only layout that this module reads: a varint, 33 bytes of fixed fields, and a varint."""

_FIXED = np.dtype("<f8, u1, <f8, <f8, <f4, <f4")
_BANDS = np.array(get_args(Band), dtype=object)

# An id is at least 2^28, so its first byte is never the zero that ends the array.
_ONE = re.compile(rb"[\x80-\xff]++..{33}[\x80-\xff]*+.", re.DOTALL)
ITEMS = re.compile(rb"((?:%s)++)\0" % _ONE.pattern, re.DOTALL)
"""What follows the count of a history that is not empty. Group 1 is its detections."""


def detections(encoded: bytes) -> Iterator[Detection]:
    """Reads detections that lie end to end, a column at a time."""
    sizes = np.fromiter(map(len, _ONE.findall(encoded)), np.intp)
    data = np.frombuffer(encoded + bytes(_FIXED.itemsize), np.uint8)
    ids, starts = _varints(data, sizes.cumsum() - sizes)
    flags, _ = _varints(data, starts + _FIXED.itemsize)
    at_any_byte = np.ndarray(len(encoded), f"V{_FIXED.itemsize}", data, strides=(1,))
    fixed = at_any_byte[starts].view(_FIXED)
    mjds, bands, *others = (fixed[name] for name in _FIXED.names or ())
    columns = (ids, mjds, _BANDS[bands >> 1], *others, flags)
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
        for detection_id, mjd, band, ra, dec, flux, flux_err, flags in zip(
            *(column.tolist() for column in columns), strict=True
        )
    )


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

    def __init__(self, count: int, encoded: bytes) -> None:
        self._count = count
        self._encoded = encoded

    @cached_property
    def _list(self) -> list[Detection]:
        source = io.BytesIO(self._encoded)
        return [
            cast(Detection, fastavro.schemaless_reader(source, DETECTION, None))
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
