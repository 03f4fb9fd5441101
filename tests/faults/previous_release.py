"""Earlier releases, built from the history: the server, and its own workload on its own client."""

import fcntl
import os
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

from bench.harness.versions import built_checkout

NAME, SAME_LEVEL = "0.6.2", "0.7.0"  # Only an upgrade from the first is finalised.
COMMITS = {NAME: "4c1d886", SAME_LEVEL: "9a86685f"}

# It works until its input ends, and then checks its record.
WORKLOAD = """
import pathlib, sys, warnings
import corrow
import pandas  # Arrow would import it for the first batch, and that would count as a stall.
from tests.faults import checker
from tests.faults.workload import Workload

assert corrow.__version__ == sys.argv[1]
warnings.simplefilter("ignore")
config, record = map(pathlib.Path, sys.argv[2:])
Workload(config, record, seed=1, readers=1).run(sys.stdin.read)
sys.exit("\\n".join(map(str, checker.check(record)[:20])) or None)
"""


def checkout(release=NAME):
    with Path(__file__).open() as turn:  # Tests run side by side, and the first builds it.
        fcntl.flock(turn, fcntl.LOCK_EX)
        return built_checkout(COMMITS[release])


def server(checkout):
    return checkout / "build/release/bin/corrowd"


@contextmanager
def busy_clients(checkout, config, record, release=NAME):
    command = [sys.executable, "-B", "-c", WORKLOAD, release, config, record]
    environment = os.environ | {"PYTHONPATH": str(checkout / "python")}
    with subprocess.Popen(command, cwd=checkout, env=environment, stdin=subprocess.PIPE) as clients:
        try:
            yield
        except BaseException:
            clients.kill()
            raise
    assert clients.returncode == 0, f"the clients of {release} have found the violations above"


if __name__ == "__main__":
    for each in COMMITS:
        checkout(each)
