"""Coverage goes in, and upper limits come out, through stock libraries and our client."""

import io

import pandas
import pytest
import requests
from astropy.io import votable
from matplotlib.figure import Figure
from pandas.testing import assert_frame_equal

import skytile
from cluster import text

STAR = (222.2, 33.3, 900, 10)


def chips(*rows):
    """Of chips that are a degree wide, from an ra to the east."""
    return "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n" + "".join(
        f"{chip},{depth},{ra},33,{ra + 1},33,{ra + 1},34,{ra},34\n"
        for chip, (depth, ra) in enumerate(rows)
    )


@pytest.fixture(scope="module")
def visits(cluster):
    """The first exposure's id, and each one's time."""
    first, times = cluster.last + 1, []
    for rows, band, coverage, query in [
        ([], "g", chips((700, 222)), {}),
        ([], "i", chips((500, 222), (400.5, 221.5)), {}),  # the deeper chip counts
        ([], "r", chips((100, 221), (100, 222.5)), {}),  # in the gap
        ([(222.3, 99, 1, 1)], "r", chips((100, 222)), {"badRows": "skip"}),
        ([STAR], "r", chips((600, 222)), {}),
        ([], "r", None, {}),
        ([], "z", chips((800, 222)), {}),
        ([STAR], "g", None, {}),
        ([], "y", chips((950, 222)), {}),
    ]:
        cluster.save(rows, band, coverage=coverage, **query)
        times.append(cluster.mjd)
    return first, times


def test_an_alert_has_the_last_limit_on_every_node_and_mirror(cluster, client, mirror, visits):
    first, times = visits
    alerts = cluster.streamed(first)
    assert [
        [alert["lastLimit" + part] for part in ("Mjd", "Band", "Flux")] for alert in alerts
    ] == [
        [times[1], "i", 400.5],
        [times[6], "z", 800],
    ]
    for url in [*cluster.urls, mirror]:
        found = [skytile.Client(url).alert(alert["alertId"]) for alert in alerts]
        assert text(found) == text(alerts)
    where = "lastLimitBand = 'i' AND mjd - lastLimitMjd < 1 AND flux > 2 * lastLimitFlux"
    assert text(cluster.streamed(first, where=where)) == text(alerts[:1])


def test_a_light_curve_has_every_limit_in_each_format(cluster, client, mirror, visits):
    first, times = visits
    alerts = cluster.streamed(first)
    star = alerts[0]["objectId"]
    limits = [
        {"exposureId": first + visit, "mjd": times[visit], "band": band, "limitFlux": depth}
        for visit, band, depth in [(0, "g", 700), (1, "i", 400.5), (6, "z", 800), (8, "y", 950)]
    ]
    next(iter(skytile.Client(mirror).alerts(from_exposure=first + 8, until_exposure=first + 8)), 0)
    for url in [*cluster.urls, mirror]:
        assert requests.get(f"{url}/v1/objects/{star}").json()["limits"] == limits
    route = f"{cluster.urls[0]}/v1/objects/{star}"
    assert "limits" not in requests.get(route, params={"limits": "false"}).json()
    assert requests.get(route, params={"limits": "some"}).status_code == 400

    ids = [alert["alertId"] for alert in alerts]
    assert client.light_curve(star)["detectionId"].tolist() == ids
    curve = client.light_curve(star, limits=True)
    assert (curve["exposureId"] - first).tolist() == [0, 1, 4, 6, 7, 8]
    assert curve["detectionId"].dropna().tolist() == ids
    assert curve.dropna(subset="limitFlux")[list(limits[0])].to_dict("records") == limits
    assert curve["limitMag"][0] == pytest.approx(24.2873, abs=1e-4)

    answer = requests.get(route, params={"format": "votable", "limits": "true"})
    table = votable.parse_single_table(io.BytesIO(answer.content), verify="exception").to_table()
    assert table["limitFlux"].tolist() == [700, 400.5, None, 800, None, 950]
    assert table["detectionId"].tolist() == [None, None, ids[0], None, ids[1], None]

    axes = skytile.plot_light_curve(curve, Figure().subplots())
    assert [len(series.lines[0].get_xdata()) for series in axes.containers] == [1, 1]
    drawn = {line.get_label(): list(line.get_ydata()) for line in axes.lines}
    assert [drawn[f"{each['band']} limit"] for each in limits] == [[700], [400.5], [800], [950]]


def test_many_light_curves_have_their_limits_and_name_what_matched_nothing(
    cluster, client, mirror, visits
):
    star = cluster.streamed(visits[0])[0]["objectId"]
    alone = client.light_curve(star, limits=True)
    for url in (cluster.urls[1], mirror):
        many = skytile.Client(url).light_curves([star, 5], limits=True)
        assert many["objectId"].tolist() == [star] * 6
        assert_frame_equal(many[alone.columns], alone, check_dtype=False)

    cones = [(222.6, 33.6, 2, "never seen"), (*STAR[:2], 2, "seen"), (*STAR[:2], 3, "seen too")]
    with pytest.warns(match="1 of the cones hold no object: row 0 never seen$"):
        assert len(client.light_curves(watchlist=cones)) == 2
    table = client.light_curves(watchlist=cones, limits=True, unmatched=True)
    assert table["objectId"].tolist()[:6] == [star] * 6
    assert table.iloc[6:].dropna(axis=1).to_dict("records") == [{"row": 0, "name": "never seen"}]

    files = {"watchlist": "ra,dec,radius,name\n" + "\n".join(",".join(map(str, c)) for c in cones)}
    route = f"{cluster.urls[0]}/v1/light-curves?limits=true&unmatched=true&format="
    for format, read in (("csv", pandas.read_csv), ("parquet", pandas.read_parquet)):
        answer = requests.post(route + format, files=files)
        assert answer.headers["Skytile-Unmatched"] == "1"
        got = read(io.BytesIO(answer.content))
        assert_frame_equal(got.isna(), table.isna())
        assert got["limitFlux"].dropna().tolist() == [700, 400.5, 800, 950]
    assert requests.post(route + "csv", files={"objects": "objectId\n5"}).status_code == 400


def test_a_place_with_no_object_has_its_visits_on_every_node_and_mirror(cluster, mirror, visits):
    first, times = visits
    cluster.await_published()
    due = [(0, "g", 700), (1, "i", 400.5), (4, "r", 600), (6, "z", 800), (8, "y", 950)]
    rows = [[first + nth, times[nth], band, depth] for nth, band, depth in due]
    for url in [*cluster.urls, mirror]:
        client = skytile.Client(url)
        assert client.coverage(222.3, 33.6, until_mjd=times[8]).to_numpy().tolist() == rows
        within = client.coverage(222.3, 33.6, from_mjd=times[1], until_mjd=times[6])
        assert within.to_numpy().tolist() == rows[1:4]
        never = client.coverage(222.3, 34.6)
        assert never.empty
        assert never.dtypes.equals(within.dtypes)
    target = f"{cluster.urls[0]}/v1/coverage?ra=222.3&dec=33.6&limit=2&untilMjd={times[8]}"
    pages = [requests.get(target).json()]
    while pages[-1]["next"] is not None:
        pages.append(requests.get(target, params={"next": pages[-1]["next"]}).json())
    assert [(len(page["visits"]), page["visits"][0]["exposureId"]) for page in pages] == [
        (2, rows[0][0]),
        (2, first + 4),
        (1, first + 8),
    ]
