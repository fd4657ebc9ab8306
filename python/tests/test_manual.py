"""Runs the manual's commands and programs as they are printed, on clusters of their own.

The subscribers' recipes are in test_recipes.py, and `ManualCommandsTest` checks the options of
the commands that need other machines.
"""

import io
import json
import re
import time

import fastavro
import numpy
import pandas
import pytest
import requests
from astropy.io import fits

import skytile
from cluster import Cluster, free_ports
from manual import Desk, printed

TELESCOPE = "operators/telescope.md"
HOSTS = "https://sky0.example.org:7400,https://sky1.example.org:7400"
ROWS = "ra,dec,flux,fluxErr\n150.1,2.2,5200,140\n"
CORNERS = "900,150.0,2.1,150.2,2.1,150.2,2.3,150.0,2.3\n"


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


def lines_until(process, words):
    for line in process.stdout:
        if words in line:
            return line
    raise AssertionError(f"it ended without '{words}'")


def await_published(url, exposure):
    while requests.get(f"{url}/v1/status").json().get("lastPublished", 0) < exposure:
        time.sleep(0.1)


def snr_of(flux, fluxErr, **_):
    return abs(flux) / fluxErr


def test_the_readmes_first_alert(desk):
    up = "./skytile cluster up --dir /tmp/sky"
    edits = {up: f"./skytile cluster up --dir sky {desk.use_ports(3)}", "/tmp/": ""}
    try:
        said = desk.run(printed("README.md", "cluster up"), edits)
    finally:
        desk.shell("./skytile cluster down --dir sky")
    (alert,) = [json.loads(line) for line in said.splitlines() if line.startswith("{")]
    assert alert["detection"]["flux"] == 5200


@pytest.fixture(scope="module")
def sky(tmp_path_factory):
    """The subscribers' local cluster, with smaller exposures."""
    desk = Desk(tmp_path_factory.mktemp("sky"))
    ports = desk.use_ports(3)
    desk.edits |= {
        "/tmp/sky": "sky",
        "DIR": "sky",
        "--exposures 2": "--detections 1000 --exposures 2",
        "pip install": "# pip install",
    }
    desk.url = f"http://127.0.0.1{desk.edits[':7400']}"
    desk.environment |= {"URL": desk.url}
    try:
        desk.run(
            printed("subscribers/kafka.md", "cluster up"), {"cluster up": f"cluster up {ports}"}
        )
        desk.verdict = desk.run(printed("reference/tools.md", "verify rec"))
        desk.client = skytile.Client(desk.url)
        desk.alerts = list(desk.client.alerts(from_exposure=1, until_exposure=20, history=False))
        desk.strong = [it for it in desk.alerts if snr_of(**it["detection"]) > 100]
        assert desk.strong
        yield desk
    finally:
        desk.shell("./skytile cluster down --dir sky")


def test_verify_finds_the_promises_kept(sky):
    assert "kept" in sky.verdict


def test_each_way_of_receiving_gives_the_strong_alerts(sky):
    page, last = "subscribers/receiving.md", sky.strong[-1]
    assert len(sky.run(printed(page, "listen")).splitlines()) == 1 + len(sky.strong)
    with sky.running(printed(page, "position_file")) as process:
        got = [int(next(process.stdout).split()[0]) for _ in sky.strong]
    assert got == [it["objectId"] for it in sky.strong]
    with sky.running(printed(page, "curl")) as process:
        lines_until(process, str(last["alertId"]))
    _, where = printed(page, "cone(")
    assert list(sky.client.alerts(where=where, from_exposure=1, follow=False))


def test_stock_readers_take_the_stream(sky):
    with sky.running(printed("reference/streams.md", "fastavro")) as process:
        assert next(process.stdout) == f"{sky.alerts[0]['alertId']} 0\n"
    assert "count_star()" in sky.run(printed("reference/streams.md", "duckdb"))


def test_the_programs_that_commit_and_read_in_parts(sky):
    page = "reference/python.md"
    start = f"""
import itertools, skytile
client = skytile.Client("{sky.url}")
def save(batch): print(len(batch))
def finish_exposure(): print(0)
"""
    for words, finished in (("islice", 0), ("finish_exposure", 20)):
        (sky.folder / "position").unlink(missing_ok=True)
        bounds = {"autocommit=False": "autocommit=False, from_exposure=1, until_exposure=20"}
        counts = [int(it) for it in sky.run(printed(page, words), bounds, start).split()]
        assert (sum(counts), counts.count(0)) == (len(sky.alerts), finished)
    new = sum(it["isPrimary"] and it["nHistory"] == 0 for it in sky.alerts)
    assert int(sky.run(printed(page, "read_in_parts"))) == new


