"""Times crowded exposures to 300 subscribers, with and without catalogues, and checks the answers.

    python python/bench/catalogs.py tables FOLDER
    ./skytile catalog add galaxies FOLDER/galaxies.parquet --dir DIR
    ./skytile catalog add variables FOLDER/variables.parquet --dir DIR
    python python/bench/catalogs.py time FOLDER DIR [ROUNDS]

Every exposure is of a new field in the galactic plane, so its tiles of the catalogues are not in
the node's memory, and its alerts have no history to hide the matching behind. A plain filter takes
the same share of the alerts as its twin with near() does, by a column of random numbers.
"""

import io
import json
import selectors
import socket
import sys
import time
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import numpy
import pandas
import pyarrow.csv
import requests
from astropy import units
from astropy.coordinates import SkyCoord, angular_separation

import skytile

GALAXIES, VARIABLES, DETECTIONS, SUBSCRIBERS, SAMPLE = 20_000_000, 10_000_000, 400_000, 300, 3000
HALF_FIELD_DEG = 1.55


def make_tables(folder):
    """Galaxies lie everywhere, with radii of up to three degrees. Variables crowd the plane."""
    chance = numpy.random.default_rng(1)
    galaxies = {
        "ra": chance.uniform(0, 360, GALAXIES),
        "dec": numpy.degrees(numpy.arcsin(chance.uniform(-1, 1, GALAXIES))),
        "radius": numpy.minimum(4 * (1 + chance.pareto(2, GALAXIES)), 10_800),
        "z": chance.uniform(0, 0.3, GALAXIES),
        "magB": chance.uniform(12, 21, GALAXIES),
    }
    pandas.DataFrame(galaxies).to_parquet(folder / "galaxies.parquet")
    longitude, latitude = chance.laplace(0, 50, VARIABLES), chance.laplace(0, 3, VARIABLES)
    at = SkyCoord(longitude, latitude.clip(-90, 90), unit="deg", frame="galactic").icrs
    variables = {"ra": at.ra.deg, "dec": at.dec.deg, "kind": chance.integers(20, size=VARIABLES)}
    pandas.DataFrame(variables).to_parquet(folder / "variables.parquet")


def filters():
    """Each as a `where` and in pandas, over the columns that `matched` gives."""
    chance = numpy.random.default_rng(2)
    for number in range(SUBSCRIBERS):
        snr, z = round(chance.uniform(5, 12), 2), round(chance.uniform(0.03, 0.3), 3)
        wide, close = round(chance.uniform(3, 40), 1), round(chance.uniform(0.5, 3), 2)
        yield [
            (f"near(galaxies) AND galaxies.z < {z}", f"ownZ < {z}"),
            (
                f"near(galaxies, {wide}) AND galaxies.z < {z} AND NOT near(variables, {close})",
                f"galaxy <= {wide} and z < {z} and not variable <= {close}",
            ),
            (
                f"near(variables, {close}) AND variables.kind = {number % 20}",
                f"variable <= {close} and kind == {number % 20}",
            ),
            (
                f"NOT near(variables, {close}) AND snr > {20 * snr}",
                f"not variable <= {close} and flux > {2000 * snr}",
            ),
        ][number % 4]


def around(table, centre, degrees):
    strip = table[abs(table["dec"] - centre.dec.deg) < degrees]
    return strip[SkyCoord(strip["ra"], strip["dec"], unit="deg").separation(centre).deg < degrees]


