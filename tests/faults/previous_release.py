"""The release before, built from the history: the server, and its own workload on its own client."""

import os
import subprocess
import sys
from contextlib import contextmanager

from bench.harness.versions import built_checkout

from . import checker, either_release

NAME, COMMIT = "0.9.0", "823a0d09"

# It works until its input ends.
WORKLOAD = """
import pathlib, runpy, sys, warnings
import corrow
import pandas  # Arrow would import it for the first batch, and that would count as a stall.
from tests.faults.traffic import FIRST_LIVE_RUN, REDRAWN
from tests.faults.workload import Workload

assert corrow.__version__ == sys.argv[1]
warnings.simplefilter("ignore")
config, record = map(pathlib.Path, sys.argv[3:])
REDRAWN["drop_columns"].append("raw")  # It gives dropped numbers to new events, and later releases ask.

class Mixed(runpy.run_path(sys.argv[2])["CountsKeptRecords"], Workload):
    def upload(self, db, op, run, table, live=None):
        # It draws times from before a live run's first event, which later releases take only with `live`.
        live = [self.whole_runs[run][:2]] if run >= FIRST_LIVE_RUN else live
        return super().upload(db, op, run, table, live)

Mixed(config, record, seed=1, readers=1).run(sys.stdin.read)
"""


def checkout():
    return built_checkout(COMMIT)


def server(checkout):
    return checkout / "build/release/bin/corrowd"


@contextmanager
def busy_clients(checkout, config, record):
    command = [sys.executable, "-B", "-c", WORKLOAD, NAME, either_release.__file__, config, record]
    environment = os.environ | {"PYTHONPATH": str(checkout / "python")}
    with subprocess.Popen(command, cwd=checkout, env=environment, stdin=subprocess.PIPE) as clients:
        try:
            yield
        except BaseException:
            clients.kill()
            raise
    assert clients.returncode == 0, f"the clients of {NAME} have failed"
    problems = checker.check(record)
    assert not problems, "\n".join(map(str, problems[:20]))


if __name__ == "__main__":
    checkout()
