"""Three machines are given up for lost under load, and turn up after all."""

import time
from collections import Counter, defaultdict
from contextlib import suppress

import corrow
import numpy as np

from . import checker, large_runs
from .machines import SETTINGS, NoRecovery, faulty_cluster, wait_for_redundancy
from .workload import Workload


def holders_of_fullest_volume(machines, tier):
    holders, files = defaultdict(list), Counter()
    for machine in machines:
        volumes = Counter(int(path.parent.name, 16) for path in machine.fragments())
        files += volumes
        for volume in volumes:
            holders[volume].append(machine)
    return holders[
        max((v for v in files if v % 2 == (tier == "raw") and len(holders[v]) == 3), key=files.get)
    ]


def write_off(machines, db, lost):
    """As the runbook says. Returns once the rest has its full redundancy."""
    for machine in lost:
        db.action("drain", node=machine.id)
    deadline = time.monotonic() + 60
    while not db.status()["redundancy"]["written_off_objects"]:
        assert time.monotonic() < deadline, "nothing was written off"
        time.sleep(1)
        db.action("write_off")
    wait_for_redundancy(machines.cluster, [machine.id for machine in machines if machine not in lost])


def misreported_losses(db):
    """`losses` must name just the runs whose search or fetch fails."""
    snapshot = db.snapshot()
    said = {each["run"]: "events" if each["events"] else "records" for each in snapshot.losses()}
    found = {}
    for run in snapshot.runs:
        with suppress(corrow.ConflictError):
            found[run] = "events"
            addresses = snapshot.search(runs=[run]).table["prompt_address"]
            found[run] = "records"
            list(db.fetch(addresses))
            del found[run]
    return [] if said == found else [f"the losses are {found}, but are reported as {said}"]


def lose_and_find(folder, tier="index", patience=120):
    """Returns the problems. Records in folder/record."""
    problems = []
    with faulty_cluster(folder / "cluster", 9) as machines, machines.cluster.connect() as admin:
        workload = Workload(machines.cluster.config, folder / "record", seed=0, patience=patience)

        def strike():
            db, run = workload.connect(patience), large_runs.RUNS[0]
            workload.await_batches(20)
            table = large_runs.events(np.random.default_rng(0), run, next(workload.editions), True)
            workload.describe(db, workload.upload(db, "load", run, table).id)  # It makes the fullest volumes.
            lost = holders_of_fullest_volume(machines, tier)
            rest = [machine for machine in machines if machine not in lost]
            machines.cut_power(lost)
            with workload.record.call("written_off"):
                write_off(machines, admin, lost)
                machines.cut_power(rest)
                for machine in rest:
                    machine.start()
                with suppress(corrow.ConflictError):
                    workload.fetch(db, workload.search(workload.describe(db), {})["prompt_address"])
                problems.extend(misreported_losses(db))
                for machine in lost:
                    machine.start()
                time.sleep(SETTINGS["sweep_grace_seconds"] + 2)  # Time to delete what they must keep.
                admin.action("write_off", undo=True)
                for machine in lost:
                    admin.action("drain", node=machine.id, undo=True)
                try:
                    machines.recover(patience)
                except NoRecovery as error:
                    problems.append(f"no recovery from the write-off: {error}")

        workload.run(strike)
    return problems + checker.check(folder / "record")
