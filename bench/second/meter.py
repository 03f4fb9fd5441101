"""The CPU time of a local cluster's nodes, from the kernel's clock for each process.

Their etcds are left out: their heartbeats vary by more than a search costs.
"""

import statistics
import time

from corrow.local import LocalCluster

_STEP_SECONDS = 0.25
_QUIET_STEPS = 4
_PATIENCE_SECONDS = 120
_IDLE_CORES_A_NODE = 0.03  # Until it is measured.


class Meter:
    def __init__(self, cluster: LocalCluster) -> None:
        # As clock_getcpuclockid gives them.
        self._clocks = [~node.pid << 3 | 2 for node in cluster.nodes if node.pid]
        self._idle = _IDLE_CORES_A_NODE * len(self._clocks)

    def read(self) -> float:
        return sum(map(time.clock_gettime, self._clocks))

    def calibrate(self) -> None:
        """Learns how many cores the idle nodes use."""
        self.settle()
        self._idle = statistics.median(used / seconds for used, seconds in (self._step() for _ in range(16)))
        self.settle()

    def settle(self) -> float:
        """Waits for a quiet second. Returns the nodes' work in the steps where it stood out from idling."""
        deadline = time.monotonic() + _PATIENCE_SECONDS
        work, quiet = 0.0, 0
        while quiet < _QUIET_STEPS and time.monotonic() < deadline:
            used, seconds = self._step()
            idle = self._idle * seconds
            work, quiet = (work + used - idle, 0) if used > 2 * idle else (work, quiet + 1)
        return work

    def _step(self) -> tuple[float, float]:
        start, before = time.monotonic(), self.read()
        time.sleep(_STEP_SECONDS)
        return self.read() - before, time.monotonic() - start