def test_objects_are_looked_up(sky):
    page = "subscribers/looking-up.md"
    _, many = printed(page, "light_curves")
    assert int(sky.run(printed(page, "savefig"), after=many + "print(len(curves))")) > 0
    assert (sky.folder / "curve.png").stat().st_size > 0

    found = sky.alerts[0]
    sky.write("stars.csv", "ra,dec\n{ra},{dec}\n".format(**found["detection"]))
    said = sky.run(printed(page, "curl"), {"OBJECT_ID": str(found["objectId"])})
    assert '"objects":[{' in said
    assert str(found["alertId"]) in said
    assert found["objectId"] in set(pandas.read_parquet(sky.folder / "curves.parquet")["objectId"])
    assert "objects" in json.loads(sky.run(printed("reference/http.md", "orderBy")))


def test_a_watchlist_and_a_region_narrow_a_stream(sky):
    found = next(it for it in sky.alerts if it["isPrimary"])
    sky.write("targets.csv", "ra,dec,radius\n{ra},{dec},1\n".format(**found["detection"]))
    whole_sky = fits.BinTableHDU.from_columns([fits.Column("UNIQ", "K", array=numpy.arange(4, 16))])
    whole_sky.header.update(ORDERING="NUNIQ", COORDSYS="C", PIXTYPE="HEALPIX", MOCORDER=0)
    whole_sky.writeto(sky.folder / "event.moc.fits")
    sky.run(printed("reference/filters.md", "curl"), {"=isPrimary": "=isPrimary&from=1&until=1"})
    saved = fastavro.reader(io.BytesIO((sky.folder / "alerts.avro").read_bytes()))
    assert [it["alertId"] for it in saved] == [found["alertId"]]


def test_a_catalogue_is_added_and_used(sky):
    found = sky.alerts[0]
    place = {name: [found["detection"][name]] for name in ("ra", "dec")}
    galaxies = pandas.DataFrame(place | {"radius": [1.0], "z": [0.01], "distMpc": [43.0]})
    galaxies.to_parquet(sky.folder / "galaxies.parquet")
    sky.write("variables.csv", "ra,dec\n0,80\n")
    sky.shell("./skytile catalog add variables variables.csv --dir DIR")
    past = {"--matches": "--matches --from 1 --until 1"}
    assert str(found["objectId"]) in sky.run(printed("reference/catalogs.md", "add"), past)


def test_a_mirror_is_tried_and_gives_a_backup(sky):
    page, port = "subscribers/mirror.md", free_ports(1)
    small = f"--port {port} --no-warm-up --memory-mib 2048"
    _, backup = printed(page, "backup-today")
    edits = {"--port 7500": small, ":7500": f":{port}"}
    said = sky.run(printed(page, "/readyz"), edits, after=backup.replace(":7500", f":{port}"))
    assert str(sky.alerts[-1]["objectId"]) in said
    assert any((sky.folder / "backup-today").iterdir())


def test_a_group_makes_a_topic_and_kcat_reads_it(sky):
    _, commands = printed("operators/runbook.md", "group add")
    add, limit, renew, remove = commands.replace("condor", "sky").splitlines()
    token = sky.shell(f"{add}\n{limit}\n{renew}").splitlines()[-1]
    edits = {
        "=...": f"={token}",
        "https://sky0.example.org:7400": sky.url,
        "sky0.example.org:7400": sky.url.removeprefix("http://"),
        "SASL_SSL": "SASL_PLAINTEXT",
        "GROUP": "fink",
        "--format json": "--format json --from 1",
        "kcat": "kcat -u",
    }
    with sky.running(printed("subscribers/kafka.md", "topic add"), edits) as process:
        assert json.loads(lines_until(process, "alertId"))["detection"]["flux"] > 90_000
    sky.shell(remove)
    assert "bright" not in requests.get(f"{sky.url}/v1/topics").text


