"""The client sends what it was given and hands on all that it gets, or else raises."""

import datetime
import io
import itertools
import json
import multiprocessing
import sys

import numpy
import pandas
import pyarrow.parquet
import pytest
import requests
from astropy.io import fits
from astropy.table import Table

import skytile
from cluster import field
from skytile.position import PositionFile
from skytile.stream import Stream
from skytile.tables import _of_columns, table_bytes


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
    chosen = records[records["id"] > 0]
    mixed = [records[0], chosen[1]]
    for watchlist in (records, chosen, list(records), mixed, dict(table.columns)):
        assert sorted(ids(client.alerts(watchlist=watchlist, radius=1, **span))) == saved[:2]


def test_rows_that_have_lost_their_names_are_refused(client):
    rows = pandas.DataFrame({"_RAJ2000": [1.0], "_DEJ2000": [2.0]}).itertuples()
    with pytest.raises(ValueError, match="lost some names"):
        client.alerts(watchlist=list(rows), radius=1)


def test_a_lost_name_matters_only_if_it_may_be_one_that_is_read():
    def sent(**more):
        frame = pandas.DataFrame({"ra": [1.0], "dec": [2.0], **more})
        return table_bytes(list(frame.itertuples()))

    assert b'"Vega"' in sent(name="Vega", **{"class": "CV"})
    assert b"3.5" in sent(radius=3.5, **{"g mag": 19.5})
    for lost in ({"radius [deg]": 0.5, "name": "Vega"}, {"target name": "Vega", "radius": 1}):
        with pytest.raises(ValueError, match="lost some names"):
            sent(**lost)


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


@pytest.mark.filterwarnings("ignore:.*fork")
def test_forked_processes_get_their_own_answers(client, night):
    _, saved, span = night
    client.status()  # leaves an idle connection
    stream, whole = client.batches(**span), client.alerts(**span)
    first = next(whole)["alertId"]

    def work(own):
        assert {client.alert(own)["alertId"] for _ in range(50)} == {own}
        assert sorted([first, *ids(whole)]) == saved
        assert sum(batch.num_rows for batch in stream) == len(saved)

    forking = multiprocessing.get_context("fork")
    children = [forking.Process(target=work, args=(own,), daemon=True) for own in saved]
    for child in children:
        child.start()
    work(saved[0])
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * len(saved)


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


def test_alerts_that_an_exception_took_before_their_commit_come_again(
    client, night, monkeypatch, tmp_path
):
    _, saved, span = night
    steps = Stream._steps

    def failing_after_an_alert(stream, feed):
        for item, position in steps(stream, feed):
            yield item, position
            if item is not None:
                raise skytile.Unavailable("the node has gone")

    monkeypatch.setattr(Stream, "_steps", failing_after_an_alert)
    stream = client.alerts(**span, position_file=tmp_path / "position", autocommit=False)
    with pytest.raises(skytile.Unavailable):
        list(itertools.islice(stream, 1000))
    monkeypatch.undo()
    assert sorted(ids(stream)) == saved


def test_plain_columns_beside_astropys_keep_their_digits():
    coordinates = Table({"ra": [1.0, 2.0], "dec": [3.0, 4.0]})
    names = [2**63 + 1, 299489677444933631]
    sent = _of_columns(dict(coordinates.columns, name=names, seen=[datetime.date.min] * 2))
    assert all(str(name).encode() in sent for name in names)


def test_a_stream_that_an_exception_closed_does_not_look_whole(client, night):
    with pytest.raises(LookupError), client.alerts(**night[2]) as stream:
        raise LookupError
    with pytest.raises(skytile.SkytileError, match="closed before its end"):
        next(stream)


def test_an_interrupt_at_any_call_inside_a_stream_loses_no_alert(client, night):
    _, saved, span = night
    expected = ids(client.alerts(**span))
    assert sorted(expected) == saved
    for survives in itertools.count():
        calls = itertools.count()

        def interrupt(frame, event, _, calls=calls, survives=survives):
            is_ours = frame.f_code.co_filename == skytile.stream.__file__
            if is_ours and event in ("call", "c_return") and next(calls) == survives:
                raise KeyboardInterrupt

        with client.alerts(**span) as stream:
            got = [next(stream)["alertId"]]
            try:
                sys.setprofile(interrupt)
                got.append(next(stream)["alertId"])
                break
            except KeyboardInterrupt:
                pass
            finally:
                sys.setprofile(None)
            assert got + ids(stream) == expected
    assert survives > 3


def test_each_exposures_end_is_synced_however_soon_it_comes(cluster, client, tmp_path, monkeypatch):
    first, file, synced = cluster.last + 1, tmp_path / "position", []
    for _ in range(4):
        cluster.save(field(4714, 2))
    monkeypatch.setattr(PositionFile, "sync", lambda _: synced.append(file.read_text().split()[1]))
    for alert in client.alerts(
        from_exposure=first, until_exposure=cluster.last, position_file=file
    ):
        assert synced[-1] == f"from={alert['exposureId']}"


@pytest.mark.timeout(60)
def test_a_wide_stream_ends_if_its_position_is_past_its_end(cluster, client):
    inside = cluster.save(field(4715, 2))[0]
    cluster.await_published()
    assert ids(client.alerts(after=inside, until_exposure=cluster.last - 1, connections=2)) == []


def test_parts_end_with_what_is_published_though_a_mirrors_status_is_behind(
    cluster, mirror, monkeypatch
):
    behind = skytile.Client(mirror).status()
    saved = cluster.save(field(4716, 20))
    cluster.await_published()
    monkeypatch.setattr(skytile.Client, "status", lambda _: behind)
    how = {"from_exposure": cluster.last, "follow": False}
    parts = skytile.read_in_parts(skytile.Client(mirror), list, 2, **how)
    assert sorted(ids(itertools.chain(*parts))) == saved


def test_a_folder_that_was_copied_is_trusted_by_its_own_authority(tmp_path):
    own = tmp_path / "secrets" / "ca.pem"
    own.parent.mkdir()
    own.touch()
    for named, used in [("/old/secrets/ca.pem", own), ("/etc/ca.pem", "/etc/ca.pem")]:
        described = {"nodes": [{"url": "https://127.0.0.1:1"}], "ca": named}
        (tmp_path / "cluster.json").write_text(json.dumps(described))
        assert skytile.Client.local(tmp_path).__getstate__()["ca"] == str(used)


def test_pandas_keeps_the_ids_of_light_curves_in_parquet(cluster, night):
    rows = night[0]
    ra, dec = rows[0][:2]
    answer = requests.post(
        cluster.urls[0] + "/v1/light-curves?radius=1&unmatched=true&limits=true",
        files={"watchlist": f"ra,dec\n{ra},{dec}\n1,89\n"},
    )
    exact = pyarrow.parquet.read_table(io.BytesIO(answer.content))
    frame = pandas.read_parquet(io.BytesIO(answer.content))
    assert list(frame) == exact.column_names
    for name in ("objectId", "detectionId"):
        assert exact[name].null_count == 1
        assert [int(each) for each in frame[name].dropna()] == exact[name].drop_null().to_pylist()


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
