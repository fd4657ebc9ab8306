"""Catalogues on the server, against Astropy, wherever a `where` can stand."""

import json
import subprocess
from contextlib import closing

import confluent_kafka
import numpy
import pandas
import pytest
import requests
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.table import MaskedColumn, Table

import skytile
from cluster import ROOT, Cluster, consumed, mirror_of, text

# The poles, RA 0 from both sides, and a corner of three faces of HEALPix.
AWKWARD = [(0, 90), (123, -90), (0, 12), (359.9999, -33), (45, 41.8103149), (200, 5)]
BIG_ID = 2**60
EXPOSURES = 18


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Of its own, since other tests count the objects at the poles. No node has all shards."""
    own = Cluster(tmp_path_factory.mktemp("catalogs"), nodes=2, settings=["replicas=1"])
    yield own
    own.run("down")


@pytest.fixture(scope="module")
def mirror(cluster, tmp_path_factory):
    with mirror_of(cluster, tmp_path_factory.mktemp("mirror")) as url:
        yield url


def catalog(cluster, *words):
    command = [ROOT / "skytile", "catalog", *words, "--dir", cluster.folder]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def scattered(chance, size):
    """About the awkward places, at every scale from an arcsecond to some degrees."""
    centres = SkyCoord(
        *numpy.array(AWKWARD)[chance.integers(len(AWKWARD), size=size)].T, unit="deg"
    )
    apart = 10 ** chance.uniform(0, 4, size) * units.arcsec
    return centres.directional_offset_by(chance.uniform(0, 360, size) * units.deg, apart)


@pytest.fixture(scope="module")
def hosts(cluster, tmp_path_factory):
    """Every tenth row repeats an earlier one's place, and a few radii span many tiles."""
    chance = numpy.random.default_rng(5)
    places = scattered(chance, 3000)
    ra, dec = places.ra.deg, places.dec.deg
    ra[1500::10], dec[1500::10] = ra[:150], dec[:150]
    radius = numpy.minimum(chance.pareto(0.9, 3000) / 60, 100)
    table = Table(
        {
            "RAJ2000": ra * units.deg,
            "DEJ2000": dec * units.deg,
            "radius": radius * units.arcmin,
            "z": MaskedColumn(chance.uniform(0, 0.1, 3000), mask=chance.random(3000) < 0.1),
            "id": BIG_ID + numpy.arange(3000),
            "label": [f"NGC {row}" for row in range(3000)],
        }
    )
    file = tmp_path_factory.mktemp("hosts") / "hosts.fits"
    table.write(file)
    added = catalog(cluster, "add", "Hosts", file)
    assert added.stdout.startswith("Hosts: 3000 rows of ra, dec, radius, z, id,"), added.stderr
    assert added.stderr.count("Left out label") == 1
    return table


@pytest.fixture(scope="module")
def seen(cluster, hosts):
    """So many exposures that their owners screen a replay."""
    chance, first, ids, places = numpy.random.default_rng(6), cluster.last + 1, [], []
    for _ in range(EXPOSURES):
        at = scattered(chance, 40)
        rows = [*zip(at.ra.deg, at.dec.deg, strict=True), *AWKWARD]
        ids += cluster.save([(*place, 500, 10) for place in rows])
        places += rows
    bounds = {"from_exposure": first, "until_exposure": cluster.last}
    return bounds, pandas.DataFrame(places, index=ids, columns=["ra", "dec"])


def nearest(places, hosts, arcsec=None):
    """By Astropy, the first of the nearest rows that are near enough, for the places with one."""
    rows = SkyCoord(hosts["RAJ2000"], hosts["DEJ2000"])
    apart = SkyCoord(places["ra"], places["dec"], unit="deg")[:, None].separation(rows).arcsec
    apart[apart > (hosts["radius"].quantity.to_value("arcsec") if arcsec is None else arcsec)] = 1e9
    row = apart.argmin(axis=1)
    found = {"row": row, "arcsec": apart.min(axis=1), "z": hosts["z"].filled(numpy.nan)[row]}
    return pandas.DataFrame(found, index=places.index).query("arcsec < 1e9")


@pytest.mark.parametrize("arcsec", [None, 2, 64, 65, 3000, 700_000])
def test_each_alert_has_the_row_that_astropy_finds(client, hosts, seen, arcsec):
    bounds, places = seen
    call = "near(hosts)" if arcsec is None else f"near(hosts, {arcsec})"
    wanted = nearest(places, hosts, arcsec)
    got = {
        alert["alertId"]: alert["catalogs"]["Hosts"]
        for alert in client.alerts(where=call, matches=True, **bounds)
    }
    assert sorted(got) == list(wanted.index)
    rows = pandas.DataFrame(got[alert_id] for alert_id in wanted.index)
    assert len(rows) > 50
    assert list(rows["row"]) == list(wanted["row"]) == list(rows["id"] - BIG_ID)
    assert rows["separationArcsec"].to_numpy() == pytest.approx(wanted["arcsec"], abs=1e-6)
    assert numpy.array_equal(rows["z"], wanted["z"], equal_nan=True)

    def passing(where):
        return sorted(alert["alertId"] for alert in client.alerts(where=where, **bounds))

    assert passing(f"NOT {call}") == list(places.index.difference(wanted.index))
    assert passing(f"hosts.z < 0.03 AND {call} AND hosts.separationArcsec > 0.5") == list(
        wanted.query("z < 0.03 and arcsec > 0.5").index
    )


