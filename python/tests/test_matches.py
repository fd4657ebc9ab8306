"""What a watchlist matched, lists that exclude, and what a telescope can see."""

import io
import json
import subprocess

import fastavro
import numpy
import pandas
import pytest
import requests
from astropy import units
from astropy.coordinates import AltAz, EarthLocation, SkyCoord, get_sun
from astropy.time import Time
from astropy.utils import iers

import skytile
from cluster import ROOT, field, text
from test_far_links import far_proxy

NAMES = ["007", "NA", "#1", 'say "β", Pic', None]


@pytest.fixture(scope="module")
def watched(cluster):
    """Some cones about each star, and the matches that each alert should have."""
    stars = field(51, 1500)
    first = cluster.last + 1
    for _ in range(2):
        cluster.save(stars)
    cones, rows_of = [], {}
    for number, (ra, dec, *_) in enumerate(stars):
        for step in range(number % 4):
            rows_of.setdefault(ra, []).append((len(cones), NAMES[len(cones) % 5], step))
            cones.append((ra, dec + step / 3600, 2.5, NAMES[len(cones) % 5]))
        cones.append((ra, dec + 3 / 3600, 2.5, "a near miss"))
    alerts = [a for a in cluster.streamed(first) if a["detection"]["ra"] in rows_of]
    selection = {"from_exposure": first, "until_exposure": cluster.last, "watchlist": cones}
    return selection | {"matches": True}, alerts, [rows_of[a["detection"]["ra"]] for a in alerts]


def rounded(records):
    return [
        [(m["row"], m["name"], round(m["separationArcsec"], 6)) for m in record["matches"]]
        for record in records
    ]


def csv_of(cones):
    table = pandas.DataFrame(cones, columns=["ra", "dec", "radius", "Name"])
    return table.to_csv(index=False)


@pytest.mark.parametrize("history", [True, "lazy", False])
def test_each_alert_has_its_matches_and_is_otherwise_unchanged(client, watched, history):
    selection, alerts, matches = watched
    got = list(client.alerts(history=history, **selection))
    assert rounded(got) == matches
    assert text({key: a[key] for key in alerts[0]} for a in got) == text(
        a if history else a | {"history": []} for a in alerts
    )


@pytest.mark.parametrize("codec", ["null", "deflate"])
def test_stock_avro_has_a_record_around_the_alert(cluster, watched, codec):
    selection, alerts, matches = watched
    query = {"from": selection["from_exposure"], "until": selection["until_exposure"]}
    answer = requests.post(
        f"{cluster.urls[1]}/v1/alerts",
        params=query | {"matches": "true", "codec": codec},
        files={"watchlist": csv_of(selection["watchlist"])},
    )
    records = list(fastavro.reader(io.BytesIO(answer.content)))
    assert text(record["alert"] for record in records) == text(alerts)
    assert rounded(records) == matches


def test_a_mirror_gives_the_same_in_json_and_arrow_and_to_listen(mirror, watched, tmp_path):
    selection, _, matches = watched
    batches = skytile.Client(mirror).batches(**selection)
    assert rounded(row for batch in batches for row in batch.to_pylist()) == matches
    (tmp_path / "stars.csv").write_text(csv_of(selection["watchlist"]), encoding="utf-8")
    first, last = selection["from_exposure"], selection["until_exposure"]
    lines = requests.post(
        f"{mirror}/v1/alerts?from={first}&until={last}&matches=true",
        files={"watchlist": (tmp_path / "stars.csv").read_bytes()},
        headers={"Accept": "application/x-ndjson"},
    ).content
    assert rounded(map(json.loads, lines.splitlines())) == matches
    listen = [ROOT / "skytile", "listen", f"--url={mirror}", f"--from={first}", f"--until={last}"]
    listen += [f"--watchlist={tmp_path / 'stars.csv'}", "--matches"]
    assert subprocess.check_output([*listen, "--json", "--connections=3"]) == lines
    assert b', Pic (0.00"), row 4 (1.00")\n' in subprocess.check_output(listen)


