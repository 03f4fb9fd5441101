"""The CPU time that a local cluster spends on a piece of work, and on what that sets off afterwards."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from corrow.local import LocalCluster

from bench.harness.processes import cpu_seconds

T = TypeVar("T")

_STEP = 0.04  # Seconds.
_BUSY = 0.045  # Of a core, for each node. An idle one uses a quarter of that, in bunches.
_LONGEST_WAIT = 120


def measure(
    cluster: LocalCluster, work: Callable[[], T], quiet_seconds: float = 2 * _STEP
) -> tuple[float, T]:
    """Goes on counting afterwards, until the nodes have been quiet for so long."""
    before = cpu_seconds(cluster)
    result = work()
    used = cpu_seconds(cluster) - before
    done = last_busy = time.monotonic()
    while time.monotonic() - last_busy < quiet_seconds:
        if busy := _busy_step(cluster):
            used, last_busy = used + busy, time.monotonic()
        if last_busy - done > _LONGEST_WAIT:
            raise SystemExit(f"the nodes are still busy {_LONGEST_WAIT} s after their work")
    return used, result


def stray(cluster: LocalCluster, work: Callable[[], T]) -> tuple[float, T]:
    """What the nodes use while they are busy during `work`, which asks nothing of them."""
    used = 0.0
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(work)
        while not result.done():
            used += _busy_step(cluster)
    return used, result.result()


def _busy_step(cluster: LocalCluster) -> float:
    """Waits a step. Returns the nodes' CPU time in it, or 0 if they were quiet."""
    start, before = time.monotonic(), cpu_seconds(cluster)
    time.sleep(_STEP)
    used = cpu_seconds(cluster) - before
    return used if used > _BUSY * len(cluster.nodes) * (time.monotonic() - start) else 0
