"""Which alerts a stream carries."""

import os
from pathlib import Path
from typing import Any, Literal, TypeAlias, TypedDict

from .tables import Table, table_bytes

AnyPath: TypeAlias = str | os.PathLike[str]
Watchlist: TypeAlias = AnyPath | bytes | Table


class Selection(TypedDict, total=False):
    """The keywords that choose alerts. With no start, a stream begins with the next exposure."""

    from_exposure: int | None
    from_mjd: float | None
    after: int | None
    """The id of the alert to go on after."""
    until_exposure: int | None
    until_mjd: float | None
    where: str | None
    """An SQL condition, such as ``brighteningMag < 21 AND band = 'r'``."""
    watchlist: Watchlist | None
    """A table's file or bytes, a table in memory, or (ra, dec[, radius[, name]])s."""
    matches: bool
    """True gives each alert its ``matches``: the watchlist's cones that hold it."""
    exclude: Watchlist | None
    """A list like a watchlist, whose alerts are left out."""
    radius: float | None
    """In arcsec, for the rows of either list that have none."""
    region: AnyPath | bytes | None
    """A MOC's file, or its bytes."""
    history: bool | Literal["lazy"]
    """False leaves each history empty, and "lazy" decodes one only when it is used."""


STARTS = ("from", "fromMjd", "after")

_PARAMETERS = {
    "from_exposure": "from",
    "from_mjd": "fromMjd",
    "after": "after",
    "until_exposure": "until",
    "until_mjd": "untilMjd",
    "where": "where",
    "radius": "radius",
}


def query_of(selection: Selection) -> dict[str, object]:
    unknown = selection.keys() - Selection.__optional_keys__
    if unknown:
        raise TypeError(
            f"unknown keywords {sorted(unknown)}; there are {sorted(Selection.__optional_keys__)}"
        )
    query = {name: selection.get(key) for key, name in _PARAMETERS.items()}
    query["history"] = "true" if selection.get("history", True) else "false"
    query["matches"] = "true" if selection.get("matches") else None
    return {name: value for name, value in query.items() if value is not None}


def files_of(selection: Selection) -> dict[str, bytes]:
    sources: dict[str, Any] = {
        name: selection.get(name) for name in ("watchlist", "exclude", "region")
    }
    return {name: _read(source) for name, source in sources.items() if source is not None}


def _read(source: Watchlist) -> bytes:
    if isinstance(source, bytes):
        return source
    if isinstance(source, str | os.PathLike):
        return Path(source).read_bytes()
    return table_bytes(source)
