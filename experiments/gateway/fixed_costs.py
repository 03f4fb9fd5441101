"""What a search that finds nothing costs each party: `python -m experiments.gateway.fixed_costs FOLDER`.

The nodes have 42 segments each, as at full size, but tiny ones. The folder is kept for the next run.
"""

import argparse
import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import corrow
import numpy as np
from corrow.local import LocalCluster

from bench.harness import processes

STANDARD = corrow.read_search(Path(__file__).parents[2] / "examples/juno-design.toml")
KINDS = {"nothing": {"prompt": "energy < -1"}, "standard": STANDARD}


def used(cluster):
    """Seconds of processor time: the gateway's, the mean of the other nodes', and this client's."""
    everyone, others = processes.cpu_seconds(cluster), processes.cpu_seconds(cluster, cluster.nodes[-1])
    return np.array([everyone - others, others / (len(cluster.nodes) - 1), time.process_time()])


def switches(node):
    """How often its present threads have left a core to wait."""
    total = 0
    for status in Path(f"/proc/{node.pid}/task").glob("*/status"):
        with suppress(OSError):
            total += int(status.read_text().partition("\nvoluntary_ctxt_switches:")[2].split()[0])
    return total


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--searches", type=int, default=500)
    parser.add_argument("--kinds", nargs="+", default=KINDS)
    parser.add_argument("--segments", type=int, default=42, help="for each node")
    options = parser.parse_args()
    fresh = not options.folder.exists()
    with LocalCluster.up(options.folder, options.nodes, {"cores": 1, "segment_rows": 1050}) as cluster:
        if fresh:
            load = f"corrow-sim --runs {options.nodes} --run-seconds {options.segments}"
            subprocess.run([*load.split(), "--config", cluster.config], check=True)
        snapshot = cluster.connect().through(options.nodes - 1).snapshot()
        time.sleep(3)
        before = used(cluster)
        time.sleep(2)
        idle = (used(cluster) - before) / 2
        for kind in options.kinds:
            for _ in range(30):
                snapshot.count(**KINDS[kind])
            print("started", flush=True)
            waits = np.array([switches(node) for node in cluster.nodes[-2:]])
            before, times = used(cluster), []
            for _ in range(options.searches):
                start = time.monotonic()
                snapshot.count(**KINDS[kind])
                times.append(time.monotonic() - start)
            gateway, node, client = 1000 * (used(cluster) - before - idle * sum(times)) / len(times)
            print(f"{kind}: CPU ms: node {node:.3f}, gateway {gateway:.2f}, client {client:.2f};", end=" ")
            waits = ([switches(node) for node in cluster.nodes[-2:]] - waits) / len(times)
            print(f"waits: node {waits[0]:.1f}, gateway {waits[1]:.1f};", end=" ")
            print(f"median {1000 * np.median(times):.1f} ms; load {os.getloadavg()[0]:.0f}", flush=True)


if __name__ == "__main__":
    main()
