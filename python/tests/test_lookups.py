import math

import pytest
from matplotlib.figure import Figure

import skytile
from cluster import text


def test_an_alert_and_its_light_curve_keep_every_digit(cluster, client):
    ra = 123.45678901234567
    ids = [
        cluster.save([(ra, 7, flux, 2)], band)[0]
        for flux, band in [(1.1, "g"), ("", "r"), (3, "g")]
    ]
    (streamed,) = cluster.streamed(cluster.last)
    alert = client.alert(ids[-1])
    assert text([alert]) == text([streamed])
    beside = ("matches", "catalogs")
    assert list(alert) == [key for key in skytile.Alert.__annotations__ if key not in beside]
    assert list(alert["detection"]) == list(skytile.Detection.__annotations__)

    curve = client.light_curve(str(alert["objectId"]))
    assert curve["detectionId"].tolist() == ids
    assert curve["ra"].tolist() == [ra] * 3
    assert curve["flux"][0] == alert["history"][0]["flux"]
    assert math.isnan(curve["flux"][1])
    assert curve["mag"][2] == pytest.approx(30.2072, abs=1e-4)
    assert curve["magErr"][2] == pytest.approx(0.7238, abs=1e-4)
    assert (
        client.light_curves([alert["objectId"]])[curve.columns].astype(curve.dtypes).equals(curve)
    )
    axes = skytile.plot_light_curve(curve, Figure().subplots())
    assert [(c.get_label(), len(c.lines[0].get_xdata())) for c in axes.containers] == [
        ("g", 2),
        ("r", 1),
    ]
    axes.set_ylim(0, 10)
    axes.figure.draw_without_rendering()
    labels = [label.get_text() for label in axes.child_axes[0].get_yticklabels()]
    assert (labels[0], labels[-1]) == ("", "28.9")


def test_a_cone_at_ra_zero_is_read_across_its_pages(cluster, client):
    cluster.save([(x / 500, y / 500, 50, 5) for x in range(-52, 52) for y in range(-52, 52)])
    founded = [alert["objectId"] for alert in cluster.streamed(cluster.last)]
    assert len(founded) == 10_816
    assert [found["objectId"] for found in client.cone(0, 0, 600)] == founded
    assert [each["exposureId"] for each in client.exposures()] == list(range(1, cluster.last + 1))


@pytest.mark.filterwarnings("error:.*is behind the survey")
def test_a_later_page_is_not_stale_for_lacking_what_a_stream_has_given_since(cluster, monkeypatch):
    cluster.save([(x / 500, 3 + y / 500, 50, 5) for x in range(-52, 52) for y in range(-52, 52)])
    cluster.await_published()
    client = skytile.Client(cluster.urls[0])
    get = client._nodes.get

    def get_and_then_read_an_alert(node, target):
        answer = get(node, target)
        if "next=" not in target:
            cluster.save([(0, 4, 50, 5)])
            with client.alerts(from_exposure=cluster.last) as stream:
                next(stream)
        return answer

    monkeypatch.setattr(client._nodes, "get", get_and_then_read_an_alert)
    assert len(list(client.cone(0, 3, 600))) == 10_816


def test_an_unknown_or_rounded_id_is_refused(client):
    with pytest.raises(skytile.NotFound, match="no object 5"):
        client.light_curve(5)
    with pytest.raises(ValueError, match="whole number"):
        client.alert(float(1 << 60))
