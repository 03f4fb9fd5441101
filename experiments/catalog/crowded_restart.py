"""Does a cluster come back from a power cut on as few cores as it runs on?

    ./dev run python experiments/catalog/crowded_restart.py FOLDER NODES CORE...

The same cluster is first held to those cores without any fault. If it is not well there, the size proves
nothing, and the exit status is 2. It is 1 if the cluster does not come back. The cores should be idle.
With 48 nodes on one core, status 2 is a failure too.
"""

import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import corrow
import numpy as np
import pyarrow as pa
from corrow.local import LocalCluster
from corrow.local.node import end_all, start_all

ROWS, WELL_FOR, PATIENCE = 4000, 60, 300
SETTINGS = {"segment_rows": 200, "cache_bytes": 32 << 20, "cores": 1}


def load(cluster: LocalCluster, number: int) -> None:
    rows = np.arange(ROWS)
    events = {"time": (1_700_000_000 + number) * 10**9 + rows * 1000, "run": rows * 0 + number, "event": rows}
    with cluster.connect() as db, db.through(number) as gateway:
        gateway.load(events | {"raw": pa.array([b"record %d" % row for row in rows])})


def hold_to(cores: set[int], cluster: LocalCluster) -> None:
    """Every thread of the nodes and of their members."""
    groups = {node.pid for node in cluster.nodes}
    for thread in Path("/proc").glob("[0-9]*/task/*"):
        with suppress(OSError):
            if os.getpgid(int(thread.name)) in groups:
                os.sched_setaffinity(int(thread.name), cores)


def obstacle(cluster: LocalCluster) -> str | None:
    try:
        with cluster.connect(timeout=10) as db:
            status = db.status(counters=False)
    except corrow.RetryableError as error:
        return str(error)
    down = len(cluster.nodes) - sum(node["state"] == "up" for node in status.get("nodes", []))
    if down or not status["catalog"]["quorum"]:
        return f"{down} nodes are down; the catalog: {status['catalog'].get('waiting', 'has a quorum')}"
    return None


def seconds_until_well(cluster: LocalCluster, patience: float) -> float | None:
    began = well_since = time.monotonic()
    while time.monotonic() < well_since + WELL_FOR:
        if why := obstacle(cluster):
            well_since = time.monotonic()
            print(f"{well_since - began:4.0f} s: {why}", flush=True)
            if well_since > began + patience:
                return None
        time.sleep(3)
    return well_since - began


def main(folder: str, nodes: str, *cores: str) -> int:
    few, mine = set(map(int, cores)), os.sched_getaffinity(0)
    cluster = LocalCluster.up(folder, int(nodes), SETTINGS)
    try:
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda number: load(cluster, number), range(int(nodes))))
        time.sleep(30)  # For the work that follows a load.
        hold_to(few, cluster)
        if seconds_until_well(cluster, patience=60) is None:
            print("It is not well on these cores even without a fault.")
            return 2
        end_all(cluster.nodes, signal.SIGKILL)
        os.sched_setaffinity(0, few)
        start_all(cluster.nodes)
        os.sched_setaffinity(0, mine)
        seconds = seconds_until_well(cluster, PATIENCE)
        print("It has not come back." if seconds is None else f"It was back after {seconds:.0f} s.")
        return int(seconds is None)
    finally:
        end_all(cluster.nodes, signal.SIGKILL)
        shutil.rmtree(folder)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
