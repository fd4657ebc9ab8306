"""Reads alerts, light curves and cones from a skytile cluster."""

from .client import Client
from .errors import NotFound, OtherHistory, Refused, SkytileError, Unavailable
from .parts import read_in_parts
from .plot import plot_light_curve
from .records import Alert, Detection, Match, SkyObject
from .selection import Selection
from .sending import ChipSender
from .stream import BatchStream, Stream

__all__ = [
    "Alert",
    "BatchStream",
    "ChipSender",
    "Client",
    "Detection",
    "Match",
    "NotFound",
    "OtherHistory",
    "Refused",
    "Selection",
    "SkyObject",
    "SkytileError",
    "Stream",
    "Unavailable",
    "plot_light_curve",
    "read_in_parts",
]
