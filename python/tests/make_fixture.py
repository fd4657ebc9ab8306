"""Writes a small survey in every format that this release stores: make_fixture.py FILE.zip

Run it once for each new format, and pin what it prints in a test like FormatEightTest. It needs
PYTHONPATH=python/src and the tools of scripts/test-python.
"""

import hashlib
import itertools
import random
import subprocess
import sys
import tempfile
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import fastavro
import requests
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, TopicPartition

import skytile
from cluster import ROOT, free_ports, restored_from_release_1

REGISTER_PAGE_ROWS = 1024
COLUMNS = "chip,ra,dec,flux,fluxErr,flags"
STARS = [(10 + east / 20, north / 20) for east in range(1, 20) for north in range(-12, 12)]
COVERAGE = """chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4
0,50,9.9,-1,10.5,-1,10.5,1,9.9,1
1,60,10.5,-1,11.1,-1,11.1,1,10.5,1
"""
EDGES = {
    "boolean": ["true", "false"],
    "int": [0, -1, 300, -(2**31), 2**31 - 1],
    "long": [0, 2**53 + 1, -(2**63), 2**63 - 1],
    "float": [0.1, -0.0, 1e-45, 3.4e38, "NaN", "inf"],
    "double": [0.1, -0.0, 5e-324, 1.7e308, "NaN", "-inf"],
}
KEPT = [f"{kind}Kept:{kind}:history" for kind in EDGES]
PLAIN = [f"{kind}Plain:{kind}" for kind in EDGES]


def order(cluster, *words):
    """Gives what the command printed."""
    command = [ROOT / "skytile", *map(str, words), "--dir", cluster.folder]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def widened(cluster, exposure, header, rows):
    """Adds the survey's own columns, with nulls. Those that are not declared yet are ignored."""
    own = [column.split(":") for column in KEPT + PLAIN]
    chance = random.Random(f"own {exposure}")
    return (
        ",".join([header, *(name for name, *_ in own)]),
        [(*row, *(chance.choice(["", *EDGES[kind]]) for _, kind, *_ in own)) for row in rows],
    )


def save(cluster, rows, band="r", days=0.001, header="ra,dec,flux,fluxErr", **rest):
    header, rows = widened(cluster, cluster.last + 1, header, rows)
    cluster.save(rows, band, days, header, **rest)


def visit(exposure):
    """Most of the stars, scattered about a shift, with a twin and an unmeasured flux."""
    chance = random.Random(exposure)
    rows = [
        (
            int(ra > 10.5),
            ra + chance.gauss(0.3, 0.1) / 3600,
            dec + chance.gauss(-0.2, 0.1) / 3600,
            chance.uniform(-200, 900),
            10,
            chance.choice([0, 0, 1, 2**31]),
        )
        for ra, dec in chance.sample(STARS, 360)
    ]
    return [*rows, rows[0], (0, 10, 0, "NaN", "NaN", 0)]


def drop(cluster, inbox, exposure, mjd):
    header, rows = widened(cluster, exposure, COLUMNS, visit(exposure))
    table = "".join(f"{exposure},{mjd},i,{','.join(map(str, row))}\n" for row in rows)
    for end, text in (("-coverage", COVERAGE), ("", f"exposureId,mjd,band,{header}\n{table}")):
        (inbox / f"e{exposure}{end}.csv").write_text(text)
    subprocess.run([ROOT / "skytile", "seal", inbox / f"e{exposure}.csv"], check=True)


def wait_for(condition):
    while not condition():
        time.sleep(0.1)


def holds(file, text):
    return file.exists() and text in file.read_text()


def start(running, *words):
    process = running.enter_context(subprocess.Popen([ROOT / "skytile", *words]))
    running.callback(process.kill)


def published(url):
    try:
        return requests.get(f"{url}/v1/status").json().get("lastPublished")
    except requests.ConnectionError:
        return None


def sha_256_of_alerts(cluster, last):
    """A stream is cut wherever the schema changes."""
    url, digest = cluster.urls[0], hashlib.sha256()
    own = requests.get(f"{url}/v1/columns").json()["columns"]
    cuts = {1, 4, last + 1, *(column.get("firstExposureId") for column in own)} - {None}
    for first, end in itertools.pairwise(sorted(cuts)):
        with requests.get(f"{url}/v1/alerts?from={first}&until={end - 1}", stream=True) as answer:
            for block in fastavro.block_reader(answer.raw):
                digest.update(block.bytes_.getvalue())
    return digest.hexdigest()