def test_an_operator_looks_at_the_cluster(sky):
    _, status = printed("operators/monitoring.md", "./skytile status")
    command, *shown = status.removeprefix("$ ").replace("condor", "sky").splitlines()
    healthy = f'until said=$({command}\n); do sleep 1; done; echo "$said"'
    said = sky.shell(healthy).splitlines()
    assert [it.split()[:1] for it in said] == [it.split()[:1] for it in shown]
    log = {"journalctl -u skytile -o cat": "cat sky/node-0/node.log"}
    assert re.match(r"\d{4}-\S+Z [A-Z]+ \w", sky.run(printed("operators/monitoring.md", "jq"), log))
    limits = sky.run(printed("operators/runbook.md", "subscribers list"), {"condor": "sky"})
    assert "set on 3 nodes" in limits


def test_an_export_and_an_archive_are_loaded(sky):
    sky.run(printed("operators/backup.md", "export catalog"), {"condor": "sky"})
    exported = pandas.read_parquet(sky.folder / "catalog/detections", columns=["detectionId"])
    assert len(exported) == len(sky.alerts)
    sky.shell("./skytile backup backup --dir sky && mkdir archive")
    table = printed("reference/tools.md", "> s.csv")
    sky.run(table, {"./skytile simulate --dir DIR --exposures 50": "", "s.csv": "archive/s.csv"})
    for at, (page, words, edits) in enumerate(
        [
            ("reference/backup.md", "load files", {}),
            ("operators/backup.md", "load files", {}),
            ("reference/backup.md", "--set shards", {"/backups/2027": "backup"}),
        ]
    ):
        sky.run(printed(page, words), edits | {"NEW": f"new-{at}"})
        assert any((sky.folder / f"new-{at}/node-2/data/shards").iterdir())


def test_separate_machines_are_planned_and_get_new_secrets(desk):
    """None of these commands calls a node."""
    desk.run(printed("operators/deploying.md", "cluster plan"))
    settings, authority = "condor/node-2/node.properties", "condor/secrets/ca.pem"
    for block, changed in (
        (printed("operators/backup.md", "replan"), settings),
        (printed("operators/credentials.md", "rekey leaked"), authority),
    ):
        before = desk.read(changed)
        desk.run(block)
        assert desk.read(changed) != before
    (desk.folder / "etc").mkdir()
    said = desk.run(printed("operators/monitoring.md", "promtool"), {"/etc/prometheus": "etc"})
    assert "SUCCESS" in said

    cloud = {"docker build": "# docker build", "condor": "cloud"}
    desk.run(printed("operators/kubernetes.md", "--kubernetes"), cloud)
    assert "namespace: sky" in desk.read("cloud/kustomization.yaml")


@pytest.fixture
def condor(desk):
    """An operator's cluster. It has one node, and no certificate to show."""
    cluster = Cluster(desk.folder / "condor", nodes=1)
    (desk.url,) = cluster.urls
    desk.edits |= {HOSTS: desk.url, "DIR": "condor"}
    desk.environment |= {"URL": desk.url, "TOKEN": cluster.described["ingestToken"]}
    desk.shell("cp condor/secrets/ca.pem . && printf %s $TOKEN > token")
    yield desk
    cluster.run("down")


def saved(condor):
    """The count of rows by id."""
    listed = skytile.Client(condor.url).exposures()
    return {it["exposureId"]: it["alerts"] for it in listed}


def test_the_telescope_sends_files_by_hand_and_then_by_the_watcher(condor):
    _, table = printed(TELESCOPE, "exposureId,")
    _, coverage = printed(TELESCOPE, "limitFlux")
    condor.write("e1.csv", table)
    condor.write("e1-coverage.csv", coverage)
    for name, exposure in (("e2", 2), ("inbox/e8", 8)):
        for chip in (0, 1):
            rows = table.replace("1,61409.25,r,0", f"{exposure},61409.3{exposure},r,{chip}")
            condor.write(f"{name}/{chip}.csv", rows)
        condor.write(f"{name}/coverage.csv", f"{coverage}1,{CORNERS}")
    assert "would save 1 exposure" in condor.run(printed(TELESCOPE, "--dry-run"))
    condor.run(printed(TELESCOPE, "--token-file"))
    condor.run(printed(TELESCOPE, "--whole"))
    assert saved(condor) == {1: 1, 2: 2}

    condor.shell("for id in 3 4 5 6 7; do ./skytile skip $id --dir condor; done")
    condor.run(printed(TELESCOPE, "sha256sum e8/*"), before="cd inbox; ln -s ../skytile .")
    (condor.folder / "inbox/skytile").unlink()
    metrics = {"0.0.0.0:7490": f"127.0.0.1:{free_ports(1)}"}
    with condor.running(printed(TELESCOPE, "--watch"), metrics):
        await_published(condor.url, 8)
    assert saved(condor) == {1: 1, 2: 2, 8: 2}
    condor.run(printed(TELESCOPE, "./skytile point"))


