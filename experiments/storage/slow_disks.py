"""Appends on twelve local nodes, some of whose disks sync slowly. It runs the `corrowd` that is on the PATH.

./dev run python -m experiments.storage.slow_disks FOLDER
"""

import shutil
import sys
import time
from itertools import count
from pathlib import Path

from tests.faults.machines import faulty_cluster

# Steps of (seconds, milliseconds for a sync by node). The last is measured.
TRIALS = {
    "healthy": [(20, {})],
    "two slow": [(20, {10: 1000, 11: 1000})],
    "a hiccup, then two slow": [(1, {9: 500}), (20, {10: 1000, 11: 1000})],
    "two slow, then a hiccup": [
        (3, {10: 1000, 11: 1000}),
        (1, {9: 500, 10: 1000, 11: 1000}),
        (20, {10: 1000, 11: 1000}),
    ],
    "two slow, and one less so": [(20, {9: 200, 10: 1000, 11: 1000})],
}


def last_step(folder: Path, steps: list[tuple[int, dict[int, int]]]) -> list[float]:
    with faulty_cluster(folder, 12) as machines, machines.cluster.connect() as db:
        live, events = db.through(0).open_run(1), count()
        for seconds, delays in [(2, {}), *steps]:
            for machine in machines:
                machine.control("sync_delay_ms", delays.get(machine.id, 0))
            end, took = time.monotonic() + seconds, []
            while (start := time.monotonic()) < end:
                event = next(events)
                live.append({"event": [event], "time": [event], "raw": [bytes(30_000)]}, until=event + 1)
                took.append(time.monotonic() - start)
    shutil.rmtree(folder)
    return took


if __name__ == "__main__":
    for name, steps in TRIALS.items():
        took = last_step(Path(sys.argv[1]), steps)
        print(f"{name}: {len(took)} appends, the longest {max(took):.1f} s", flush=True)