def sha_256_of_topic(address, topic):
    """Of each record's partition, offset, timeline and value, in the order of the first two."""
    records = []
    settings = {"bootstrap.servers": address, "group.id": "none", "enable.partition.eof": True}
    with closing(Consumer(settings | {"enable.auto.commit": False})) as consumer:
        unread = set(consumer.list_topics(topic).topics[topic].partitions)
        consumer.assign([TopicPartition(topic, each, OFFSET_BEGINNING) for each in unread])
        while unread:
            record = consumer.poll()
            if record.error() is None:
                timeline = dict(record.headers())["skytile-timeline"]
                records.append((record.partition(), record.offset(), timeline + record.value()))
            elif record.error().code() == KafkaError._PARTITION_EOF:
                unread.discard(record.partition())
    return hashlib.sha256(b"".join(b"%d %d %b" % it for it in sorted(records))).hexdigest()


def cursor_before_the_skip(url):
    notices = requests.get(f"{url}/v1/notices").json()["notices"]
    return next(it["cursor"] for it, then in itertools.pairwise(notices) if then["kind"] == "skip")


def commit(url, offset, **login):
    settings = {"bootstrap.servers": url.removeprefix("http://"), "group.id": "kept"}
    with closing(Consumer(settings | login)) as consumer:
        consumer.commit(offsets=[TopicPartition("alerts", 0, offset)], asynchronous=False)


def declare(cluster):
    """Makes all kinds of declarations but the camera, and gives a login of the group."""
    order(cluster, "units", "flux=nJy", "mjd=TAI")
    table = cluster.folder / "hosts.csv"
    rows = (f"{ra},{dec},{n % 3 or ''},{n / 8},{n}\n" for n, (ra, dec) in enumerate(STARS[::5]))
    table.write_text("ra,dec,radius,z,number\n" + "".join(rows))
    for name in ("hosts", "gone"):
        order(cluster, "catalog", "add", name, table)
    order(cluster, "catalog", "remove", "gone")
    token = order(cluster, "group", "add", "fink").strip()
    order(cluster, "group", "limit", "fink", "--streams=64", "--topics=4")
    fink = skytile.Client(cluster.urls, token=token)
    fink.make_topic("hosted", where="near(hosts) AND hosts.z > 1", partitions=3, from_exposure=1)
    fink.make_topic("risen", where="flux > prevFlux", format="json", watchlist=table, radius=2)
    return {
        "security.protocol": "SASL_PLAINTEXT",
        "sasl.mechanism": "SCRAM-SHA-256",
        "sasl.username": "fink",
        "sasl.password": token,
    }


def save_by_chips(cluster, work):
    """The exposure before this one is skipped."""
    order(cluster, "camera", "--chips=0-1", "--deadline=600")
    order(cluster, "skip", cluster.last + 1)
    cluster.last += 2
    cluster.mjd += 1

    def send(chip):
        rows = (",".join(map(str, row)) for row in visit(cluster.last) if row[0] == chip)
        sender = skytile.ChipSender.local(cluster.folder, receipts=work / f"receipts-{chip}")
        sender.send(cluster.last, chip, "\n".join([COLUMNS, *rows]), mjd=cluster.mjd, band="g")

    with ThreadPoolExecutor(2) as workers:
        list(workers.map(send, (0, 1)))


def age(cluster):
    """Fills a page of the register and several blocks of a light curve."""
    in_the_page = {
        900: ["columns", "add", *KEPT[:3]],
        930: ["withdraw", 902, "--reason=clouds"],
        960: ["columns", "add", *PLAIN[2:]],
    }
    for _ in range(REGISTER_PAGE_ROWS):
        if cluster.last in in_the_page:
            order(cluster, *in_the_page[cluster.last])
        save(cluster, [(10, 0, 100 + cluster.last, 10)] * (cluster.last % 3 > 0))
    for band in "ugrizy":
        save(cluster, visit(cluster.last + 1), band, 1, COLUMNS, coverage=COVERAGE)
    order(cluster, "columns", "add", *KEPT[3:], PLAIN[0])
    order(cluster, "withdraw", cluster.last - 4, "--reason=dew on the café's side")
    order(cluster, "withdraw", cluster.last, "--chips=1", "--reason=frost")
    one_chip = [row for row in visit(cluster.last + 1) if row[0] == 0]
    cluster.save(one_chip, "r", 1, COLUMNS, coverage=COVERAGE, missingChips="1")


