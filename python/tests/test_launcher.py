"""The cache of classes that the launcher makes for `ingest`."""

import os
import shutil
import subprocess
import time

from cluster import ROOT


def test_ingest_says_the_same_while_its_cache_is_made_and_then_starts_from_it(cluster, tmp_path):
    build = subprocess.check_output([ROOT / "scripts/current-build"], text=True).strip()
    lib = tmp_path / "with space" / "lib"
    shutil.copytree(build, lib, ignore=shutil.ignore_patterns("ingest-*"))
    (lib.parent / "scripts").mkdir()
    for name in ("skytile", "scripts/find-jdk.sh"):
        shutil.copy(ROOT / name, lib.parent / name)
    table = tmp_path / "table.csv"
    table.write_text("ra,dec,flux,fluxErr\n200,-70,1000,10\n")
    os.utime(table, (time.time() - 60,) * 2)
    cluster.save([])
    plain = {name: value for name, value in os.environ.items() if name != "JAVA_TOOL_OPTIONS"}
    plain["XDG_STATE_HOME"] = str(tmp_path)

    def ingest(**variables):
        cluster.last += 1
        cluster.mjd += 0.001
        words = ["ingest", table, f"--mjd={cluster.mjd}", "--band=r", "--dir", cluster.folder]
        done = subprocess.run(
            [lib.parent / "skytile", *words],
            env=plain | variables,
            capture_output=True,
            text=True,
            check=True,
        )
        assert done.stdout == f"saved 1 exposure (id {cluster.last}) with 1 detection\n"
        return done.stderr

    assert [ingest() for _ in range(3)] == [""] * 3
    while not list(lib.glob("*.aot")):
        assert any(it.stat().st_size for it in lib.glob("*.taken")) or list(lib.glob("*.aot"))
        time.sleep(0.2)
    # In this mode the JVM refuses to start unless it can use the cache.
    ingest(JAVA_TOOL_OPTIONS="-XX:AOTMode=on")
