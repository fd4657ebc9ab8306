"""The cache of classes that the build makes for `ingest`."""

import os
import subprocess

from cluster import ROOT


def test_ingest_starts_from_its_cache(tmp_path):
    table = tmp_path / "table.csv"
    table.write_text("ra,dec,flux,fluxErr\n200,-70,1000,10\n")
    done = subprocess.run(
        [ROOT / "skytile", "ingest", table, "--mjd=61000", "--band=r", "--dry-run"],
        # In this mode the JVM refuses to start unless it can use the cache.
        env=os.environ | {"JAVA_TOOL_OPTIONS": "-XX:AOTMode=on"},
        capture_output=True,
        text=True,
        check=True,
    )
    assert "would save 1 exposure" in done.stdout
