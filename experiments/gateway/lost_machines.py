"""Searches that arrive steadily while two of seven nodes fail: `python -m experiments.gateway.lost_machines`.

Every disk takes `READ_MS` for a read, one read at a time, so that moving work has a price.
"""

import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

import corrow
import numpy as np

from tests.faults.faults import FAULTS
from tests.faults.machines import faulty_cluster

STANDARD = corrow.read_search(Path(__file__).parents[2] / "examples/juno-design.toml")
READ_MS, RATE, SECONDS = 4, 10, 8
SETTINGS = {"cores": 1, "segment_rows": 150_000, "down_after_seconds": 600, "scrub_pause_seconds": 1e6}
SETTINGS["cache_bytes"] = int(os.environ.get("CACHE_BYTES", 60e6))  # By default too small for spares.
answers = []


@contextmanager
def slow_disk(machine, read_ms):
    machine.control("read_delay_ms", read_ms)
    yield
    machine.control("read_delay_ms", READ_MS)


def restart(machines, victims):
    for victim in victims:
        victim.node.kill()
    for victim in victims:
        victim.start()
    machines.cluster.wait_ready()


def fresh_search():
    return STANDARD | {
        "where": f"distance <= {random.uniform(1, 2)} m",
        "window": ["0 ns", f"{random.uniform(0.5, 1.5):.3f} ms"],
    }


def phase(name, users, fault=nullcontext):
    """The fault comes after a second."""

    def ask():
        start, search = time.monotonic(), fresh_search()
        answers.append((search, random.choice(users).count(**search)))
        return time.monotonic() - start

    with ThreadPoolExecutor(200) as pool, ExitStack() as mend:
        asked = []
        for number in range(RATE * SECONDS):
            if number == RATE:
                mend.enter_context(fault())
            asked.append(pool.submit(ask))
            time.sleep(1 / RATE)
        seconds = [each.result() for each in asked]
    print(f"{name}: median {np.median(seconds):.2f} s, slowest {max(seconds):.2f} s")
    sys.stdout.flush()


def main():
    with (
        tempfile.TemporaryDirectory() as folder,
        faulty_cluster(Path(folder, "c"), 7, **SETTINGS) as machines,
    ):
        load = f"corrow-sim --runs 14 --run-seconds 750 --config {machines.cluster.config}"
        subprocess.run(load.split(), check=True, capture_output=True)
        users = [machines.cluster.connect().snapshot() for _ in range(5)]
        for machine in machines:
            machine.control("read_delay_ms", READ_MS)
        a, b, c = machines[1], machines[4], machines[5]

        def trial(name, *faults):
            @contextmanager
            def all_of():
                with ExitStack() as stack:
                    for fault in faults:
                        stack.enter_context(fault)
                    yield

            if sys.argv[1:] and name not in sys.argv:
                return
            restart(machines, machines)  # So that the spares are cold.
            for user in users:
                user.count(**STANDARD)
            time.sleep(1)
            phase(name, users, all_of)

        @contextmanager
        def killed(machine):
            machine.node.kill()
            yield

        @contextmanager
        def started(machine):
            machine.start()
            yield

        trial("healthy")
        trial("two paused", *(FAULTS["pause"](machines, each, None) for each in (a, b)))
        trial("two cut off", *(FAULTS["isolate"](machines, each, None) for each in (a, b)))
        trial("two disks take 300 ms", slow_disk(a, 300), slow_disk(b, 300))
        trial("two killed, and a slow disk", killed(a), killed(b), slow_disk(c, 50))
        trial("two killed", killed(a), killed(b))
        with slow_disk(a, 25):
            phase("one is back, with a disk of 25 ms", users, lambda: started(a))
        restart(machines, machines)
        phase("all start cold", users)
        for machine in machines:
            machine.control("read_delay_ms", 0)
        assert all(users[0].count(**search) == count for search, count in answers)


if __name__ == "__main__":
    main()
