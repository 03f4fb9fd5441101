"""What a paused node costs a gateway that has not met it: `python -m experiments.gateway.paused_node FOLDER`.

The folder is from `fixed_costs --nodes 30`.
"""

import sys
import time

import numpy as np
from corrow.local import LocalCluster

NODES, WIDTH, VOTERS = 30, 6, 7

with LocalCluster.up(sys.argv[1], NODES, {"cores": 1, "segment_rows": 1050}) as cluster:
    db, seconds = cluster.connect(), {"a leaf": [], "a head": []}
    time.sleep(10)
    for gateway in range(NODES):
        kind = "a leaf" if gateway % 2 else "a head"
        snapshot = db.through(gateway).snapshot()
        snapshot.count(prompt="energy < -1")
        column = (gateway + gateway % 2) % WIDTH
        paused = next(
            n for n in range(column, NODES, WIDTH) if n >= VOTERS and n // WIDTH != gateway // WIDTH
        )
        cluster.nodes[paused].pause()
        start = time.monotonic()
        snapshot.count(prompt="energy < -1")
        seconds[kind].append(time.monotonic() - start)
        cluster.nodes[paused].resume()
    for kind, times in seconds.items():
        print(f"{kind}: median {np.median(times):.3f} s, worst {max(times):.3f} s")
