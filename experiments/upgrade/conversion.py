"""Times the conversion of full segments, and a search before and after it.

See journal/decisions/conversion.md.

./dev run python -m experiments.upgrade.conversion FOLDER_OF_THE_PROGRAMS_OF_0.4.0
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import corrow
from corrow.local import LocalCluster

from bench.harness.processes import cpu_seconds, private_bytes

SEARCH = {"delayed": "1.9 <= energy <= 2.5", "window": [0, "1 ms"], "where": "distance < 1.5 m"}


def search(label: str, cluster: LocalCluster) -> None:
    with cluster.connect() as db:
        snapshot, costs, counts = db.snapshot(), [], []
        for least in [0.7, 2.0, 1.1, 4.0]:
            before = cpu_seconds(cluster)
            counts.append(snapshot.count(prompt=f"{least} <= energy <= 12 and r < 17 m", **SEARCH))
            costs.append(round(1e3 * (cpu_seconds(cluster) - before)))
        stored = sum(node["counters"]["index_bytes_stored"] for node in db.status()["nodes"])
        print(f"{label}: {snapshot.id}, counts {counts}, CPU ms {costs}, index {stored:,} bytes", flush=True)


def convert(cluster: LocalCluster) -> None:
    with cluster.connect() as db:
        whole = db.status()["upgrade"]["to_convert"]
        idle = {node.id: private_bytes(node) for node in cluster.nodes}
        start, before, most = time.monotonic(), cpu_seconds(cluster), 0
        db.action("finalise", release=corrow.__version__)
        while db.status(counters=False)["upgrade"]["to_convert"]["rows"]:
            most = max(most, *(private_bytes(node) - idle[node.id] for node in cluster.nodes))
            time.sleep(0.1)
        seconds, cpu = time.monotonic() - start, cpu_seconds(cluster) - before
        shares = [node["counters"].get("rows_converted", 0) for node in db.status()["nodes"]]
    print(f"{whole}: {seconds:.0f} s, {cpu:.1f} s of CPU, {most / 1e6:.0f} MB more memory, rows {shares}")


with tempfile.TemporaryDirectory() as folder:
    with mock.patch.dict(os.environ, PATH=f"{sys.argv[1]}{os.pathsep}{os.environ['PATH']}"):
        cluster = LocalCluster.up(Path(folder), 5, {"sweep_grace_seconds": 10})
    with cluster:
        load = ["--runs", "8", "--raw-bytes", "4", "--threads", "2", "--config", str(cluster.config)]
        subprocess.run(["corrow-sim", *load], check=True)
        search("0.4.0", cluster)
        cluster.down()
        cluster.start()
        search("not finalised", cluster)
        convert(cluster)
        time.sleep(30)
        search("converted", cluster)