def compact_the_log(cluster):
    snapshot = cluster.folder / "node-0/data/log/snapshot"
    before = snapshot.read_bytes()
    while snapshot.read_bytes() == before:
        cluster.save([(10, 0, 100, 10)])
        time.sleep(1)


def flush_twice(cluster):
    """Leaves sections in two flush files, since exposures come too often for idle time."""
    shards = cluster.folder / "node-0/data/shards"
    while len(list(shards.glob("flush-*.runs"))) < 2:
        save(cluster, visit(cluster.last + 1), "r", 1, COLUMNS, coverage=COVERAGE)
        time.sleep(1)


def leave_waiting(cluster, mirror, last):
    """No exposure follows these, and the mirror has heard of them."""
    order(cluster, "columns", "add", "waiting:float:history")
    order(cluster, "withdraw", last, "--chips=1", "--reason=wind")
    wait_for(lambda: "wind" in requests.get(f"{mirror}/v1/exposures/{last}").text)


def make(work, out):
    cluster = restored_from_release_1(work, "flush-seconds=1", "log-slack-mib=0")
    url, port, inbox = cluster.urls[0], free_ports(10), out / "inbox"
    mirror = f"http://127.0.0.1:{port}"
    inbox.mkdir(parents=True)
    with ExitStack() as running:
        running.callback(cluster.run, "down")
        age(cluster)
        login = declare(cluster)
        commit(url, 1)
        compact_the_log(cluster)
        cluster.run("down")
        cluster.run("up", "--set=flush-seconds=4")
        save_by_chips(cluster, work)
        flush_twice(cluster)
        cluster.run("down")
        cluster.run("up", "--set=flush-seconds=86400")
        follow = [f"--url={url}", f"--port={port}", "--no-warm-up"]
        start(running, "mirror", "--dir", out / "mirror", *follow)
        wait_for(lambda: published(mirror) == cluster.last)

        order(cluster, "backup", out / "backup")
        order(cluster, "columns", "add", PLAIN[1])
        order(cluster, "withdraw", cluster.last, "--chips=0", "--reason=glint")
        last = cluster.last + 3
        for exposure in range(last - 2, last + 1):
            drop(cluster, inbox, exposure, exposure + 60_000)
        start(running, "ingest", "--watch", inbox, "--dir", cluster.folder)
        wait_for(lambda: holds(inbox / ".skytile-sent", f"e{last}.csv"))
        wait_for(lambda: published(mirror) == last)
        leave_waiting(cluster, mirror, last)
        with skytile.Client([url]).alerts(from_exposure=last, position_file=out / "position") as s:
            in_hand = list(itertools.islice(s, 5))[-1]["alertId"]
        for topic in ("alerts", "hosted", "risen"):
            print(f"SHA-256 of {topic}", sha_256_of_topic(url.removeprefix("http://"), topic))
        print("the cursor before the skip", cursor_before_the_skip(url))
        commit(url, 2, **login)
        commit(mirror, 2)
        (out / "token-of-fink").write_text(login["sasl.password"])
        order(cluster, "backup", out / "backup")
        digest = sha_256_of_alerts(cluster, last)

        cluster.kill(0)
        drop(cluster, inbox, last + 1, last + 60_001)
    (cluster.folder / "node-0/data").rename(out / "node")
    print(f"last exposure {last}, SHA-256 of alerts {digest}, the position's next alert {in_hand}")


def main():
    with tempfile.TemporaryDirectory() as name, zipfile.ZipFile(sys.argv[1], "x") as archive:
        out = Path(name) / "out"
        make(Path(name), out)
        for file in sorted(out.rglob("*")):
            if file.is_file() and file.name != "pid" and file.parent.name != "secrets":
                entry = zipfile.ZipInfo(str(file.relative_to(out)))
                archive.writestr(entry, file.read_bytes(), zipfile.ZIP_DEFLATED)


if __name__ == "__main__":
    main()
