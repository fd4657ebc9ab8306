"""A position, and the exposures before it that a range of time has left out.

Exposures come by id, and their times may be out of order. So a range can pass an exposure that is
only too late for it, which the next range must still hand out.
"""

import itertools
import math
from collections.abc import Iterable
from typing import NamedTuple, Self

from .position import Position, Stretch

MOST_STRETCHES = 6
"""As many as a position file has room for. Only ranges that end ever earlier add to them."""


class Bookmark(NamedTuple):
    """Each stretch reaches to the next, and the last to the position."""

    position: Position
    stretches: tuple[Stretch, ...] = ()

    def first_owed(self, until_mjd: float) -> int | None:
        """The index of the first stretch that was read to an earlier time than this."""
        return next((i for i, it in enumerate(self.stretches) if it.until_mjd < until_mjd), None)

    def complete_through(self, until_mjd: float) -> int:
        owed = self.first_owed(until_mjd)
        return (self.position if owed is None else self.stretches[owed].start).complete_through

    def end_of(self, index: int) -> int:
        """The last exposure of a stretch."""
        later = self.stretches[index + 1 :]
        return (later[0].start if later else self.position).complete_through

    def caught_up(self, index: int, until_mjd: float, reached: Position | None = None) -> Self:
        """With a stretch read to a later time: as far as a position, or else to its end."""
        old = self.stretches[index]
        parts = [Stretch(old.start, until_mjd)]
        if reached and reached.complete_through < self.end_of(index):
            parts.append(Stretch.at(reached, old.until_mjd))
        stretches = (*self.stretches[:index], *parts, *self.stretches[index + 1 :])
        return self._replace(stretches=_joined(stretches))

    def going_on(self, start: Position, until_mjd: float) -> Self:
        """With a last stretch, for what is read from now on."""
        return self._replace(stretches=_joined((*self.stretches, Stretch.at(start, until_mjd))))


def _joined(stretches: Iterable[Stretch]) -> tuple[Stretch, ...]:
    """Leaves out those that say nothing. Past the limit, alerts may repeat but none is lost."""
    filled = {it.start: it for it in stretches}.values()
    joined = [next(same) for _, same in itertools.groupby(filled, lambda it: it.until_mjd)]
    if len(joined) > MOST_STRETCHES:
        joined[:2] = [Stretch(joined[0].start, joined[1].until_mjd)]
    return tuple(it for it in joined if it.until_mjd < math.inf)
