"""Corrow as a contestant: this checkout, or an earlier commit built from the history."""

import fcntl
import json
import os
import re
import subprocess
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

import pyarrow as pa

from bench.harness import setup
from bench.harness.answers import digest, times_of
from bench.harness.searches import CHECKOUT
from bench.harness.selection import Search


def baseline_commit() -> str:
    """The first hash in journal/measurements/baseline.md."""
    found = re.search(
        r"`([0-9a-f]{7,40})`|\b([0-9a-f]{40})\b", (CHECKOUT / "journal/measurements/baseline.md").read_text()
    )
    if not found:
        raise SystemExit("journal/measurements/baseline.md names no commit")
    return found[1] or found[2]


def built_checkout(commit: str) -> Path:
    """With its server built. It is kept beside the compiler cache, so only its first use anywhere waits."""
    git = ["git", "-C", str(CHECKOUT)]
    commit = subprocess.check_output([*git, "rev-parse", "--short=12", commit], text=True).strip()
    folder = Path(f"{Path(os.environ['CCACHE_DIR'])}-commits", commit)
    folder.mkdir(parents=True, exist_ok=True)
    with (folder / "lock").open("w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        if not (folder / "build").exists():
            print(f"building {commit}", flush=True)
            archive = subprocess.check_output([*git, "archive", commit])
            subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
        subprocess.run([folder / "dev", "build", "release", "corrowd"], check=True)
    return folder


@dataclass
class Version:
    """A running cluster with its own version's client, in a process of its own."""

    config: Path
    _requests: IO[str]
    _answers: IO[str]

    def search(self, search: Search, count: bool, cold: bool = False) -> tuple[float, int | str]:
        """The seconds that the client waited, and the count or the digest of the rows."""
        print(json.dumps({"search": search, "count": count, "cold": cold}), file=self._requests, flush=True)
        reply = _read(self._answers)
        if count:
            return reply["seconds"], reply["answer"]
        columns = {name: pa.array(times, pa.int64()) for name, times in reply["answer"].items()}
        return reply["seconds"], digest(times_of(pa.table(columns)))


@contextmanager
def running(checkout: Path, folder: Path, options: Namespace) -> Iterator[Version]:
    script = Path(__file__).with_name("searcher.py")
    settings = json.dumps(setup.settings(options))
    command = [
        str(part)
        for part in (checkout / "dev", "run", "python", "-P", script, folder, options.nodes, settings)
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdin and process.stdout
        yield Version(Path(_read(process.stdout)), process.stdin, process.stdout)


def _read(answers: IO[str]) -> Any:
    if line := answers.readline():
        return json.loads(line)
    raise SystemExit("the searching process has ended; its error is above")
