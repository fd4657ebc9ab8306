"""Turns each argument into the plain value that is sent, or refuses it.

The text of an object can look like a number and mean another, as an Astropy time in UTC does.
"""

import numbers
import operator
from datetime import timedelta
from decimal import Decimal
from typing import Any, Protocol, TypeAlias


class AstropyTime(Protocol):
    """What is used of an Astropy time."""

    @property
    def tai(self) -> Any: ...


class Quantity(Protocol):
    """What is used of an Astropy quantity or angle."""

    def to_value(self, unit: Any) -> Any: ...


Mjd: TypeAlias = float | AstropyTime
Angle: TypeAlias = float | Quantity


def mjd(name: str, given: Any) -> float:
    """In TAI."""
    if hasattr(type(given), "to_value") and hasattr(given, "scale"):
        if given.scale not in ("tai", "utc", "tt") or not hasattr(given, "isot"):
            raise ValueError(f"{name} is a moment in TAI, UTC or TT, not {given!r}")
        given = given.tai.mjd
    return _number(name, given, "an MJD in TAI, or one Astropy Time")


def angle(name: str, given: Any, unit: str) -> float:
    if hasattr(type(given), "to_value") and hasattr(given, "unit"):
        given = given.to_value(unit)
    return _number(name, given, f"a number of {unit}, or one Astropy angle")


def seconds(name: str, given: Any) -> float:
    """Checked at once, since some are first used when a node fails."""
    if isinstance(given, timedelta):
        given = given.total_seconds()
    elif hasattr(type(given), "to_value") and hasattr(given, "unit"):
        given = given.to_value("s")
    count = _number(name, given, "a number of seconds")
    if not count >= 0:
        raise ValueError(f"{name} is a number of seconds from 0, not {given!r}")
    return count


def whole(name: str, given: Any) -> int:
    """A float is refused: it has lost an id's last digits, and could name a neighbour."""
    given = _scalar(given)
    if isinstance(given, str) and given.isascii() and given.isdigit():
        return int(given)
    if isinstance(given, bool) or not isinstance(given, numbers.Integral) or int(given) < 0:
        raise ValueError(f"{name} is a whole number or its digits, not {given!r}")
    return operator.index(given)


def flag(name: str, given: Any) -> bool:
    """Text such as "false" would count as true."""
    given = _scalar(given)
    if not isinstance(given, int) or given not in (False, True):
        raise TypeError(f"{name} is True or False, not {given!r}")
    return bool(given)


def text(name: str, given: Any) -> str:
    if not isinstance(given, str):
        raise TypeError(f"{name} is one text, not {given!r}")
    return given


def _number(name: str, given: Any, wanted: str) -> float:
    given = _scalar(given)
    # NumPy counts its spans of time among the integers.
    is_span = type(given).__name__ == "timedelta64"
    if is_span or isinstance(given, bool) or not isinstance(given, numbers.Real | Decimal | str):
        raise TypeError(f"{name} is {wanted}, not {given!r}")
    return float(given)


def _scalar(given: Any) -> Any:
    """The value of Arrow's or NumPy's scalar, unless a unit or a mask would be lost with it."""
    if hasattr(given, "as_py"):
        return given.as_py()
    kind = getattr(getattr(given, "dtype", None), "kind", None)
    if kind in ("b", "i", "u", "f") and given.ndim == 0:
        is_bare = getattr(given, "unit", None) is None and not getattr(given, "mask", False)
        return given.item() if is_bare else given
    return given
