"""Which alerts a stream carries."""

import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, Literal, TypeAlias, TypedDict

from . import arguments
from .arguments import Angle, Mjd
from .tables import Table, table_bytes

AnyPath: TypeAlias = str | os.PathLike[str]
Watchlist: TypeAlias = AnyPath | bytes | Table


class Selection(TypedDict, total=False):
    """The keywords that choose alerts. With no start, a stream begins with the next exposure."""

    from_exposure: int | None
    from_mjd: Mjd | None
    """An MJD in TAI, or an Astropy time."""
    after: int | None
    """The id of the alert to go on after."""
    timeline: str | None
    """The ``timeline`` of the stream that gave that alert. It is needed past a fork."""
    until_exposure: int | None
    until_mjd: Mjd | None
    where: str | None
    """An SQL condition, such as ``brighteningMag < 21 AND band = 'r'``."""
    watchlist: Watchlist | None
    """A table's file or bytes, a table in memory, or (ra, dec[, radius[, name]])s."""
    watchlist_columns: str | None
    """Its columns, if they have other names, as in ``ra=alpha,dec=delta``."""
    watchlist_units: str | None
    """Its units and frame, as in ``ra=deg,ICRS,radius=arcmin``."""
    matches: bool
    """True gives each alert its ``matches``: the watchlist's cones that hold it. With ``near()``
    it also gets ``catalogs``: the row that was found in each."""
    exclude: Watchlist | None
    """A list like a watchlist, whose alerts are left out."""
    radius: Angle | None
    """In arcsec, for the rows of either list that have none."""
    region: AnyPath | bytes | None
    """A MOC's file, or its bytes."""
    history: bool | Literal["lazy"]
    """False leaves each history empty, and "lazy" decodes one only when it is used."""


STARTS = ("from", "fromMjd", "after")

_PARAMETERS: dict[str, tuple[str, Callable[[str, Any], object]]] = {
    "from_exposure": ("from", arguments.whole),
    "from_mjd": ("fromMjd", arguments.mjd),
    "after": ("after", arguments.whole),
    "timeline": ("timeline", arguments.text),
    "until_exposure": ("until", arguments.whole),
    "until_mjd": ("untilMjd", arguments.mjd),
    "where": ("where", arguments.text),
    "watchlist_columns": ("watchlistColumns", arguments.text),
    "watchlist_units": ("watchlistUnits", arguments.text),
    "radius": ("radius", partial(arguments.angle, unit="arcsec")),
}


def query_of(selection: Selection) -> dict[str, object]:
    unknown = selection.keys() - Selection.__optional_keys__
    if unknown:
        raise TypeError(
            f"unknown keywords {sorted(unknown)}; there are {sorted(Selection.__optional_keys__)}"
        )
    query = {
        name: plain(key, given)
        for key, (name, plain) in _PARAMETERS.items()
        if (given := selection.get(key)) is not None
    }
    history = selection.get("history", True)
    query["history"] = (
        "true" if history == "lazy" or arguments.flag("history", history) else "false"
    )
    if arguments.flag("matches", selection.get("matches") or False):
        query["matches"] = "true"
    return query


def files_of(selection: Selection) -> dict[str, bytes]:
    sources: dict[str, Any] = {
        name: selection.get(name) for name in ("watchlist", "exclude", "region")
    }
    if not isinstance(sources["region"], str | os.PathLike | bytes | None):
        raise TypeError("region is a MOC's file or bytes: save a mocpy MOC with its save() first")
    return {name: _read(source) for name, source in sources.items() if source is not None}


def _read(source: Watchlist) -> bytes:
    if isinstance(source, bytes):
        return source
    if isinstance(source, str | os.PathLike):
        return Path(source).read_bytes()
    return table_bytes(source)