def test_every_format_has_the_same_rows_beside_unchanged_alerts(cluster, client, hosts, seen):
    bounds, _ = seen
    where = "near(hosts, 20) OR TRUE"
    avro = list(client.alerts(where=where, matches=True, **bounds))
    rows = [alert.pop("catalogs")["Hosts"] for alert in avro]
    assert None in rows
    assert {len(alert.pop("matches")) for alert in avro} == {0}
    assert text(avro) == text(client.alerts(**bounds))
    with client.batches(where=where, matches=True, **bounds) as batches:
        assert [it["Hosts"] for batch in batches for it in batch["catalogs"].to_pylist()] == rows

    query = {"from": bounds["from_exposure"], "until": bounds["until_exposure"], "where": where}
    lines = requests.get(
        f"{cluster.urls[1]}/v1/alerts",
        params=query | {"matches": "true"},
        headers={"Accept": "application/x-ndjson"},
    ).text
    assert [json.loads(line)["catalogs"]["Hosts"] for line in lines.splitlines()] == [
        row and row | {"id": str(row["id"])} for row in rows
    ]
    options = [f"--{name}={value}" for name, value in query.items()]
    listen = [ROOT / "skytile", "listen", "--dir", cluster.folder, "--json", "--matches", *options]
    assert subprocess.check_output(listen, text=True) == lines


def test_objects_are_matched_by_their_anchors_on_a_mirror_too(client, mirror, hosts, seen):
    everything = client.objects("cone(0, 90, 20000) OR cone(0, 12, 20000)").set_index("objectId")
    wanted = nearest(everything, hosts).query("z > 0.05")
    where = "near(hosts) AND hosts.z > 0.05 AND (cone(0, 90, 20000) OR cone(0, 12, 20000))"
    assert len(wanted) > 10
    for source in (client, skytile.Client(mirror)):
        assert list(source.objects(where)["objectId"]) == list(wanted.index)
        inside_first = source.objects(order_by="near(hosts) DESC", limit=len(wanted))
        assert set(inside_first["objectId"]) <= set(
            nearest(source.objects().set_index("objectId"), hosts).index
        )
        (listed,) = (it for it in source.catalogs() if it["name"] == "Hosts")
        assert (listed["rows"], listed["columns"][-1]) == (3000, {"name": "id", "type": "long"})


def test_a_topic_pins_its_catalog(cluster, hosts, seen, tmp_path):
    bounds, places = seen
    hosts.write(tmp_path / "hosts.ecsv")
    hosts[:10].write(tmp_path / "fewer.ecsv")
    assert catalog(cluster, "add", "pinned", tmp_path / "hosts.ecsv").returncode == 0
    token = subprocess.check_output(
        [ROOT / "skytile", "group", "add", "hosted", "--dir", cluster.folder], text=True
    )
    client = skytile.Client(cluster.urls, token=token.strip())
    where = f"near(pinned, 5) AND exposureId <= {bounds['until_exposure']}"
    made = client.make_topic(
        "hosted", partitions=1, format="json", where=where, from_exposure=bounds["from_exposure"]
    )
    assert made["catalogs"] == {"pinned": client.catalogs()[-1]["hash"]}

    wanted = nearest(places, hosts, 5)
    stock = {"bootstrap.servers": cluster.described["kafka"], "auto.offset.reset": "earliest"}
    with closing(confluent_kafka.Consumer(stock | {"group.id": "hosted"})) as consumer:
        consumer.subscribe(["hosted"])
        got = [json.loads(it)["alertId"] for it in consumed(consumer, len(wanted))]
    assert sorted(map(int, got)) == list(wanted.index)

    assert "never changes" in catalog(cluster, "add", "PINNED", tmp_path / "fewer.ecsv").stderr
    assert "topics hosted; delete those first" in catalog(cluster, "remove", "pinned").stderr
    client.delete_topic("hosted")
    assert catalog(cluster, "remove", "pinned").stdout == "The catalog pinned is removed.\n"
    with pytest.raises(skytile.SkytileError, match="The catalogs are Hosts"):
        next(iter(client.alerts(where="near(pinned, 5)", **bounds)))
