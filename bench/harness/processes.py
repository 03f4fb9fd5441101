"""What local nodes use of the machine."""

import ctypes
import os
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from corrow.local import LocalCluster, LocalNode

from bench.harness import report

_LIBC = ctypes.CDLL(None)


def private_bytes(node: LocalNode) -> int:
    """The memory that `corrowd` holds beside the page cache."""
    status = Path(f"/proc/{node.pid}/status").read_text()
    return 1024 * int(status.partition("RssAnon:")[2].split()[0])


def cpu_seconds(cluster: LocalCluster, leave_out: LocalNode | None = None) -> float:
    """Of every `corrowd` since it started."""
    return sum(time.clock_gettime(cpu_clock(node.pid)) for node in cluster.nodes if node is not leave_out)


def disk_bytes(cluster: LocalCluster) -> int:
    """Everything under the nodes' folders."""
    total = 0
    for path in (path for node in cluster.nodes for path in node.folder.rglob("*")):
        with suppress(FileNotFoundError):
            total += 512 * path.stat().st_blocks
    return total


def report_idle(cluster: LocalCluster, seconds: float) -> None:
    """The traffic is all of this machine's on loopback."""
    start, before = time.perf_counter(), (cpu_seconds(cluster), _loopback_bytes())
    time.sleep(seconds)
    after = (cpu_seconds(cluster), _loopback_bytes())
    node_seconds = (time.perf_counter() - start) * len(cluster.nodes)
    share, traffic = ((late - early) / node_seconds for early, late in zip(before, after, strict=True))
    report.note("Idle node, without etcd", f"{100 * share:.2f}% of a core, {traffic:,.0f} bytes a second")


def report_sizes(nodes: Sequence[LocalNode]) -> None:
    processes = [Path(f"/proc/{node.pid}") for node in nodes]
    for label, counts in {
        "Threads": [len(list((process / "task").iterdir())) for process in processes],
        "Open files and connections": [len(list((process / "fd").iterdir())) for process in processes],
        "Own memory, MB": [private_bytes(node) // 10**6 for node in nodes],
    }.items():
        median = sorted(counts)[len(counts) // 2]
        report.note(label, f"median {median}, most {max(counts)}, in all {sum(counts):,}")


def restart(cluster: LocalCluster, node: LocalNode) -> float:
    """Kills the node. Returns the seconds from its start until it is ready."""
    node.kill()
    start = time.perf_counter()
    node.start()
    cluster.wait_ready([node])
    return time.perf_counter() - start


def cpu_clock(pid: int | None) -> int:
    clock = ctypes.c_int()
    if error := _LIBC.clock_getcpuclockid(pid, ctypes.byref(clock)):
        raise OSError(error, f"process {pid}: {os.strerror(error)}")
    return clock.value


def _loopback_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().partition(" lo:")[2].split()[0])
