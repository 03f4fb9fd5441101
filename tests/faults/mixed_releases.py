"""The harsh workload under faults, at each stage of an upgrade from the release before."""

import shutil
from random import Random

import corrow

from . import checker, large_runs, schedule
from .harsh import HarshWorkload
from .machines import faulty_cluster
from .record import Record
from .transitions import PATIENCE, destroy_two

WHILE_MIXED = [["kill", "pause"], ["wipe", "isolate"], ["power_cut"], ["flip_bytes", "mute"]]
ONCE_FINALISED = [["power_cut_and_disks"], ["flip_bytes", "kill"]]


def run(folder, seed, old_program, nodes=7):
    rng, settings = Random(seed), {"segment_rows": large_runs.SEGMENT_ROWS}
    with (
        faulty_cluster(folder / "cluster", nodes, program=old_program, **settings) as machines,
        machines.cluster.connect(timeout=PATIENCE) as db,
    ):
        workload = HarshWorkload(machines.cluster.config, folder / "record", seed, patience=PATIENCE)

        def move(some):
            for machine in some:
                workload.note("fault", kind="restart", node=machine.id)
                machine.node.stop()
                machine.program = shutil.which("corrowd")
                machine.start()
                machines.recover(PATIENCE)
                workload.note("calm")

        def suffer(hands):
            for hand in hands:
                schedule.run_episode(machines, workload, hand, rng.random(), hold=(2, 6))

        def strike():
            workload.await_batches(100)
            order = rng.sample(machines, nodes)
            move(order[: nodes // 2])
            suffer(WHILE_MIXED)
            move(order[nodes // 2 :])
            for machine in machines:
                machine.copy_disk()
            with workload.record.call("finalise"):
                db.action("finalise", release=corrow.__version__)
            suffer(ONCE_FINALISED)
            destroy_two(machines, workload, rng)

        workload.run(strike)
    problems = checker.check(folder / "record")
    assert Record(folder / "record").answered(*checker.LIVE_TIMES), "no live time was compared"
    return problems
