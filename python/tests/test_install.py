import os
import shutil
import subprocess
import sys

import pytest

from cluster import ROOT

OFFLINE = ["--quiet", "--no-deps", "--no-index", "--no-build-isolation"]


def wheel(folder):
    pip("wheel", *OFFLINE, "--wheel-dir", folder, ROOT / "python")
    (built,) = folder.glob("skytile-*-py3-none-any.whl")
    return built


def git_url(folder):
    """Of a repository laid out as this one, but with what is not committed yet."""
    shutil.copytree(
        ROOT / "python", folder / "python", ignore=shutil.ignore_patterns(".*", "__pycache__")
    )
    git = ["git", "-C", folder, "-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    for words in (["init", "-q"], ["add", "."], ["commit", "-qm", "Test"]):
        subprocess.run([*git, *words], check=True)
    return f"git+{folder.as_uri()}#subdirectory=python"


def pip(*words):
    subprocess.run([sys.executable, "-m", "pip", *words], check=True)


@pytest.mark.parametrize("source", [wheel, git_url])
def test_the_package_installs_and_works_outside_the_checkout(source, cluster, tmp_path):
    site = tmp_path / "site"
    pip("install", *OFFLINE, "--target", site, source(tmp_path / "source"))
    status = f"skytile.Client({cluster.urls!r}).status()"
    script = f"import skytile; print(skytile.__file__, {status}['lastSaved'])"
    output = subprocess.check_output(
        [sys.executable, "-c", script],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(site)},
        text=True,
    )
    assert output == f"{site / 'skytile' / '__init__.py'} {cluster.last}\n"
    assert (site / "skytile" / "py.typed").exists()
