"""Writes a small survey in every format that this release stores: make_fixture.py FILE.zip

Run it once for each new format, and pin what it prints in a test like FormatThreeTest. It needs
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
from contextlib import ExitStack
from pathlib import Path

import fastavro
import requests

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


def has_format_5(cluster):
    """It brought columns, withdrawals and missing chips, and dropped the watcher's .seen file."""
    marker = next((cluster.folder / "node-0/data").glob("skytile-format-*"))
    return int(marker.name.split("-")[2]) >= 5


def order(cluster, *words):
    """Declares or withdraws, if the release can."""
    if has_format_5(cluster):
        subprocess.run([ROOT / "skytile", *map(str, words), "--dir", cluster.folder], check=True)


def widened(cluster, exposure, header, rows):
    """Adds the survey's own columns, with nulls. Those that are not declared yet are ignored."""
    own = [column.split(":") for column in KEPT + PLAIN] if has_format_5(cluster) else []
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
    own = requests.get(f"{url}/v1/columns").json()["columns"] if has_format_5(cluster) else []
    cuts = {1, 4, last + 1, *(column.get("firstExposureId") for column in own)} - {None}
    for first, end in itertools.pairwise(sorted(cuts)):
        with requests.get(f"{url}/v1/alerts?from={first}&until={end - 1}", stream=True) as answer:
            for block in fastavro.block_reader(answer.raw):
                digest.update(block.bytes_.getvalue())
    return digest.hexdigest()


def age(cluster):
    """Fills a page of the register and several blocks of a light curve, and compacts the log."""
    snapshot = cluster.folder / "node-0/data/log/snapshot"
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
    if has_format_5(cluster):
        one_chip = [row for row in visit(cluster.last + 1) if row[0] == 0]
        cluster.save(one_chip, "r", 1, COLUMNS, coverage=COVERAGE, missingChips="1")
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
    if has_format_5(cluster):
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
        cluster.run("down")
        cluster.run("up", "--set=flush-seconds=4")
        flush_twice(cluster)
        cluster.run("down")
        cluster.run("up", "--set=flush-seconds=86400")
        follow = [f"--url={url}", f"--port={port}", "--no-warm-up"]
        start(running, "mirror", "--dir", out / "mirror", *follow)
        start(running, "ingest", "--watch", inbox, "--dir", cluster.folder)
        wait_for(lambda: published(mirror) == cluster.last)
        wait_for((inbox / ".skytile-sent").exists)

        order(cluster, "columns", "add", PLAIN[1])
        order(cluster, "withdraw", cluster.last, "--chips=0", "--reason=glint")
        last = cluster.last + 3
        for exposure in range(last - 2, last + 1):
            drop(cluster, inbox, exposure, exposure + 60_000)
        wait_for(lambda: holds(inbox / ".skytile-sent", f"e{last}.csv"))
        wait_for(lambda: published(mirror) == last)
        leave_waiting(cluster, mirror, last)
        with skytile.Client([url]).alerts(from_exposure=last, position_file=out / "position") as s:
            in_hand = list(itertools.islice(s, 5))[-1]["alertId"]
        backup = [ROOT / "skytile", "backup", out / "backup", "--dir", cluster.folder]
        subprocess.run(backup, check=True)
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
