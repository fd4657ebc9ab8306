"""An argument is used with all that it says, or refused."""

import datetime

import numpy
import pandas
import pytest
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.table import Column, Table
from astropy.time import Time, TimeDelta
from astropy.utils import iers
from astropy.utils.masked import Masked

import skytile
from skytile.selection import files_of, query_of

iers.conf.auto_download = False
NOWHERE = skytile.Client("http://127.0.0.1:1", patience=0)
TAI = 58000.25 + 37 / 86400


@pytest.mark.parametrize("keyword", ["from_mjd", "until_mjd"])
def test_a_time_in_any_scale_and_format_is_sent_in_tai(keyword):
    utc = Time(58000.25, format="mjd")
    for time in (utc, utc.tt, Time(utc.isot), Time(utc, format="unix"), numpy.float64(TAI)):
        query = query_of({keyword: time})
        assert query.get("fromMjd", query.get("untilMjd")) == pytest.approx(TAI, abs=1e-9)


@pytest.mark.parametrize(
    "keywords",
    [
        {"from_mjd": Time([58000.0], format="mjd")},
        {"from_mjd": Time(58000.0, format="mjd", scale="tdb")},
        {"from_mjd": TimeDelta(58000.0, format="jd", scale="tai")},
        {"from_mjd": datetime.date(2027, 1, 1)},
        {"from_mjd": numpy.datetime64("2027", "ns")},
        {"from_mjd": numpy.ma.masked},
        {"until_mjd": 58000 * units.s},
        {"radius": 2 * units.m},
        {"radius": [1, 2] * units.arcsec},
        {"after": 2.0**60},
        {"from_exposure": True},
        {"where": ["snr > 5", "band = 'r'"]},
        {"history": "false"},
        {"history": None},
        {"matches": "no"},
        {"follow": "false"},
        {"follow": None},
        {"autocommit": "False"},
        {"part": (0, 2, 4)},
        {"part": "04"},
        {"part": {1, 2}},
        {"from_mjd": numpy.timedelta64(5, "ns")},
        {"outage": 5 * units.m},
        {"outage": float("nan")},
        {"connections": 1.5},
        {"watchlist": [{10.5, 2.5}]},
        {"watchlist": {"ra": {1, 2}, "dec": {5, 3}}},
        {"watchlist": {"ra": pandas.Series([1, 2]), "dec": pandas.Series([3, 4], [1, 0])}},
        {"watchlist": pandas.Series({"ra": 1.0, "dec": 2.0})},
        {"region": [(1, 2)]},
        {"watchlist": Column([[0.1, 0.2]], unit="rad")},
        {"watchlist": [pandas.Series([1.0, 2.0], name=name) for name in ("ra", "dec")]},
    ],
    ids=repr,
)
def test_an_argument_that_would_be_misread_is_refused(keywords):
    for call in (NOWHERE.alerts, NOWHERE.batches):
        with pytest.raises((TypeError, ValueError)):
            call(**keywords)


def test_look_ups_refuse_such_arguments_too():
    for call in (
        lambda: NOWHERE.light_curve(1, limits="no"),
        lambda: NOWHERE.light_curves([1], unmatched="no"),
        lambda: NOWHERE.light_curves(bytearray(b"12")),
        lambda: NOWHERE.light_curves(pandas.DataFrame([11, 12])),
        lambda: NOWHERE.cone([1, 2], 3, 4),
        lambda: skytile.read_in_parts(NOWHERE, list, 2, follow="false"),
    ):
        with pytest.raises((TypeError, ValueError)):
            call()


def test_angles_are_converted(cluster):
    cluster.save([(123.0, -41.0, 900, 10)])
    cluster.await_published()
    client = skytile.Client.local(cluster.folder)
    place = (8.2 * units.hourangle, numpy.radians(-41.01) * units.rad)
    assert len(list(client.cone(*place, 1 * units.arcmin))) == 1
    assert not list(client.cone(*place, 1))
    assert len(client.light_curves(watchlist=[(123.0, -41.01)], radius=1 * units.arcmin)) == 1


def test_spans_of_time_are_converted():
    client = skytile.Client("http://a", silence=1 * units.min, patience=datetime.timedelta(hours=1))
    assert client.__getstate__().items() >= {("silence", 60.0), ("patience", 3600.0)}


def test_a_cells_unit_or_mask_is_heeded_or_refused(cluster):
    cluster.save([(125.0, -43.0, 900, 10)])
    cluster.await_published()
    client = skytile.Client.local(cluster.folder)
    near = SkyCoord([125.0], [-43.0001], unit="deg")
    assert len(client.light_curves(watchlist=zip(near.ra, near.dec, strict=True), radius=1)) == 1
    fields = ("ra", "dec", "radius")
    cone, mask = (125.0, -43.001, 0.1), (False, False, True)
    records = Masked(
        numpy.array([cone], [(name, float) for name in fields]),
        numpy.array([mask], [(name, bool) for name in fields]),
    )
    for masked in (records, Masked(numpy.array([cone]), [mask])):
        assert len(client.light_curves(watchlist=masked, radius=5)) == 1
    for unclear in (
        [(1 * units.rad, 1 * units.rad, 1)],
        [(125.0, -43.0, 2 * units.arcmin)],
        [(125.0, -43.0, near[0].separation(near[0].directional_offset_by(0, 1 * units.deg)))],
        [(125.0, -43.0, 1, "a", "b")],
        Table({"coord": near.galactic}),
        Table({"coord": near.fk4}),
    ):
        with pytest.raises(skytile.Refused):
            client.light_curves(watchlist=unclear, radius=1)


@pytest.mark.parametrize("kind", [dict, pandas.DataFrame, Table])
def test_a_very_wide_table_is_sent_without_the_columns_that_are_not_read(kind):
    unread = {f"ratio_of_two_fluxes_{n}": [1.0] for n in range(8000)}
    sent = files_of({"watchlist": kind(unread | {"RA_deg": [1.5], "decl": [2.5]})})["watchlist"]
    assert b"RA_deg" in sent
    assert b"decl" in sent
    assert len(sent.partition(b"# ratio_of_two_fluxes_0\n")[0]) < 1000


def test_a_light_curve_is_in_order_of_time_however_it_was_saved(cluster):
    ids = [
        cluster.save([(124.0, -42.0, 900, 10)], days=days, jump="true")[0] for days in (1, 2, -1)
    ]
    cluster.save([], days=2)
    cluster.await_published()
    client = skytile.Client.local(cluster.folder)
    curve = client.light_curve(client.alert(ids[0])["objectId"])
    assert curve["detectionId"].tolist() == [ids[0], ids[2], ids[1]]
