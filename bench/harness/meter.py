"""The CPU time that a local cluster spends on a piece of work, and on what that sets off afterwards."""

import time
from collections.abc import Callable
from statistics import median
from typing import TypeVar

from corrow.local import LocalCluster

from bench.harness.processes import cpu_seconds

T = TypeVar("T")

_STEP = 0.04  # Seconds.
_BUSY = 0.2  # Of a core, beyond what idle nodes use. Their heartbeats come in bunches of half as much.


class Meter:
    """What idle nodes use is measured at the start, and left out."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._idle = 0.0
        self._idle = median(self._share_in(0.3) for _ in range(3))

    def measure(self, work: Callable[[], T]) -> tuple[float, T]:
        """Waits for the nodes to fall quiet afterwards."""
        before = self._reading()
        result = work()
        after = self._reading()
        quiet = 0
        while quiet < 2:
            quiet += 1
            if self._share_in(_STEP) > _BUSY:
                quiet, after = 0, self._reading()
        return max(after - before, 1e-5), result

    def stray(self, work: Callable[[], T]) -> tuple[float, T]:
        """What the nodes use during `work`, which asks nothing of them; 0 unless clearly more than idle."""
        start, before = time.monotonic(), self._reading()
        result = work()
        used = self._reading() - before
        return used * (used > 0.01 + self._idle * (time.monotonic() - start)), result

    def _reading(self) -> float:
        return cpu_seconds(self._cluster) - self._idle * time.monotonic()

    def _share_in(self, seconds: float) -> float:
        start, before = time.monotonic(), self._reading()
        time.sleep(seconds)
        return (self._reading() - before) / (time.monotonic() - start)
