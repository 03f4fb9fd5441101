"""Each append of a writer with a quota goes through every run that they own: 0.26 s of CPU after three
years.

Cause: `charge` (src/snapshots/usage.cc) calls `tally_owned` in each transaction. That replays all changes
of each of the user's datasets, and reads every version and segment.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import corrow
import numpy as np
import pytest
from corrow.config import Config
from corrow.local import LocalCluster

from tests.limits.too_dear import KNOWN

pytestmark = KNOWN
T0, HOUR, RUNS, BATCHES = 1_600_000_000 * 10**9, 3600 * 10**9, 26_000, 30


def runs(first, end):
    run = np.arange(first, end)
    return {"run": run, "event": np.zeros_like(run), "time": T0 + run * HOUR}


def cpu_seconds(node):
    fields = Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"cores": 1, "cache_bytes": 10**8}
    with LocalCluster.up(tmp_path_factory.mktemp("cluster"), nodes=5, settings=settings) as running:
        with ThreadPoolExecutor(10) as pool:
            list(
                pool.map(
                    lambda first: running.connect().load(runs(first, first + 2600)), range(0, RUNS, 2600)
                )
            )
        yield running


def cost_of_append(cluster, folder, user, run, *options):
    adding = ["corrow", "user", "add", user, "--write", "main", *options, "--config", cluster.config]
    subprocess.run(adding, cwd=folder, check=True, capture_output=True)
    gateway = cluster.nodes[0]
    config = replace(Config.read(folder / f"{user}.toml"), nodes=[gateway.address])
    with corrow.Database(config, "main", timeout=60).open_run(run) as live:
        before = cpu_seconds(gateway)
        for batch in range(BATCHES):
            time = T0 + run * HOUR + batch * 10**8
            live.append({"event": [batch], "time": [time]}, until=time + 10**8)
        return (cpu_seconds(gateway) - before) / BATCHES


def test_a_writer_with_a_quota_can_append_ten_times_a_second(cluster, tmp_path):
    assert cost_of_append(cluster, tmp_path, "owner", RUNS + 1, "--quota", "10 TB") < 0.05