def exposure(chance, variables):
    """Up to half of its detections are of the variables in its field."""
    centre = SkyCoord(chance.uniform(-40, 40), chance.uniform(-3, 3), unit="deg", frame="galactic")
    offsets = chance.uniform(-HALF_FIELD_DEG, HALF_FIELD_DEG, (2, DETECTIONS)) * units.deg
    at = centre.icrs.spherical_offsets_by(*offsets)
    rows = pandas.DataFrame({"ra": at.ra.deg, "dec": at.dec.deg})
    known = around(variables, centre.icrs, HALF_FIELD_DEG)[["ra", "dec"]][: DETECTIONS // 2]
    rows.iloc[: len(known)] = known.to_numpy() + chance.normal(0, 0.3 / 3600, known.shape)
    flux = (500 * (1 + chance.pareto(1.3, DETECTIONS))).astype("float32")
    flags = chance.integers(1 << 20, size=DETECTIONS)
    return centre.icrs, rows.assign(flux=flux, fluxErr=100, flags=flags)


def nearest(sample, table, reach_deg, radii=None):
    """By Astropy, each place's nearest row within the reach, or within its own radius."""
    order = table["dec"].to_numpy().argsort()
    ra, dec = numpy.radians(table[["ra", "dec"]].to_numpy()[order].T)
    rows, arcsec = [], []
    for place in numpy.radians(sample[["ra", "dec"]].to_numpy()):
        strip = slice(*dec.searchsorted(place[1] + numpy.radians([-reach_deg, reach_deg])))
        apart = 3600 * numpy.degrees(angular_separation(*place, ra[strip], dec[strip]))
        if radii is not None:
            apart[apart > radii[order[strip]]] = numpy.inf
        rows.append(order[strip][apart.argmin()])
        arcsec.append(apart.min())
    return table.iloc[rows].set_index(sample.index).assign(arcsec=arcsec)


def matched(sample, centre, galaxies, variables):
    galaxies, variables = around(galaxies, centre, 5.5), around(variables, centre, 2.5)
    galaxy, variable = nearest(sample, galaxies, 0.05), nearest(sample, variables, 0.01)
    own = nearest(sample, galaxies, 3.01, galaxies["radius"].to_numpy())
    return sample.assign(
        ownZ=own["z"].where(own["arcsec"] < numpy.inf),
        galaxy=galaxy["arcsec"],
        z=galaxy["z"],
        variable=variable["arcsec"],
        kind=variable["kind"],
    )


def subscribe(url, exposure_id, where, number):
    address = urlsplit(url)
    own = (f"127.1.{number // 200}.{number % 200 + 1}", 0)
    stream = socket.create_connection((address.hostname, address.port), source_address=own)
    query = urlencode({"from": exposure_id, "until": exposure_id, "where": where})
    stream.sendall(
        f"GET /v1/alerts?{query} HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n".encode()
    )
    head = stream.recv(1 << 16)
    assert head.startswith(b"HTTP/1.1 200"), head
    return stream


def timed(described, exposure_id, rows, wheres):
    """From the acknowledgment until each subscriber holds 99% of its bytes; and the bytes, the
    first alerts' wait and the nodes' processor time."""
    urls = [node["url"] for node in described["nodes"]]
    table = io.BytesIO()
    pyarrow.csv.write_csv(pyarrow.table(rows), table)
    open_streams, arrivals, room = selectors.DefaultSelector(), [], bytearray(1 << 20)
    for number, where in enumerate(wheres):
        arrivals.append([])
        stream = subscribe(urls[number % len(urls)], exposure_id, where, number)
        open_streams.register(stream, selectors.EVENT_READ, arrivals[-1])
    spent = 0
    while spent + 0.15 * len(urls) < (spent := processor_seconds(described)):
        time.sleep(1)  # until the nodes are at rest
    requests.put(
        f"{urls[0]}/v1/exposures/{exposure_id}",
        params={"mjd": 61_000 + exposure_id / 1000, "band": "r"},
        data=table.getvalue(),
        headers={"Authorization": f"Bearer {described['ingestToken']}", "Content-Type": "text/csv"},
    ).raise_for_status()
    start = time.monotonic()
    while open_streams.get_map():
        for key, _ in open_streams.select():
            if count := key.fileobj.recv_into(room):
                key.data.append((time.monotonic() - start, count))
            else:
                open_streams.unregister(key.fileobj).fileobj.close()
    waits, total = [], 0
    for when, counts in (numpy.array(pieces).T for pieces in arrivals):
        waits.append(when[counts.cumsum().searchsorted(0.99 * counts.sum())])
        total += counts.sum()
    first = min(when for pieces in arrivals for when, count in pieces if count > 10_000)
    return numpy.array(waits), total, first, processor_seconds(described) - spent


def passing(client, exposure_id, where):
    bounds = {"from_exposure": exposure_id, "until_exposure": exposure_id}
    with client.batches(where=where, history=False, **bounds) as stream:
        return {it - (exposure_id << 28) for batch in stream for it in batch["alertId"].to_pylist()}


def processor_seconds(described):
    pids = (Path(node["pidFile"]).read_text().strip() for node in described["nodes"])
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(it[11]) + int(it[12]) for it in stats) / 100


def report(kind, described, exposure_id, rows, wheres):
    waits, total, first, spent = timed(described, exposure_id, rows, wheres)
    half, most, last = numpy.quantile(waits, [0.5, 0.9, 1])
    times = f"first {first:.2f} s, half {half:.2f} s, 90% {most:.2f} s, last {last:.2f} s"
    print(f"{kind:5} {times}, {total / 1e6:.0f} MB, {spent:.1f} core-seconds", flush=True)
    return last


def time_rounds(folder, cluster, rounds=7):
    described = json.loads((cluster / "cluster.json").read_text())
    client = skytile.Client.local(cluster)
    galaxies = pandas.read_parquet(folder / "galaxies.parquet")
    variables = pandas.read_parquet(folder / "variables.parquet")
    last = client.status()["lastSaved"]
    chance, (wheres, twins) = numpy.random.default_rng(last), zip(*filters(), strict=True)
    waits = []
    for number in range(rounds):
        centre, rows = exposure(chance, variables)
        near = report("near", described, last + 1, rows, wheres)
        passed = [passing(client, last + 1, where) for where in wheres]
        starts = chance.integers(1 << 19, size=SUBSCRIBERS)
        ends = starts + [(len(it) << 20) // DETECTIONS for it in passed]
        plain = [f"flags BETWEEN {a} AND {b}" for a, b in zip(starts, ends, strict=True)]
        # The same exposure, mirrored to a place that has no objects yet.
        mirrored = rows.assign(dec=-rows["dec"])
        waits.append((near, report("plain", described, last + 2, mirrored, plain)))
        last += 2
        if number in (0, rounds - 1):
            sample = matched(rows.sample(SAMPLE, random_state=number), centre, galaxies, variables)
            wanted = [set(sample.query(twin).index) for twin in twins]
            assert [it.intersection(sample.index) for it in passed] == wanted
            print(f"{sum(map(len, wanted))} hits among {SAMPLE} alerts are as by Astropy")
    near, plain = numpy.median(waits[2:], axis=0)
    print(f"after two rounds: {near:.2f} s against {plain:.2f} s, or {near / plain:.2f} times")


if __name__ == "__main__":
    if sys.argv[1] == "tables":
        make_tables(Path(sys.argv[2]))
    else:
        time_rounds(Path(sys.argv[2]), Path(sys.argv[3]), *map(int, sys.argv[4:]))
