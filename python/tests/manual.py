"""The manual's blocks of code, and a folder in which to run them."""

import os
import re
import signal
import subprocess
import sys
import textwrap
from contextlib import contextmanager, suppress
from pathlib import Path

from cluster import ROOT, SETTINGS, free_ports

_BLOCK = re.compile(r"^ *```(\w*)\n(.*?)^ *```", re.DOTALL | re.MULTILINE)


def blocks(page):
    """Each with its language."""
    text = (ROOT / (page if page == "README.md" else f"docs/{page}")).read_text(encoding="utf-8")
    return [(language, textwrap.dedent(code)) for language, code in _BLOCK.findall(text)]


def printed(page, words):
    """The page's one block that has these words."""
    found = [it for it in blocks(page) if words in it[1]]
    assert len(found) == 1, f"{len(found)} blocks of {page} have '{words}'"
    return found[0]


class Desk:
    """Looks like a checkout. What is run there changes only by `edits`, such as of addresses."""

    def __init__(self, folder):
        self.folder = folder
        self.edits = {}
        self.environment = os.environ | {
            "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
            "PYTHONUNBUFFERED": "1",
        }
        for name in ("skytile", "deploy"):
            (folder / name).symlink_to(ROOT / name)

    def use_ports(self, nodes):
        """Moves the manual's local cluster, and gives the options that found it there."""
        base = free_ports(10 * nodes)
        self.edits |= {f":{7400 + 10 * node}": f":{base + 10 * node}" for node in range(nodes)}
        return " ".join([f"--base-port={base}", *(f"--set={it}" for it in SETTINGS)])

    def write(self, name, text):
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_text(text)

    def read(self, name):
        return (self.folder / name).read_text()

    def shell(self, code):
        return self.run(("sh", code))

    def run(self, block, edits=None, before="", after=""):
        """Gives what it prints. Every command must succeed."""
        with self.running(block, edits, before, after) as process:
            said = process.stdout.read()
            assert process.wait() == 0, said
            return said

    @contextmanager
    def running(self, block, edits=None, before="", after=""):
        """Then kills all that it has left running, but for a cluster's nodes."""
        language, code = block
        changes = self.edits | (edits or {})
        assert all(words in code for words in edits or {}), code
        if changes:
            wanted = "|".join(map(re.escape, sorted(changes, key=len, reverse=True)))
            code = re.sub(wanted, lambda it: changes[it[0]], code)
        command = ["bash", "-ec", f"{before}\n{code}\n{after}\n"]
        if language == "python":
            # Only a file can start further processes of its own.
            self.write("program.py", command[-1])
            command = ["python", "program.py"]
        with subprocess.Popen(
            command,
            cwd=self.folder,
            env=self.environment,
            stdout=subprocess.PIPE,
            text=True,
            process_group=0,
        ) as process:
            try:
                yield process
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
