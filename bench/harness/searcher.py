"""Starts a cluster, then times the searches that arrive on standard input, one JSON line each.

It also runs in checkouts of older commits, with their Python package, so it may use nothing newer than the
baseline's, and nothing else of `bench`.
"""

import json
import os
import sys
import time
from pathlib import Path

from corrow.local import LocalCluster

_TIMES = ["prompt_time", "delayed_time"]


def make_cold(cluster: LocalCluster) -> None:
    """Restarts the nodes, with none of their data in the page cache."""
    cluster.down()
    for path in filter(Path.is_file, cluster.folder.glob("node-*/data/**/*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    cluster.start()


def main(folder: str, nodes: str, settings: str) -> None:
    with LocalCluster.up(folder, int(nodes), json.loads(settings)) as cluster:
        print(json.dumps(str(cluster.config)), flush=True)
        snapshot = None
        for request in map(json.loads, sys.stdin):
            if request["cold"]:
                make_cold(cluster)
            if request["cold"] or snapshot is None:
                snapshot = cluster.connect().snapshot()
            search = snapshot.count if request["count"] else snapshot.search
            start = time.perf_counter()
            result = search(**request["search"])
            seconds = time.perf_counter() - start
            answer = result if isinstance(result, int) else result.table.select(_TIMES).to_pydict()
            print(json.dumps({"seconds": seconds, "answer": answer}), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