def others_of_exposure_8():
    """All chips but 17, in the background, since they are answered only once that has come too."""
    url = "$URL/v1/exposures/8/chips/0-16,18-199?mjd=61409.25&band=r"
    headers = '-H "Authorization: Bearer $TOKEN" -H Content-Type:text/csv'
    return f'echo chip,ra,dec,flux,fluxErr | curl -fs -X PUT --data-binary @- {headers} "{url}" &'


def after_exposure_7(condor):
    url = '"$URL/v1/exposures/7?mjd=61409.2&band=r&previous=0"'
    condor.write("chip17.csv", ROWS)
    condor.write("e8/17.csv", ROWS)
    condor.shell(
        f'curl -f -T chip17.csv -H "Authorization: Bearer $TOKEN" -H Content-Type:text/csv {url}'
    )


def test_a_writer_seals_its_own_chip(condor):
    after_exposure_7(condor)
    stamped = "mjd,band,ra,dec,flux,fluxErr\n61409.25,r,150.1,2.2,5200,140\n"
    condor.write("inbox/e8/17.csv", stamped)
    header = printed(TELESCOPE, "limitFlux")[1].splitlines()[0]
    condor.write("inbox/e8/coverage.csv", f"{header}\n17,{CORNERS}")
    alone = {"0-199": "17", " --deadline 15": "", "./skytile": "../skytile", "condor": "../condor"}
    condor.run(printed(TELESCOPE, "e8-17.done"), alone, before="cd inbox")
    with condor.running(("sh", "./skytile ingest --watch inbox --dir condor")):
        await_published(condor.url, 8)
    assert saved(condor) == {7: 1, 8: 1}


def test_workers_send_chips_from_python_and_curl(condor):
    after_exposure_7(condor)
    condor.run(printed(TELESCOPE, "--deadline 10"))
    condor.run(printed("reference/chips.md", "./skytile camera"))
    urls = {f'"{url}"': f'"{condor.url}"' for url in HOSTS.split(",")}
    with condor.running(("sh", f"{others_of_exposure_8()} wait $!")) as others:
        condor.run(printed(TELESCOPE, "ChipSender"), urls)
        assert others.wait() == 0
    assert saved(condor) == {7: 1, 8: 1}
    assert "receipt" in json.loads(condor.run(printed("reference/chips.md", "curl")))


def test_uploads_and_the_operators_declarations(condor):
    for name in ("exposure.csv", "chip0.csv"):
        condor.write(name, ROWS)
    fields = [{"name": it, "type": "double"} for it in ("ra", "dec", "flux", "fluxErr")]
    with (condor.folder / "chip1.avro").open("wb") as file:
        row = {"ra": 150.2, "dec": 2.2, "flux": 5200, "fluxErr": 140}
        fastavro.writer(file, {"type": "record", "name": "Row", "fields": fields}, [row])
    condor.run(printed("reference/http.md", "exposure.csv"))
    assert saved(condor) == {1: 1, 2: 2}

    assert "ssObjectId" in condor.run(printed("reference/columns.md", "columns add"))
    units = printed("reference/tables.md", "--clear")
    assert "flux=uJy" in condor.run(units, {"--dir sky": "--dir condor"})
    condor.run(printed("reference/chips.md", "skip 8"))
    condor.run(printed("reference/timelines.md", "./skytile reopen"))
    notices = json.loads(condor.run(printed("reference/notices.md", "curl"), before="CURSOR="))
    assert "skip" in [it["kind"] for it in notices["notices"]]

    condor.run(printed("operators/credentials.md", "token rotate"))
    assert "token" in condor.run(printed("reference/http.md", "exposure.csv"))