def test_matches_outlast_cuts_on_stripes(cluster, watched):
    selection, _, matches = watched
    few = selection["watchlist"][:480]
    wanted = [each for each in matches if each[0][0] < len(few)]
    # Deep overlaps make the blocks many, and the watchlist stays small enough for stripes.
    cones = [*few, *[(0, -90, 648_000, "all")] * 60]
    cuts = iter([None, None, 150_000, None, None, 300_000])
    with far_proxy(
        cluster, cut_at=lambda target: next(cuts, None) if "stripe" in target else None
    ) as (url, seen):
        got = list(skytile.Client(url).alerts(connections=3, **selection | {"watchlist": cones}))
    assert sum("stripe=0" in each for each in seen) > 1
    assert [a["alertId"] for a in got] == [
        a["alertId"]
        for a in cluster.streamed(selection["from_exposure"], until=selection["until_exposure"])
    ]
    assert [each[:-60] for each in rounded(got) if len(each) > 60] == wanted


def test_a_list_excludes_and_matches_need_a_watchlist(cluster, client):
    ids = cluster.save([(12, 34, 50, 5), (12, 34.01, 50, 5), (13, 34, 50, 5)])
    bounds = {"from_exposure": cluster.last, "until_exposure": cluster.last}
    rest = client.alerts(exclude=[(12, 34)], radius=2, **bounds)
    assert sorted(a["alertId"] for a in rest) == ids[1:]
    both = client.alerts(exclude=[(12, 34, 2)], watchlist=[(12, 34, 60)], matches=True, **bounds)
    assert [(a["alertId"], len(a["matches"])) for a in both] == [(ids[1], 1)]
    with pytest.raises(skytile.Refused, match="no watchlist"):
        client.alerts(exclude=[(12, 34, 2)], matches=True)


def test_brightening_leaves_out_what_faded(cluster, client):
    ids = cluster.save([(14, 34, 1e5, 5), (15, 34, -1e5, 5), (16, 34, 1e3, 5)])
    bounds = {"from_exposure": cluster.last, "until_exposure": cluster.last}
    assert sorted(a["alertId"] for a in client.alerts(where="mag < 20", **bounds)) == ids[:2]
    assert [a["alertId"] for a in client.alerts(where="brighteningMag < 20", **bounds)] == ids[:1]


def test_hours_visible_are_astropys(cluster, client):
    stars = field(53, 200)
    ids = cluster.save(stars)
    times = Time(cluster.mjd + (numpy.arange(288) + 0.5) / 288, format="mjd", scale="tai")
    frame = AltAz(obstime=times, location=EarthLocation.from_geodetic(149.06, -31.27))
    places = SkyCoord([star[:2] for star in stars], unit=units.deg)[:, None]
    with iers.conf.set_temp("auto_download", False), iers.conf.set_temp("auto_max_age", None):
        is_dark = get_sun(times).transform_to(frame).alt.deg < -12
        is_up = places.transform_to(frame).alt.deg > 30
    hours = dict(zip(ids, 24 * (is_up & is_dark).mean(axis=1), strict=True))
    bounds = {"from_exposure": cluster.last, "until_exposure": cluster.last}
    for least in (1, 5):
        where = f"hoursVisible(149.06, -31.27, 30) > {least}"
        passed = {a["alertId"] for a in client.alerts(where=where, **bounds)}
        assert set() < {i for i in ids if hours[i] > least + 0.2} <= passed
        assert passed <= {i for i in ids if hours[i] > least - 0.2} < set(ids)


def test_altitude_is_astropys(cluster, client):
    stars = field(52, 2000)
    ids = cluster.save(stars)
    site = EarthLocation.from_geodetic(-70.7494, -30.2444, 2663)
    frame = AltAz(obstime=Time(cluster.mjd, format="mjd", scale="tai"), location=site)
    places = SkyCoord([star[:2] for star in stars], unit=units.deg)
    with iers.conf.set_temp("auto_download", False), iers.conf.set_temp("auto_max_age", None):
        altitudes = dict(zip(ids, places.transform_to(frame).alt.deg, strict=True))
    bounds = {"from_exposure": cluster.last, "until_exposure": cluster.last}
    for least in (0, 30, 60):
        where = f"altitude(-70.7494, -30.2444) > {least}"
        passed = {a["alertId"] for a in client.alerts(where=where, **bounds)}
        assert {i for i in ids if altitudes[i] > least + 1 / 60} <= passed
        assert passed <= {i for i in ids if altitudes[i] > least - 1 / 60}
