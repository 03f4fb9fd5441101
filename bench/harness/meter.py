"""The CPU time that a local cluster spends on pieces of work, and on what they set off afterwards."""

import time
from collections.abc import Callable, Iterable
from typing import TypeVar

from corrow.local import LocalCluster

from bench.harness.processes import cpu_seconds

T = TypeVar("T")

_STEP = 0.04  # Seconds.
_BUSY = 0.045  # Of a core, for each node. An idle one uses a quarter of that, in bunches.
_LONGEST_WAIT = 120


def measure(
    cluster: LocalCluster,
    works: Iterable[Callable[[], T]],
    quiet_seconds: float = 2 * _STEP,
    busy: float = _BUSY,
) -> tuple[list[float], list[T]]:
    """Does them back to back. The last is charged until the nodes have been quiet for `quiet_seconds`."""
    seconds, results = [], []
    before = cpu_seconds(cluster)
    for work in works:
        results.append(work())
        now = cpu_seconds(cluster)
        seconds.append(now - before)
        before = now
    done = last_busy = time.monotonic()
    while (start := time.monotonic()) - last_busy < quiet_seconds:
        time.sleep(_STEP)
        now = cpu_seconds(cluster)
        if now - before > busy * len(cluster.nodes) * (time.monotonic() - start):
            seconds[-1] += now - before
            last_busy = time.monotonic()
        before = now
        if last_busy - done > _LONGEST_WAIT:
            raise SystemExit(f"the nodes are still busy {_LONGEST_WAIT} s after their work")
    return seconds, results
