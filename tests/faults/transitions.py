"""Faults while a cluster changes how its data is stored. Each trial ends with the loss of two machines."""

import itertools
import shutil
import time
from random import Random

from tests.waiting import eventually

from . import checker, large_runs, schedule
from .machines import faulty_cluster
from .workload import Workload

PATIENCE = 180
CLIENTS = [Workload.write_whole_runs, Workload.watch, Workload.read, large_runs.write, large_runs.read]


def destroy_two(machines, workload, rng):
    for victim in rng.sample(machines, 2):
        workload.note("fault", kind="destroy", node=victim.id)
        victim.node.wipe()
    workload.await_batches(10)


def convert(folder, seed, old_program, nodes=7, cuts=8):
    """An earlier release takes writes and stops. The power then fails while this one converts the disks."""
    rng = Random(seed)
    with faulty_cluster(
        folder / "cluster", nodes, program=old_program, segment_rows=large_runs.SEGMENT_ROWS
    ) as machines:
        workload = Workload(machines.cluster.config, folder / "record", seed, patience=PATIENCE)

        def strike():
            workload.await_batches(300)
            workload.note("fault", kind="power_cut")
            for machine in machines:
                machine.node.stop()
                machine.program = shutil.which("corrowd")
                machine.control("sync_delay_ms", 50)
            for _ in range(cuts):
                if not (left := old_files(machines)):
                    break
                print(f"{left} files are still to convert", flush=True)
                for machine in machines:
                    machine.start()
                eventually(lambda left=left: old_files(machines) < left)
                time.sleep(rng.uniform(0, 0.3))
                machines.cut_power(machines)
            for machine in machines:
                machine.control("sync_delay_ms", 0)
                machine.start()
            machines.recover(PATIENCE)
            assert not old_files(machines)
            workload.note("calm")
            destroy_two(machines, workload, rng)

        workload.run(strike, CLIENTS)
    return checker.check(folder / "record")


def old_files(machines):
    paths = [path for machine in machines for path in machine.fragments()]
    return sum(path.stem.isdigit() and path.suffix[1:].isdigit() for path in paths)


def shorten(folder, seed, episodes=7):
    """Machines come back with shorter extents, and no scrub finds what their start did not."""
    rng, settings = Random(seed), {"scrub_pause_seconds": 3600, "scrub_bytes_per_second": 1}
    with faulty_cluster(folder / "cluster", **settings) as machines:
        workload = Workload(machines.cluster.config, folder / "record", seed, patience=PATIENCE)

        def strike():
            workload.await_batches(100)
            for hand in itertools.repeat(["short_extents"] * 2, episodes):
                schedule.run_episode(machines, workload, hand, rng.random(), hold=(0.3,))
            destroy_two(machines, workload, rng)

        workload.run(strike, [Workload.write_whole_runs])
    return checker.check(folder / "record")


def grow(folder, seed, episodes=6):
    """Five machines join seven, and others fail while the copied records are recoded. Also returns the
    most bytes that the nodes had recoded, as seen after an episode."""
    rng, settings = (
        Random(seed),
        {"segment_rows": large_runs.SEGMENT_ROWS, "repair_bytes_per_second": 4 << 20},
    )
    with faulty_cluster(folder / "cluster", 12, late=5, **settings) as machines:
        workload = Workload(machines.cluster.config, folder / "record", seed, 3000, patience=PATIENCE)
        recoded = []

        def strike():
            workload.await_batches(300)
            machines.add_late_ones()
            for _ in range(episodes):
                hand = (
                    ["power_cut"]
                    if rng.random() < 0.3
                    else rng.sample(["kill", "pause", "wipe", "isolate"], 2)
                )
                schedule.run_episode(machines, workload, hand, rng.random(), hold=(2, 6))
                time.sleep(rng.uniform(3, 6))  # Recoding starts once a volume has been left alone.
                with machines.cluster.connect() as db:
                    nodes = db.status()["nodes"]
                recoded.append(sum((node["counters"] or {}).get("recoded_bytes", 0) for node in nodes))
            destroy_two(machines, workload, rng)

        workload.run(strike, CLIENTS)
    return checker.check(folder / "record"), max(recoded)
