"""The client sends what it was given and hands on all that it gets, or else raises."""

import multiprocessing
import os

import numpy
import pandas
import pytest
from astropy.io import fits
from astropy.table import Table

import skytile
from cluster import field
from skytile.nodes import Nodes
from skytile.stream import Stream


def ids(stream):
    return [alert["alertId"] for alert in stream]


@pytest.fixture(scope="module")
def night(cluster):
    rows = field(4711, 4)
    saved = cluster.save(rows)
    cluster.await_published()
    return rows, saved, {"from_exposure": cluster.last, "until_exposure": cluster.last}


def test_fits_records_and_dicts_keep_their_names_and_units(client, night, tmp_path):
    rows, saved, span = night
    ra, dec = numpy.radians([row[:2] for row in rows[:2]]).T
    table = Table({"id": [7, 8], "ra": ra, "dec": dec}, units={"ra": "rad", "dec": "rad"})
    table.write(tmp_path / "stars.fits")
    records = fits.getdata(tmp_path / "stars.fits", memmap=False)
    for watchlist in (records, list(records), {"ra": table["ra"], "dec": table["dec"]}):
        assert sorted(ids(client.alerts(watchlist=watchlist, radius=1, **span))) == saved[:2]


def test_rows_that_have_lost_their_names_are_refused(client):
    rows = pandas.DataFrame({"_RAJ2000": [1.0], "_DEJ2000": [2.0]}).itertuples()
    with pytest.raises(ValueError, match="lost some names"):
        client.alerts(watchlist=list(rows), radius=1)


def test_a_row_without_a_position_is_refused(client):
    cones = [(1.0, 2.0), (None, None), (3.0, 4.0)]
    for watchlist in (cones, pandas.DataFrame(cones, columns=["ra", "dec"])):
        with pytest.raises(skytile.Refused, match="row 2"):
            client.alerts(watchlist=watchlist, radius=1)


def test_parts_get_an_exclusion_that_can_be_read_only_once(client, night):
    rows, saved, span = night
    exclude = iter([row[:2] for row in rows[:3]])
    parts = skytile.read_in_parts(client, list, 2, exclude=exclude, radius=1, **span)
    assert [alert["alertId"] for part in parts for alert in part] == saved[3:]


def test_a_forked_process_shares_no_connection():
    nodes = Nodes(["http://127.0.0.1:1"], None, 1)
    parents = nodes._pool
    child = multiprocessing.get_context("fork").Process(
        target=lambda: os._exit(nodes._pool is parents)
    )
    child.start()
    child.join()
    assert child.exitcode == 0


def test_a_stream_goes_on_after_an_exception(client, night, monkeypatch):
    _, saved, span = night
    steps = Stream._steps

    def failing_after_an_alert(stream, feed):
        for item, position in steps(stream, feed):
            yield item, position
            if item is not None:
                raise skytile.Unavailable("the node has gone")

    monkeypatch.setattr(Stream, "_steps", failing_after_an_alert)
    stream = client.alerts(**span)
    first = next(stream)["alertId"]
    with pytest.raises(skytile.Unavailable):
        next(stream)
    monkeypatch.undo()
    assert sorted([first, *ids(stream)]) == saved


def test_a_cloudy_night_leaves_the_position_before_the_next(cluster, client, tmp_path):
    cluster.save(field(4712, 2))
    start = cluster.mjd + 0.5
    later = cluster.save(field(4713, 2), days=2)
    cluster.await_published()
    read = [
        ids(client.alerts(from_mjd=t, until_mjd=t + 1, follow=False, position_file=tmp_path / "p"))
        for t in (start, start + 1)
    ]
    assert [sorted(each) for each in read] == [[], later]
