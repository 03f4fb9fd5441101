"""A cluster on this machine, for trying Corrow out, for tests and for benchmarks.

with LocalCluster.up(folder, nodes=5, settings={"segment_rows": 100}) as cluster:
    db = cluster.connect()
    cluster.nodes[2].kill()
"""

from corrow.local.cluster import LocalCluster
from corrow.local.node import LocalNode

__all__ = ["LocalCluster", "LocalNode"]
