"""The harsh workload under faults, at each stage of an upgrade from the release before."""

import shutil
from random import Random

import corrow

from tests.waiting import eventually

from . import checker, large_runs, schedule
from .harsh import HarshWorkload
from .machines import faulty_cluster
from .record import Record
from .test_upgrade import rows_left
from .transitions import PATIENCE, destroy_two

WHILE_MIXED = [["kill", "pause"], ["wipe", "isolate"], ["power_cut"], ["flip_bytes", "mute"]]
ONCE_FINALISED = [["power_cut_and_disks"], ["flip_bytes", "kill"]]
# What each release says to a live time with a quality, until the upgrade is finalised.
TOO_EARLY = {"InputError": "unknown key `quality`", "ConflictError": "`quality` needs the upgrade"}


def run(folder, seed, old_program, nodes=7):
    rng, settings = Random(seed), {"segment_rows": large_runs.SEGMENT_ROWS}
    with (
        faulty_cluster(folder / "cluster", nodes, program=old_program, **settings) as machines,
        machines.cluster.connect(timeout=PATIENCE) as db,
    ):
        workload = HarshWorkload(machines.cluster.config, folder / "record", seed, patience=PATIENCE)
        with_key, workload.ties = workload.ties, {"trust_numbers": True}  # Old nodes take no key.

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
                machine.control(
                    "sync_delay_ms", 150
                )  # Until the power fails, so that it meets the conversion.
            with workload.record.call("finalise"):
                db.action("finalise", release=corrow.__version__)
            workload.ties = with_key
            print(f"{eventually(lambda: rows_left(db))} rows are to be converted", flush=True)
            suffer(ONCE_FINALISED)
            eventually(lambda: rows_left(db) == 0, PATIENCE)
            destroy_two(machines, workload, rng)

        workload.run(strike)
    problems = check(folder / "record")
    assert Record(folder / "record").answered(*checker.LIVE_TIMES), "no live time was compared"
    return problems


def check(directory):
    """Live time must be refused before `finalise`, and is judged as usual after it."""
    record = Record(directory)
    (finalise,) = record.sent("finalise")

    def is_too_early(call):
        if call["op"] not in checker.LIVE_TIMES or call["start"] > finalise["end"]:
            return False
        error = call.get("error", {})
        return error.get("kind") in TOO_EARLY and TOO_EARLY[error["kind"]] in error["message"]

    return [each for each in checker.check(directory) if not is_too_early(each.call)] + [
        checker.Violation(checker.HONEST, call, "answered before the upgrade was finalised")
        for call in record.answered(*checker.LIVE_TIMES)
        if call["end"] < finalise["start"]
    ]
