"""Short runs that each bring about a situation which a schedule meets only by luck."""

from contextlib import suppress
from functools import partial

import corrow
import numpy as np
from corrow.database import Database

from . import checker, lane_loads, large_runs, removed_users, saved_fetches, uneven_runs
from .faults import both_ways
from .machines import faulty_cluster
from .record import Record
from .workload import Workload

PATIENCE = 120


def run(folder, situation):
    """Returns the violations. Records in folder/record."""
    with faulty_cluster(folder / "cluster") as machines:
        workload = Workload(machines.cluster.config, folder / "record", seed=0, patience=PATIENCE)
        workload.run(partial(situation, machines, workload, np.random.default_rng(0)), only=[])
    return checker.check(folder / "record")


def sent_so_far(workload, op):
    with workload.record.lock:
        return Record(workload.record.directory).sent(op)


def missed_removals(machines, workload, rng):
    """A node that has taken a token gets no word from the gateway that removes its user.

    It still follows the catalog. Three nodes take turns, since each also rereads the users now and then.
    """
    admin = workload.connect(PATIENCE)
    for node in [1, 2, 3]:
        name = f"user-{node}"
        with workload.record.call("add_user", name=name):
            config = admin.add_user(name)
        with Database(config, workload.dataset, PATIENCE).through(node) as db:
            for _ in range(2):
                removed_users.ask(workload, name, node, db)
            workload.note("fault", kind="block_peer", node=node)
            with machines.network.no_connections(both_ways([(0, node)]), ["peer_port"]):
                with workload.record.call("remove_user", name=name):
                    admin.through(0).remove_user(name)
                for _ in range(2):
                    removed_users.ask(workload, name, node, db)
    assert all("answer" in call for call in sent_so_far(workload, "use_token")[1::4])


def broken_lanes(machines, workload, rng):
    """A load's gateway loses power while it takes lanes. The client notices once the cluster has recovered,
    so the second try meets no fault."""

    def strike(call, batches):
        if batches == 10 and len(struck) < loads:
            struck.append(gateway := next(m for m in machines if m.node.address == call.node.address))
            workload.note("fault", kind="kill", node=gateway.id)
            machines.cut_power([gateway])
            gateway.start()
            machines.recover(PATIENCE)

    struck = []
    with lane_loads.early_lanes(workload, strike):
        for loads, run in enumerate(lane_loads.RUNS, 1):  # noqa: B007
            with workload.connect(PATIENCE) as db:
                lane_loads.write_run(workload, rng, db, "load", run)
    assert len(struck) == len(lane_loads.RUNS), "a load took no lanes"


def retried_slices(machines, workload, rng):
    """Each node in turn loses power just before a count that has slices for all."""
    db, run = workload.connect(PATIENCE), large_runs.RUNS[0]
    table = large_runs.events(rng, run, next(workload.editions), with_records=True)
    name, spec = workload.upload(db, "load", run, table).id, {"times": [large_runs.span_of(run)]}
    for victim in machines:
        with db.through((victim.id + 1) % len(machines)) as gateway:
            snapshot = workload.describe(gateway, name)
            workload.note("fault", kind="kill", node=victim.id)
            machines.cut_power([victim])
            with workload.record.call("count", snapshot=name, search=spec, reach=0) as answer:
                answer["count"] = snapshot.count(**spec)
        victim.start()
        machines.recover(PATIENCE)


def damaged_drafts(machines, workload, rng):
    """A fetch into each kind of file is interrupted, and resumes from a draft with a hole in a record."""
    with saved_fetches.saver(workload, rng, interrupts=lambda: not draft.exists() and not damaged) as saved:
        for kind in saved_fetches.FORMATS:
            path = workload.record.directory / f"records.{kind}"
            draft, damaged = saved_fetches.draft_of(path), False
            for _ in range(PATIENCE):
                if saved(path):
                    break
                if draft.exists() and not damaged:
                    saved_fetches.damage(draft, 10 << 20)
                    damaged = True
            assert damaged and not draft.exists()


def lacking_columns(machines, workload, rng):
    """Many searches of runs that each lack other columns."""
    db = workload.connect(PATIENCE)
    for run in uneven_runs.RUNS:
        name = workload.upload(db, "load", run, uneven_runs.events(rng, run, 1, raw_bytes=40)).id
    snapshot = workload.describe(db, name)
    for _ in range(200):
        with suppress(corrow.InputError):
            uneven_runs.ask(workload, rng, snapshot)


SITUATIONS = [missed_removals, broken_lanes, retried_slices, damaged_drafts, lacking_columns]
