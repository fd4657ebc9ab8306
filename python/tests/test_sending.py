"""Workers that each send their own chip."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

import skytile
from cluster import ROOT, Cluster, free_ports
from skytile.receipts import Receipts

CHIPS = 3


def run(*words):
    subprocess.run([ROOT / "skytile", *map(str, words)], check=True)


def send(cluster, folder, exposure_id, chip, flux=100):
    """Each call is a new process's, which has only its file of receipts."""
    sender = skytile.ChipSender.local(cluster.folder, receipts=folder / f"receipts-{chip}")
    table = f"ra,dec,flux,fluxErr\n{10 + chip},1,{flux},5\n"
    return sender.send(exposure_id, chip, table, mjd=61_000 + exposure_id, band="r")


def send_all(cluster, folder, exposure_id, chips=range(CHIPS)):
    with ThreadPoolExecutor(CHIPS) as workers:
        answers = list(workers.map(lambda chip: send(cluster, folder, exposure_id, chip), chips))
    cluster.last = exposure_id
    assert len({it["receipt"] for it in answers}) == 1
    return answers[0]


@pytest.fixture
def start(tmp_path):
    started = []

    def up(name, nodes):
        started.append(Cluster(tmp_path / name, nodes=nodes, settings=()))
        return started[-1]

    yield up
    for each in started:
        each.run("down")


def test_a_worker_waits_for_its_turn_and_outlasts_the_leader(start, tmp_path):
    cluster = start("cluster", 3)
    run("camera", "--chips=0-2", "--dir", cluster.folder)
    with ThreadPoolExecutor(CHIPS + 1) as workers:
        second = workers.submit(send_all, cluster, tmp_path, 2)
        first = [workers.submit(send, cluster, tmp_path, 1, chip) for chip in (0, 1)]
        status = cluster.status(lambda it: [one["chips"] for one in it["waiting"]] == ["2", ""])
        cluster.kill(status["leader"])
        last = send(cluster, tmp_path, 1, 2)
        assert [it.result()["receipt"] for it in first] == [last["receipt"]] * 2
        assert second.result()["missingChips"] == []
    with pytest.raises(skytile.Refused, match="other rows for chip 1"):
        send(cluster, tmp_path, 1, 1, flux=101)
    with pytest.raises(skytile.Refused, match="not 7"):
        send(cluster, tmp_path, 3, 7)


def test_after_a_restore_the_kept_receipts_bring_back_the_same_alerts(start, tmp_path):
    cluster = start("cluster", 1)
    run("camera", "--chips=0-2", "--deadline=2", "--dir", cluster.folder)
    first = send_all(cluster, tmp_path, 1)
    run("backup", tmp_path / "backup", "--dir", cluster.folder)
    short = send_all(cluster, tmp_path, 2, chips=(0, 2))
    assert short["missingChips"] == [1]
    third = send_all(cluster, tmp_path, 3)
    alerts = requests.get(f"{cluster.urls[0]}/v1/alerts?from=1&until=3").content
    cluster.run("down")

    folder = tmp_path / "restored"
    run("restore", tmp_path / "backup", "--dir", folder, "--nodes=1", "--base-port", free_ports(10))
    again = Cluster(folder, nodes=None, settings=())
    try:
        assert send(again, tmp_path, 1, 1)["receipt"] == first["receipt"]
        forgetful = tmp_path / "forgetful"
        forgetful.mkdir()
        assert send(again, forgetful, 1, 2)["receipt"] == first["receipt"]
        for kept in (tmp_path, forgetful):
            with pytest.raises(skytile.Refused, match="other rows for chip 1"):
                send(again, kept, 1, 1, flux=101)
        token = again.described["ingestToken"]
        hasty = skytile.ChipSender(again.urls, token, receipts=forgetful / "hasty", patience=2)
        with pytest.raises(skytile.Unavailable, match="reopen"):
            hasty.send(2, 0, "ra,dec,flux,fluxErr\n", mjd=61_002, band="r")
        assert send_all(again, tmp_path, 2, chips=(0, 2)) == short
        assert send_all(again, tmp_path, 3) == third
        assert requests.get(f"{again.urls[0]}/v1/alerts?from=1&until=3").content == alerts
    finally:
        again.run("down")


def test_a_line_that_a_crash_has_cut_is_no_receipt(tmp_path):
    path = tmp_path / "receipts"
    path.write_text("1 one\n2 tw")
    Receipts(path).keep(3, "three")
    assert [Receipts(path).of(it) for it in (1, 2, 3)] == ["one", None, "three"]
