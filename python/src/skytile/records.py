"""What the cluster sends, as plain dictionaries. docs/reference/alerts.md defines each field."""

from typing import Literal, NotRequired, TypeAlias, TypedDict

Band: TypeAlias = Literal["u", "g", "r", "i", "z", "y"]


class Detection(TypedDict):
    """It may also have the survey's own columns, which `Client.columns` lists."""

    detectionId: int
    mjd: float
    band: Band
    ra: float
    dec: float
    flux: float
    fluxErr: float
    flags: int


class Match(TypedDict):
    """A cone of the watchlist that holds an alert. Rows count from 0."""

    row: int
    name: str | None
    separationArcsec: float


class Alert(TypedDict):
    alertId: int
    objectId: int
    exposureId: int
    detection: Detection
    isPrimary: bool
    nHistory: int
    score: float
    outburst: float
    nNights: int
    firstMjd: float
    daysSincePrevious: float
    separationArcsec: float
    baselineFlux: float
    peakFlux: float
    rise30: float
    rise180: float
    # Alerts of recipe 1 lack these.
    riseRate: NotRequired[float | None]
    matchConfidence: NotRequired[float | None]
    lastLimitMjd: NotRequired[float | None]
    lastLimitBand: NotRequired[Band | None]
    lastLimitFlux: NotRequired[float | None]
    # Alerts of recipes 1 and 2 lack these.
    nWithdrawn: NotRequired[int]
    withdrawnIds: NotRequired[list[int]]
    history: list[Detection]
    # Only with matches=True.
    matches: NotRequired[list[Match]]
    # Only with that and near(): by catalog, the row's number, separation and columns.
    catalogs: NotRequired[dict[str, dict[str, float | None] | None]]


class SkyObject(TypedDict):
    """An object's anchor, and its distance from the centre of a cone."""

    objectId: int
    ra: float
    dec: float
    separationArcsec: float
