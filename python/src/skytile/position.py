"""Where a stream goes on, and the file that remembers it."""

import os
import re
from typing import NamedTuple

from .errors import SkytileError
from .selection import AnyPath

_LINE_BYTES = 48
_LINE = re.compile(rb"(\d+/\d+) (from|after)=(\d+)\s*")


class Position(NamedTuple):
    """A parameter of the stream: ``from`` an exposure, or ``after`` an alert."""

    name: str
    value: int


class PositionFile:
    """One line of a fixed length, such as ``0/1 after=123``, overwritten in place.

    Such a write is whole or absent after a crash, and cheap enough to follow every alert.
    """

    def __init__(self, path: AnyPath, part: str) -> None:
        self._part = part
        self._fd = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
        text = os.read(self._fd, _LINE_BYTES + 1)
        line = _LINE.fullmatch(text)
        self.found = Position(line[2].decode(), int(line[3])) if line else None
        if text and not (line and line[1].decode() == part):
            os.close(self._fd)
            raise SkytileError(f"{path} holds {text.strip()!r}, not a position in part {part}")
        if not text and os.name == "posix":
            # A live reader whose new file vanished in a power cut would skip to the present.
            folder = os.open(os.path.dirname(os.path.abspath(path)), os.O_RDONLY)
            os.fsync(folder)
            os.close(folder)

    def write(self, position: Position) -> None:
        line = f"{self._part} {position.name}={position.value}".ljust(_LINE_BYTES - 2) + "\n"
        os.lseek(self._fd, 0, os.SEEK_SET)
        os.write(self._fd, line.encode())

    def sync(self) -> None:
        os.fsync(self._fd)

    def close(self) -> None:
        self.sync()
        os.close(self._fd)
