"""Where a stream goes on, and the file that remembers it."""

import os
import re
import zlib
from collections.abc import Iterable
from typing import NamedTuple, Self

from .errors import SkytileError
from .selection import AnyPath

EXPOSURE_SHIFT = 28
_LINE_BYTES = 512
_STRETCH = r" late=(from|after):(\d+):([-+.e\d]+)"
_LINE = re.compile(
    r"(\d+/\d+) (from|after)=(\d+)(?: digest=([!-~]+))?(?: fromMjd=([!-~]+))?"
    rf"(?:{_STRETCH})*(?: timeline=(?P<timeline>\w+))?(?: crc=(?P<crc>\w+))?\s*"
)


class Position(NamedTuple):
    """``from`` an exposure or ``after`` an alert, in the history that digest and timeline name.

    It names no cluster: any copy of that history accepts it, and any other refuses it.
    """

    name: str
    value: int
    digest: str | None = None
    timeline: str | None = None

    @property
    def is_inside_an_exposure(self) -> bool:
        return self.name == "after"

    @property
    def has_begun_an_exposure(self) -> bool:
        """The mark before an exposure's first alert has that exposure's digest."""
        return self.is_inside_an_exposure or self._digest_as_of >= self.value

    @property
    def is_in_the_future(self) -> bool:
        """With a timeline, such a start would claim to have read all before it."""
        return not self.is_inside_an_exposure and 0 <= self._digest_as_of < self.complete_through

    @property
    def _digest_as_of(self) -> int:
        as_of = (self.digest or "").partition("-")[0]
        return int(as_of) if as_of.isdecimal() else -1

    @property
    def complete_through(self) -> int:
        return (self.value >> EXPOSURE_SHIFT if self.is_inside_an_exposure else self.value) - 1

    def is_past(self, mark: int) -> bool:
        """Whether word that this exposure is complete would take the position back."""
        return mark < self.complete_through + self.is_inside_an_exposure

    def past_alert(self, alert_id: int) -> Self:
        return type(self)("after", alert_id, self.digest, self.timeline)

    def past_mark(self, complete_through: int, digest: str) -> Self:
        if self.is_past(complete_through):
            return self._replace(digest=self.digest or digest)
        return type(self)("from", complete_through + 1, digest, self.timeline)


class Stretch(NamedTuple):
    """From a position on, the exposures with times past `until_mjd` have been left out."""

    start: Position
    until_mjd: float

    @classmethod
    def at(cls, position: Position, until_mjd: float) -> Self:
        return cls(Position(position.name, position.value), until_mjd)


def _checksum(line: str) -> str:
    return f"{zlib.crc32(line.encode()):08x}"


class PositionFile:
    """One line of a fixed length, such as ``0/1 after=123 digest=...``, overwritten in place.

    Such a write is whole or absent after a crash, and cheap enough to follow every alert. The line
    also keeps the stream's first ``fromMjd``, which goes on leaving earlier times out, and the
    stretches in which later times were left out. It ends with a checksum, since a wrong digit
    would skip alerts. Earlier releases wrote none.
    """

    def __init__(self, path: AnyPath, part: str, from_mjd: object = None) -> None:
        self._path = os.path.abspath(path)
        self._part = part
        self._fd: int | None = None
        text = os.read(self._open(), _LINE_BYTES + 1).decode(errors="replace")
        line = _LINE.fullmatch(text)
        if text and not (line and line[1] == part):
            self.close()
            raise SkytileError(f"{path} holds {text.strip()!r}, not a position in part {part}")
        if line and "crc" in text and line["crc"] != _checksum(text.partition(" crc=")[0]):
            self.close()
            raise SkytileError(f"{path} is damaged: {text.strip()!r} fails its checksum")
        self.found = Position(line[2], int(line[3]), line[4], line["timeline"]) if line else None
        self.from_mjd = line[5] if line else from_mjd
        self.stretches = tuple(
            Stretch(Position(name, int(value)), float(mjd))
            for name, value, mjd in re.findall(_STRETCH, text)
        )
        if 0 < len(text) < _LINE_BYTES:
            # A shorter line is an earlier release's. Growing it with a new position could tear.
            os.write(self._open(), b" " * (_LINE_BYTES - len(text)))
            self.sync()
        if not text and os.name == "posix":
            # A live reader whose new file vanished in a power cut would skip to the present.
            folder = os.open(os.path.dirname(self._path), os.O_RDONLY)
            os.fsync(folder)
            os.close(folder)

    def write(self, position: Position, stretches: Iterable[Stretch] = ()) -> None:
        """Opens the file again if it was closed."""
        line = f"{self._part} {position.name}={position.value}"
        if position.digest:
            line += f" digest={position.digest}"
        if self.from_mjd is not None:
            line += f" fromMjd={self.from_mjd}"
        for start, until_mjd in stretches:
            line += f" late={start.name}:{start.value}:{until_mjd}"
        if position.timeline:
            line += f" timeline={position.timeline}"
        line += f" crc={_checksum(line)}"
        fd = self._open()
        os.lseek(fd, 0, os.SEEK_SET)
        os.write(fd, f"{line:{_LINE_BYTES - 1}}\n".encode())

    def sync(self) -> None:
        os.fsync(self._open())

    def close(self) -> None:
        if self._fd is not None:
            self.sync()
            os.close(self._fd)
            self._fd = None

    def _open(self) -> int:
        if self._fd is None:
            flags = os.O_RDWR | os.O_CREAT | getattr(os, "O_BINARY", 0)
            self._fd = os.open(self._path, flags, 0o666)
        return self._fd
