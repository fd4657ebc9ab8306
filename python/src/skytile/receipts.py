"""The receipts that a sender was given, in a file that outlasts it."""

import os

from .selection import AnyPath


class Receipts:
    """Each line has an exposure's id and its receipt, and the last line of an id counts."""

    def __init__(self, path: AnyPath) -> None:
        self._path = os.path.abspath(path)
        with open(self._path, "a+", encoding="ascii") as file:
            file.seek(0)
            text = file.read()
            whole = text[: text.rfind("\n") + 1]
            # A crash may have cut the last line, and half a receipt would be refused.
            file.truncate(len(whole))
        self._known: dict[int, str] = {}
        for number, line in enumerate(whole.splitlines(), 1):
            match line.split():
                case [exposure_id, receipt] if exposure_id.isdigit():
                    self._known[int(exposure_id)] = receipt
                case []:
                    pass
                case _:
                    raise ValueError(f"line {number} of {path} is not an id and a receipt")

    def of(self, exposure_id: int) -> str | None:
        return self._known.get(exposure_id)

    def keep(self, exposure_id: int, receipt: str) -> None:
        if self.of(exposure_id) != receipt:
            with open(self._path, "a", encoding="ascii") as file:
                file.write(f"{exposure_id} {receipt}\n")
                file.flush()
                os.fsync(file.fileno())
            self._known[exposure_id] = receipt
