"""An argument is used with all that it says, or refused."""

import datetime

import numpy
import pandas
import pytest
from astropy import units
from astropy.table import Column, Table
from astropy.time import Time, TimeDelta
from astropy.utils import iers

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


@pytest.mark.parametrize("kind", [dict, pandas.DataFrame, Table])
def test_a_very_wide_table_is_sent_without_the_columns_that_are_not_read(kind):
    unread = {f"ratio_of_two_fluxes_{n}": [1.0] for n in range(8000)}
    sent = files_of({"watchlist": kind(unread | {"RA_deg": [1.5], "decl": [2.5]})})["watchlist"]
    assert b"RA_deg" in sent
    assert b"decl" in sent
    assert len(sent) < 1000


def test_a_light_curve_is_in_order_of_time_however_it_was_saved(cluster):
    ids = [
        cluster.save([(124.0, -42.0, 900, 10)], days=days, jump="true")[0] for days in (1, 2, -1)
    ]
    cluster.save([], days=2)
    cluster.await_published()
    client = skytile.Client.local(cluster.folder)
    curve = client.light_curve(client.alert(ids[0])["objectId"])
    assert curve["detectionId"].tolist() == [ids[0], ids[2], ids[1]]
