"""The harsh workload while skims are damaged or half read, and while searches overload the cluster."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from random import Random

import corrow

from tests.extents import HEADER, fragments_in

from . import analysts, checker, large_runs, schedule, traffic
from .faults import controlled, flipped, rot
from .harsh import HarshWorkload
from .machines import faulty_cluster
from .transitions import PATIENCE, destroy_two

ALL_FOOTER_BYTES, FLOODERS = 64 << 10, 64


def flip_skims(path, file, rng):
    """One byte in each segment's last quarter, so that some of its skims can be read and some can't."""
    for each in fragments_in(path):
        if not each.is_raw and each.size > ALL_FOOTER_BYTES:
            place = each.start + HEADER.size + rng.randrange(each.size * 3 // 4, each.size)
            before = os.pread(file, 1, place)
            os.pwrite(file, flipped(before, rng), place)
            yield partial(os.pwrite, file, before, place)


def restart(machines, victims):
    machines.cut_power(victims)
    for victim in victims:
        victim.start()


@contextmanager
def damaged_skims(machines, workload, rng):
    """Two machines start with no skim in memory, and none whole on disk."""
    with ExitStack() as mend:
        for victim in rng.sample(machines, 2):
            restart(machines, [victim])
            mend.enter_context(rot(victim, flip_skims, rng))
        yield


@contextmanager
def half_read_skims(machines, workload, rng):
    """Two machines read slowly, and lose power three times before they have read their skims."""
    with ExitStack() as mend:
        for victim in (victims := rng.sample(machines, 2)):
            mend.enter_context(controlled(victim, "read_delay_ms", 20))
        for _ in range(3):
            restart(machines, victims)
            time.sleep(rng.uniform(2, 5))
        yield


@contextmanager
def overload(machines, workload, rng):
    """Scans come faster than the disks can serve them, and one machine loses power meanwhile."""
    calm = threading.Event()

    def flood(seed):
        db, rng = workload.connect(traffic.READER_TIMEOUT), Random(seed)
        while not calm.is_set():
            with suppress(corrow.Error):
                snapshot = workload.describe(db)
                start = rng.randrange(workload.start, snapshot.watermark)
                spec = {"prompt": "energy < 0.5", "times": [[start, start + 30 * analysts.SECOND]]}
                with workload.record.call("count", snapshot=snapshot.id, search=spec, reach=0) as answer:
                    answer["count"] = snapshot.count(**spec, skims=False)

    with ThreadPoolExecutor(FLOODERS) as pool, ExitStack() as mend:
        mend.callback(calm.set)
        for machine in machines:
            mend.enter_context(controlled(machine, "read_delay_ms", 50))
        floods = pool.map(flood, [rng.random() for _ in range(FLOODERS)])
        time.sleep(5)
        restart(machines, rng.sample(machines, 1))
        yield
    list(floods)


def refusals(machines):
    with machines.cluster.connect() as db:
        return sum((node["counters"] or {}).get("searches_refused", 0) for node in db.status()["nodes"])


def run(folder, seed, nodes=7, rounds=2, **settings):
    """Also returns how many searches the nodes had refused for overload, at most."""
    rng, refused = Random(seed), []
    with faulty_cluster(
        folder / "cluster", nodes, segment_rows=large_runs.SEGMENT_ROWS, **settings
    ) as machines:
        workload = HarshWorkload(machines.cluster.config, folder / "record", seed, patience=PATIENCE)

        def strike():
            workload.await_batches(60)
            for _ in range(rounds):
                for fault in [damaged_skims, half_read_skims, overload]:
                    workload.note("fault", kind=fault.__name__)
                    with fault(machines, workload, Random(rng.random())):
                        time.sleep(8)
                    machines.recover(PATIENCE)
                    refused.append(refusals(machines))
                    workload.note("calm")
                schedule.run_episode(machines, workload, ["power_cut"], rng.random(), hold=(2,))
            destroy_two(machines, workload, rng)

        workload.run(strike)
    return checker.check(folder / "record"), max(refused)
