"""Holds the manual's condition against NumPy on real detections, which the suite does not have.

    DETECTIONS=ztf.csv scripts/test-python -s tests/check_fading.py

The table has mjd, band, ra, dec, flux and flux_err, in order of time.
"""

import os
import subprocess

import pandas
import pytest

import skytile
from cluster import ROOT, Cluster
from fading import WHERE, alerts_of, fading_and_red


@pytest.mark.timeout(1200)
def test_real_alerts_pass_as_by_numpy(tmp_path):
    rows = pandas.read_csv(os.environ["DETECTIONS"], float_precision="round_trip")
    rows["exposureId"] = rows.groupby(["mjd", "band"]).ngroup() + 1
    columns = ["exposureId", "mjd", "band", "ra", "dec", "flux", "flux_err"]
    rows[columns].to_csv(tmp_path / "rows.csv", index=False)
    cluster = Cluster(tmp_path / "cluster", nodes=1)
    try:
        ingest = [ROOT / "skytile", "ingest", tmp_path / "rows.csv", "--jump"]
        subprocess.run([*ingest, "--dir", cluster.folder], check=True, stdout=subprocess.DEVNULL)
        cluster.last = rows["exposureId"].max()
        cluster.await_published()
        client = skytile.Client(cluster.urls)
        alerts = alerts_of(client)
        wanted = fading_and_red(alerts)
        assert len(alerts) == len(rows)
        assert wanted
        assert alerts_of(client, where=WHERE).index.tolist() == wanted
        print(f"{len(wanted)} of {len(alerts)} alerts pass")
    finally:
        cluster.run("down")
