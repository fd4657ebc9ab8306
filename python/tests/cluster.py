"""A real cluster of three nodes, and the faults that a test can deal it."""

import json
import math
import os
import random
import re
import signal
import socket
import subprocess
import time
import zipfile
from contextlib import contextmanager, suppress
from pathlib import Path

import fastavro
import requests

ROOT = Path(__file__).parents[2]
FIXTURES = ROOT / "tools/src/test/resources/skytile"
# With these hosts, STILTS can look up no name of the outside world.
STILTS = ["stilts", f"-Djdk.net.hosts.file={ROOT}/python/tests/hosts"]
NODES = 3
SETTINGS = ["warm-up=false", "memory-mib=1024", "marks-dir=marks"]
SPARE_PORT = 7
CLAIMS = []


def free_ports(count):
    """Holds each node's spare port until the tests end, as Java's Ports.freeBase does."""
    while True:
        base = random.randrange(10_000, 32_000, 10)
        ports = range(base, base + math.ceil(count / 10) * 10)
        with suppress(OSError):
            # The spare ones first, so that no port of another's cluster is ever tried.
            CLAIMS.extend(socket.create_server(("127.0.0.1", it)) for it in ports[SPARE_PORT::10])
            for port in ports:
                if port % 10 != SPARE_PORT:
                    socket.create_server(("127.0.0.1", port)).close()
            return base


class Cluster:
    def __init__(self, folder, nodes=NODES, settings=()):
        """With no count of nodes, it brings up the cluster that the folder holds."""
        self.folder = folder
        shape = [f"--nodes={nodes}", f"--base-port={free_ports(10 * nodes)}"] if nodes else []
        self.run("up", *shape, *(f"--set={setting}" for setting in [*SETTINGS, *settings]))
        self.described = json.loads((folder / "cluster.json").read_text())
        self.urls = [node["url"] for node in self.described["nodes"]]
        self.last = 0
        self.mjd = 61_000.0
        self.away = set()

    def run(self, *words):
        subprocess.run([ROOT / "skytile", "cluster", *words, "--dir", self.folder], check=True)

    def working_url(self):
        return next(url for node, url in enumerate(self.urls) if node not in self.away)

    def save(
        self, rows, band="r", days=0.001, columns="ra,dec,flux,fluxErr", coverage=None, **query
    ):
        """Saves (ra, dec, flux, fluxErr) rows as the next exposure, and gives their alerts' ids."""
        self.last += 1
        self.mjd += days
        table = f"{columns}\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)
        headers = {"Authorization": f"Bearer {self.described['ingestToken']}"}
        if coverage is None:
            body = {"data": table, "headers": headers | {"Content-Type": "text/csv"}}
        else:
            body = {"files": {"detections": table, "coverage": coverage}, "headers": headers}
        while True:
            answer = requests.put(
                f"{self.working_url()}/v1/exposures/{self.last}",
                params={"mjd": self.mjd, "band": band} | query,
                **body,
            )
            if answer.status_code not in (429, 503):
                answer.raise_for_status()
                return [(self.last << 28) + row for row in range(len(rows))]
            time.sleep(0.1)

    def status(self, wanted=lambda _: True):
        while True:
            answer = requests.get(f"{self.working_url()}/v1/status")
            if answer.ok and wanted(answer.json()):
                return answer.json()
            time.sleep(0.05)

    def await_published(self):
        self.status(lambda status: status["lastPublished"] == self.last)

    def streamed(self, first, **query):
        """The alerts from an exposure to the last, as stock libraries read them."""
        query = {"from": first, "until": self.last} | query
        with requests.get(f"{self.working_url()}/v1/alerts", params=query, stream=True) as answer:
            return list(fastavro.reader(answer.raw))

    def kill(self, node):
        self._signal(node, signal.SIGKILL)

    @contextmanager
    def killed(self, node):
        with self._without(node, signal.SIGKILL):
            yield

    @contextmanager
    def paused(self, node):
        with self._without(node, signal.SIGSTOP):
            try:
                yield
            finally:
                self._signal(node, signal.SIGCONT)

    @contextmanager
    def _without(self, node, blow):
        self._signal(node, blow)
        self.away.add(node)
        try:
            yield
        finally:
            self.away.remove(node)
            self.run("up")

    def _signal(self, node, which):
        os.kill(int(Path(self.described["nodes"][node]["pidFile"]).read_text()), which)


@contextmanager
def mirror_of(cluster, folder):
    """Gives the URL of a mirror that has caught up."""
    port = free_ports(1)
    options = [f"--url={','.join(cluster.urls)}", f"--dir={folder}", f"--port={port}"]
    command = [ROOT / "skytile", "mirror", *options, "--no-warm-up", "--memory-mib=2048"]
    with subprocess.Popen(command) as process:
        try:
            await_ready(f"http://127.0.0.1:{port}", process)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.terminate()


def await_ready(url, process):
    while process.poll() is None:
        with suppress(requests.ConnectionError):
            if requests.get(f"{url}/readyz").ok:
                return
        time.sleep(0.1)
    raise AssertionError(f"the mirror ended with {process.returncode}")


def restored(backup, folder, *settings):
    """A running cluster of one node, which takes new exposures."""
    shape = ["--reopen", "--nodes=1", f"--base-port={free_ports(10)}"]
    subprocess.run([ROOT / "skytile", "restore", backup, "--dir", folder, *shape], check=True)
    return Cluster(folder, nodes=None, settings=settings)


def restored_from_release_1(folder, *settings):
    """It holds three exposures of recipe 1."""
    with zipfile.ZipFile(FIXTURES / "archive/backup-format-1.zip") as backup:
        backup.extractall(folder / "backup")
    cluster = restored(folder / "backup", folder / "cluster", *settings)
    cluster.last, cluster.mjd = 3, 61_004.0
    return cluster


def add_catalog(cluster, name, table):
    """From a table of pandas."""
    file = cluster.folder / f"{name}.csv"
    table.to_csv(file, index=False)
    command = [ROOT / "skytile", "catalog", "add", name, file, "--dir", cluster.folder]
    subprocess.run(command, check=True)


def consumed(consumer, count):
    """The values of so many records. One call of `consume` may return early, with fewer."""
    deadline, got = time.monotonic() + 60, []
    while len(got) < count and (left := deadline - time.monotonic()) > 0:
        got += consumer.consume(count - len(got), left)
    return [it.value() for it in got]


def field(seed, size):
    """Stars that are scattered over the sky, and so far apart."""
    chance = random.Random(seed)
    return [
        (chance.uniform(0, 360), chance.uniform(-80, -5), chance.uniform(10, 400), 10)
        for _ in range(size)
    ]


def conditions(page):
    """The filters that a page of the manual sets apart."""
    manual = (ROOT / "docs" / page).read_text(encoding="utf-8")
    return re.findall(r"^```sql\n(.*?)^```", manual, re.DOTALL | re.MULTILINE)


def text(alerts):
    """For comparing alerts, as NaN equals nothing."""
    return [repr(alert) for alert in alerts]
