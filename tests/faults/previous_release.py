"""The release before, built from the history: the server, and its own workload on its own client."""

import os
import subprocess
import sys
from contextlib import contextmanager

from bench.harness.versions import built_checkout

NAME, COMMIT = "0.9.0", "823a0d09"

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


def checkout():
    return built_checkout(COMMIT)


def server(checkout):
    return checkout / "build/release/bin/corrowd"


@contextmanager
def busy_clients(checkout, config, record):
    command = [sys.executable, "-B", "-c", WORKLOAD, NAME, config, record]
    environment = os.environ | {"PYTHONPATH": str(checkout / "python")}
    with subprocess.Popen(command, cwd=checkout, env=environment, stdin=subprocess.PIPE) as clients:
        try:
            yield
        except BaseException:
            clients.kill()
            raise
    assert clients.returncode == 0, f"the clients of {NAME} have found the violations above"


if __name__ == "__main__":
    checkout()
