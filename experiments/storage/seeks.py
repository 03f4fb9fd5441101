"""Fetches from twelve local nodes whose disks seek, through gateways and straight from the holders.

It applies to commit 02bcd2fd. A step is warm, gateways, straight, paused, or the MB/s of ingest beside 40.

    PYTHONPATH=python:. python experiments/storage/seeks.py STEP...

The straight fetch learns the holders from their files' names, and leaves the records out of order. So it
bounds what a client that knew the placement could gain.
"""

import os
import subprocess
import sys
import tempfile
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
from corrow.local import LocalCluster

from bench import cold_fetch
from bench.fetch import paused
from bench.harness import report
from bench.harness.answers import check_records

PLACE = np.dtype([("volume", "<u8"), ("object", "<u4"), ("fragment", "<u4"), ("rest", "V16")])
OPTIONS = Namespace(detector="juno", seed=1, dirt=1, stored=25_000, seconds=8, batch_seconds=0.1)


def holders(cluster, events):
    by_extent = {
        (int(path.name[:16], 16), int(path.name.split(".")[1])): node.id
        for node in cluster.nodes
        for path in node.data.glob("objects/*/extents/*.extent")
    }
    places = np.frombuffer(b"".join(events["prompt_address"].to_pylist()), PLACE)
    return np.array([by_extent[place] for place in places[["volume", "fragment"]].tolist()])


def cpu_seconds(cluster):
    stats = (Path(f"/proc/{node.pid}/stat").read_text().split() for node in cluster.nodes)
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / 100


def fetch_all(pool, parts):
    return list(pool.map(lambda part: list(part[0].fetch(part[1]["prompt_address"])), parts))


def compare(cluster, events, ways, limit):
    db, held_by = cluster.connect(), holders(cluster, events)
    parts = {
        "gateways": [(db, events)],
        "straight": [(db.through(node.id), events.filter(held_by == node.id)) for node in cluster.nodes],
    }
    report.note("the busiest disk", f"{np.bincount(held_by).max() * 12 / len(events):.3f} times its share")
    for way in ways:
        before = cpu_seconds(cluster)
        with ThreadPoolExecutor(12) as pool:
            seconds, got = report.timed(partial(fetch_all, pool, parts[way]))
        cpu = cpu_seconds(cluster) - before
        for batches, (_, asked) in zip(got, parts[way], strict=True):
            check_records(batches, asked["prompt_run"], asked["prompt_event"], cold_fetch._detector(OPTIONS))
        ratio = f", {seconds / limit:.2f} times the limit" if limit else ""
        report.note(way, f"{seconds:.2f} s{ratio}; nodes' CPU {cpu:.1f} s")


def main(folder):
    source, library, switch = Path(__file__).with_suffix(".cc"), folder / "seeks.so", folder / "on"
    subprocess.run(["g++", "-std=c++23", "-O1", "-shared", "-fPIC", source, "-o", library], check=True)
    spawn = partial(subprocess.Popen, env=os.environ | {"LD_PRELOAD": str(library), "SEEKS": str(switch)})
    with mock.patch("corrow.local.node.subprocess", Popen=spawn, DEVNULL=subprocess.DEVNULL):
        started = LocalCluster.up(folder / "cluster", 12, {})
    with started as cluster:
        cold_fetch.load(cluster.config, OPTIONS)
        for step in sys.argv[1:]:
            print("--", step, f"at a load average of {os.getloadavg()[0]:.0f}")
            events = cold_fetch._shuffled(cluster.config)[:20_000]
            switch.unlink(missing_ok=True) if step == "warm" else switch.touch()
            if step == "warm":
                compare(cluster, events, ["gateways", "straight"] * 3, None)
            elif step in ("gateways", "straight"):
                compare(cluster, events, [step], len(events) / 12 / 150)
            elif step == "paused":
                with paused(cluster, cluster.nodes[11]):
                    compare(cluster, events, ["gateways"], len(events) * 18 / 12 / 11 / 150)
            else:  # The megabytes a second of ingest.
                cold_fetch.mixed(
                    cluster.config, Namespace(**vars(OPTIONS), records=20_000, megabytes=float(step))
                )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        main(Path(name))
