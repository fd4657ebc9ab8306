"""Tells when a stream comes too slowly to stay with."""


class Trickle:
    """Waits inside an exposure add up, and waits between exposures count against them.

    A long replay, or the reader's own narrow link, looks the same and is no better elsewhere. So
    each move doubles the allowance, until the stream has kept up again.
    """

    def __init__(self, allowance: float) -> None:
        self.is_inside_an_exposure = False
        self._least_allowance = self._allowance = allowance
        self._waited = 0.0

    def waited(self, seconds: float) -> None:
        """Raises `EOFError`, as a cut does, when it is time to move."""
        self._waited += seconds if self.is_inside_an_exposure else -seconds
        if self._waited < 0:
            self._waited, self._allowance = 0.0, self._least_allowance
        elif self._waited > self._allowance:
            self._waited, self._allowance = 0.0, 2 * self._allowance
            raise EOFError("its alerts come too slowly")
