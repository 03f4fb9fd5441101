"""Faults of single disks, on machines that have several, under load.

Each episode begins when the status says that the last is repaired, and in the end two machines are destroyed.
The faults aim at an archive that no scrub or reader visits, so a loss that a node keeps to itself costs data.
"""

import itertools
import shutil
import time
from contextlib import ExitStack, contextmanager
from random import Random

import corrow
import pyarrow as pa

from tests.extents import extents, volume_of
from tests.ingest.events import assert_holds, make_run
from tests.waiting import eventually

from . import checker
from .faults import controlled
from .machines import faulty_cluster
from .workload import Workload

DISKS = 2
SETTINGS = {"scrub_pause_seconds": 3600, "disk_timeout_seconds": 6}


def await_state(machine, db, number, *states):
    def has_it():
        disks = db.status(counters=False)["nodes"][machine.id]["disks"]
        return disks[number + 1]["state"] in states

    eventually(has_it)


def folder_of(machine, number):
    return machine.node.folder / f"disk-{number}"


@contextmanager
def dead(machines, victim, number, db):
    """Every read and write fails. An empty disk takes its place, and the node is never restarted."""
    with controlled(victim, "dead_disks", 1 << number):
        await_state(victim, db, number, "failed")
        yield
        scrap = folder_of(victim, number).rename(victim.node.folder / "dead-data")
        await_state(victim, db, number, "absent")
    shutil.rmtree(scrap)
    victim.node.make_disks(DISKS)


@contextmanager
def forsaken(machines, victim, number, db):
    """It dies, and no operator comes. A machine can take this only once."""
    victim.control("dead_disks", 1 << number)
    await_state(victim, db, number, "failed")
    yield


@contextmanager
def hanging(machines, victim, number, db):
    with controlled(victim, "hanging_disks", 1 << number):
        await_state(victim, db, number, "failed")
        yield


@contextmanager
def unmounted(machines, victim, number, db):
    """It leaves an empty mount point, which must stay empty, through a power cut too."""
    point = folder_of(victim, number)
    away = point.rename(victim.node.folder / "unmounted-data")
    point.mkdir()
    await_state(victim, db, number, "absent")
    machines.cut_power([victim])
    victim.start()
    yield
    point.rmdir()
    away.rename(point)


@contextmanager
def swapped(machines, victim, number, db):
    """Two disks change bays while the machine is off."""
    machines.cut_power([victim])
    spare = folder_of(victim, 0).rename(victim.node.folder / "swapped-data")
    folder_of(victim, 1).rename(folder_of(victim, 0))
    spare.rename(folder_of(victim, 1))
    yield
    victim.start()


KINDS = {each.__name__: each for each in [dead, forsaken, hanging, unmounted, swapped]}
EACH_MACHINE_LOSES_ONE = [["forsaken", "forsaken"]] * 3 + [["forsaken"]]


class Archive:
    """A run in a dataset and in volumes of its own."""

    def __init__(self, machines, rng):
        self.cluster = machines.cluster
        records = pa.array([rng.randbytes(10_000) for _ in range(100)])
        self.rows = make_run(1, len(records), raw=False).append_column("raw", records)
        with self.cluster.connect("archive") as db:
            db.through(0).load(self.rows)
        machines.cut_power(machines[:1])  # Its writer then leaves those volumes.
        machines[0].start()
        machines.recover()
        self.volumes = {volume_of(path) for machine in machines for path in extents(machine.node.folder)}

    def disk_on(self, machine):
        """One that has some of it, or else the first."""
        return max(
            range(DISKS),
            key=lambda number: len(self.volumes & set(map(volume_of, extents(folder_of(machine, number))))),
        )

    def audit(self, patience):
        try:
            with self.cluster.connect("archive", timeout=patience) as db:
                assert_holds(db.snapshot(), self.rows)
        except corrow.RetryableError as error:
            return [f"the archive can't be read back: {error}"]
        return []


def run(folder, seed, hands, nodes=7, patience=180):
    """Each hand is one or two kinds, for the next machines in turn. Returns the problems."""
    rng = Random(seed)
    with (
        faulty_cluster(folder / "cluster", nodes, DISKS, **SETTINGS) as machines,
        machines.cluster.connect() as db,
    ):
        archive = Archive(machines, rng)
        workload = Workload(machines.cluster.config, folder / "record", seed, patience=patience)
        turns = itertools.cycle(rng.sample(machines, nodes))

        def episode(kinds):
            struck = [(victim, archive.disk_on(victim)) for victim in itertools.islice(turns, len(kinds))]
            with ExitStack() as mend:
                for kind, (victim, number) in zip(kinds, struck, strict=True):
                    workload.note("fault", kind=f"{kind}_disk", node=victim.id)
                    mend.enter_context(KINDS[kind](machines, victim, number, db))
                time.sleep(rng.choice([0, 1, 3]))
            workload.note("mend")
            machines.cluster.wait_ready(machines.cluster.nodes, patience)
            for kind, (victim, number) in zip(kinds, struck, strict=True):
                await_state(victim, db, number, "failed" if kind == "forsaken" else "up")
            machines.recover(patience)

        def strike():
            workload.await_batches(100)
            for kinds in hands:
                episode(kinds)
            for victim in rng.sample(machines, 2):
                workload.note("fault", kind="destroy", node=victim.id)
                victim.node.wipe()
            workload.await_batches(10)

        workload.run(strike)
        problems = archive.audit(patience)
    return problems + checker.check(folder / "record")
