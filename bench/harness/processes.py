"""What local nodes use of the machine."""

import os
from pathlib import Path

from corrow.local import LocalCluster, LocalNode


def private_bytes(node: LocalNode) -> int:
    """The memory that `corrowd` holds beside the page cache."""
    status = Path(f"/proc/{node.pid}/status").read_text()
    return 1024 * int(status.partition("RssAnon:")[2].split()[0])


def cpu_seconds(cluster: LocalCluster) -> float:
    """Of every `corrowd` since it started."""
    stats = (Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes)
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")
