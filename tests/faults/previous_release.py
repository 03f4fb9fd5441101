"""Earlier releases, built from the history: their servers, and their own workloads on their own clients."""

import fcntl
import os
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

from bench.harness.versions import built_checkout

NAME, COMMIT = "0.5.0", "ef4ee43"  # The last with the stored format before.
SIBLING, SIBLING_COMMIT = "0.6.0", "6653b54"  # The last with this one.
LAST_WITH_OLD_SEGMENTS = "70d5247"  # Release 0.4.0.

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


def checkout(commit=COMMIT):
    with Path(__file__).open() as turn:  # Tests run side by side, and the first builds it.
        fcntl.flock(turn, fcntl.LOCK_EX)
        return built_checkout(commit)


def server(checkout):
    return checkout / "build/release/bin/corrowd"


@contextmanager
def busy_clients(checkout, config, record, name=NAME):
    command = [sys.executable, "-B", "-c", WORKLOAD, name, config, record]
    environment = os.environ | {"PYTHONPATH": str(checkout / "python")}
    with subprocess.Popen(command, cwd=checkout, env=environment, stdin=subprocess.PIPE) as clients:
        try:
            yield
        except BaseException:
            clients.kill()
            raise
    assert clients.returncode == 0, f"the clients of {name} have found the violations above"
