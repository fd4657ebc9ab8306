"""Tells when a stream comes too slowly to stay with."""


class Trickle:
    """Waits inside an exposure add up, and waits between exposures count against them.

    After a failure the stream is late already, so its next node is on trial, with a third of the
    allowance, until the stream has caught up there. A long replay, or the reader's own narrow link,
    looks the same and is no better elsewhere. So each move doubles the next trial.
    """

    def __init__(self, allowance: float) -> None:
        self.is_inside_an_exposure = False
        self._usual = allowance
        self._allowance, self._trial, self._waited = allowance, allowance / 3, 0.0

    def waited(self, seconds: float) -> None:
        """Raises `EOFError`, as a cut does, when it is time to move."""
        if self.is_inside_an_exposure:
            self._waited += seconds
        elif seconds < self._waited:
            self._waited -= seconds
        elif self._waited > 0:
            self._allowance, self._trial, self._waited = self._usual, self._usual / 3, 0.0
        if self._waited > self._allowance:
            self._trial *= 2
            self.moved()
            raise EOFError("its alerts come too slowly")

    def moved(self) -> None:
        """The connection is gone, for this reason or another."""
        self._allowance, self._waited = self._trial, 0.0
