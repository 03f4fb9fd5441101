"""Beyond about 2,000 datasets, or 23 friends over three years, every node keeps laying all of them out anew.

Cause: `Snapshots::latest_seen` and `Snapshots::status` (src/snapshots/snapshots.cc) call `find` for every
dataset under one view, the first even for the friends that it then leaves out. The cache is
`Timelines::closed_` (src/snapshots/timelines.h), which `make_closed` also searches whole for each miss.
"""

import os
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
T0, HOUR = 1_600_000_000 * 10**9, 3600 * 10**9


def runs(first, end):
    run = np.arange(first, end)
    return {"run": run, "event": np.zeros_like(run), "time": T0 + run * HOUR}


def cpu_seconds(node):
    fields = Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.fixture(scope="module")
def cost_among(tmp_path_factory):
    """The gateway's CPU time for a status, by the number of small datasets beside three years of runs."""
    settings = {"cores": 1, "cache_bytes": 10**8}
    with LocalCluster.up(tmp_path_factory.mktemp("cluster"), nodes=5, settings=settings) as cluster:
        config, gateway = Config.read(cluster.config), cluster.nodes[0]
        db = corrow.Database(replace(config, nodes=[gateway.address]), "main", timeout=120)

        def make(number):
            with cluster.connect(f"user{number % 400}.sample{number // 400}") as own:
                own.load(runs(1, 2))

        costs, made = {}, 0
        with ThreadPoolExecutor(16) as pool:
            list(
                pool.map(
                    lambda first: cluster.connect().load(runs(first, first + 2600)), range(0, 26_000, 2600)
                )
            )
            for count in 1500, 1800, 2100:
                list(pool.map(make, range(made, count)))
                made = count
                db.status(counters=False)
                before = cpu_seconds(gateway)
                for _ in range(10):
                    db.status(counters=False)
                costs[count] = (cpu_seconds(gateway) - before) / 10
        return costs


def test_a_sixth_more_datasets_do_not_double_the_cost(cost_among):
    assert cost_among[2100] < 2 * cost_among[1800], cost_among
