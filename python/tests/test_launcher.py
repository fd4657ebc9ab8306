"""The caches of classes that the build makes for `ingest` and `mirror`."""

import os
import subprocess
from pathlib import Path

import pytest

from cluster import ROOT, free_ports


@pytest.fixture(autouse=True)
def _built():
    """A build under these tests' options could record no cache."""
    subprocess.run([ROOT / "skytile", "--version"], check=True)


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


def test_a_mirror_starts_from_its_cache(tmp_path):
    options = [f"--dir={tmp_path}", f"--port={free_ports(1)}", "--no-warm-up", "--memory-mib=768"]
    with subprocess.Popen(
        [ROOT / "skytile", "mirror", *options],
        env=os.environ | {"JAVA_TOOL_OPTIONS": "-XX:AOTMode=on"},
        stdout=subprocess.PIPE,
        text=True,
    ) as mirror:
        try:
            assert any("the mirror listens at" in line for line in mirror.stdout)
            assert "mirror.aot" in Path(f"/proc/{mirror.pid}/maps").read_text()
        finally:
            mirror.kill()
