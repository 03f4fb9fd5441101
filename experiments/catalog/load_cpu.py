"""load_cpu.py FOLDER DETECTOR [RUNS [PERF_FILE]]: the nodes' CPU for each entry.

See journal/decisions/load-cost.md.

One generator loads runs of 4,000 s through one of five nodes, after a first run that is not counted.
"""

import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
from corrow.local import LocalCluster

folder, detector, runs, profile = [*sys.argv[1:], *["6", None][len(sys.argv) - 3 :]]


def used():
    fields = [Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes]
    with cluster.connect() as db:
        rows = sum(run["rows"] for run in db.runs())
    return np.array([[int(each[11]), int(each[12])] for each in fields]) * 1e7, rows


with LocalCluster.up(folder, 5, {"cores": 1}) as cluster:
    load = ["corrow-sim", "--config", cluster.config, "--gateway", cluster.nodes[4].address]
    load += ["--detector", detector, "--threads=1"]
    subprocess.run(load, check=True)
    pids = ",".join(str(node.pid) for node in cluster.nodes)
    perf = ["perf", "record", "-q", "-g", "-F999", "-o", profile, "-p", pids, "--"] if profile else []
    before, rows_before = used()
    subprocess.run([*perf, *load, "--first-run=2", "--runs", runs], check=True)
    after, rows = used()
    each = (after - before) / (rows - rows_before)
    print(f"{rows - rows_before} entries; ns for each, user and kernel: gateway", each[4].round(), end=" ")
    print("others", each[:4].sum(0).round(), "all", each.sum().round())
shutil.rmtree(folder)
