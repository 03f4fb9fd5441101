"""Seeded schedules of faults, run against the workload.

A schedule is a series of episodes. In each, two machines or the whole cluster fail, are mended, and regain
full redundancy, so it never asks for more than the promises cover.
"""

import itertools
import random
import time
from contextlib import ExitStack

from . import checker, friends, large_runs
from .faults import (
    CATALOG_FAULTS,
    CLUSTER_FAULTS,
    DISK_FAULTS,
    FAULTS,
    FIREWALL_FAULTS,
    SLOW_FAULTS,
    two_slow_disks,
)
from .harsh import HarshWorkload
from .machines import NoRecovery, faulty_cluster
from .workload import Workload

OF_ONE = FAULTS | FIREWALL_FAULTS | DISK_FAULTS | CATALOG_FAULTS | SLOW_FAULTS
OF_SEVERAL = CLUSTER_FAULTS | {"two_slow_disks": two_slow_disks}
LAST_KINDS = [*DISK_FAULTS, "two_slow_disks"]
KINDS = [*FAULTS, *CLUSTER_FAULTS, *FIREWALL_FAULTS, *LAST_KINDS, *CATALOG_FAULTS]
AGAINST_LANES = ["kill", "crash", "pause", "isolate", "unplug", "mute", "wipe", "full_disk", "block_inbound"]


def episodes(rng, kinds):
    """Endless lists of kinds. Every kind comes up before any comes up again."""
    while True:
        deck = rng.sample(kinds, len(kinds))
        single = [kind for kind in deck if kind in FAULTS]
        hands = [single[i : i + 2] for i in range(0, len(single), 2)]
        hands += [[kind] for kind in deck if kind in CLUSTER_FAULTS]
        yield from rng.sample(hands, len(hands))


def plan(seed, kinds, count):
    """Each episode's kinds and seed. Firewalls follow the `count` others, so that no seed's draws depend on
    them: one for every four, each beside any fault of one machine."""
    rng, kinds = random.Random(seed), [kind for kind in kinds if kind not in LAST_KINDS]
    walls = [kind for kind in kinds if kind in FIREWALL_FAULTS]
    if rest := [kind for kind in kinds if kind not in walls]:
        for hand in itertools.islice(episodes(rng, rest), count):
            yield hand, rng.random()
        count //= 4
    for wall in itertools.islice(itertools.cycle(rng.sample(walls, len(walls))), count):
        yield [wall, rng.choice([kind for kind in kinds if kind not in CLUSTER_FAULTS])], rng.random()


def aimed_plan(seed, kinds, count):
    """Episodes whose first fault hits the gateway of a load that is in its lanes."""
    rng, kinds = random.Random(f"lanes {seed}"), [kind for kind in kinds if kind in AGAINST_LANES]
    for kind in itertools.islice(itertools.cycle(rng.sample(kinds, len(kinds))), count):
        yield [kind, rng.choice(kinds)], rng.random()


def last_plan(seed, kinds, count):
    """Episodes of slow disks and short extents: one for every four others, if there are others."""
    rng, last = random.Random(f"disks {seed}"), [kind for kind in kinds if kind in LAST_KINDS]
    count = count if len(last) == len(kinds) else count // 4
    for kind in itertools.islice(itertools.cycle(rng.sample(last, len(last))), count):
        yield [kind] * (1 if kind in OF_SEVERAL else 2), rng.random()


def rot_plan(seed, kinds, count):
    """Rot in the catalog, beside any fault of one machine: once for every four other episodes, if any."""
    rng, others = random.Random(f"rot {seed}"), [kind for kind in kinds if kind not in CATALOG_FAULTS]
    for rot in [kind for kind in kinds if kind in CATALOG_FAULTS] * (count // 4 if others else count):
        yield [rot, rng.choice([kind for kind in others if kind in FAULTS] or [*FAULTS])], rng.random()


def victims(machines, rng):
    """Two machines. Half the time one of them leads the catalog, which a blind draw would seldom hit."""
    drawn, place = rng.sample(machines, 2), rng.randrange(4)
    with machines.cluster.connect() as db:
        leader = db.status(counters=False)["catalog"]["leader"]
    if place < 2 and leader is not None and machines[leader] not in drawn:
        drawn[place] = machines[leader]
    return drawn


def run_episode(machines, workload, kinds, seed, hold, at_lanes=False):
    rng = random.Random(seed)
    seconds, drawn = rng.choice(hold), victims(machines, rng)
    if at_lanes and (address := workload.await_lanes()):
        gateway = next(machine for machine in machines if machine.node.address == address)
        drawn = [gateway, *(machine for machine in drawn if machine is not gateway)]
    with ExitStack() as mend:
        for kind, victim in zip(kinds, drawn, strict=False):
            choices = random.Random(rng.random())  # Its own, since what it draws depends on the disk.
            time.sleep(rng.choice([0, 0, 0.3]))
            if kind in OF_SEVERAL:
                workload.note("fault", kind=kind, seconds=seconds)
                mend.enter_context(OF_SEVERAL[kind](machines, choices))
            else:
                workload.note("fault", kind=kind, seconds=seconds, node=victim.id)
                mend.enter_context(OF_ONE[kind](machines, victim, choices))
        time.sleep(seconds)
    workload.note("mend")
    machines.recover(workload.patience)
    rng.choice(machines).copy_disk()
    workload.note("calm")
    time.sleep(0.5)


def run(
    folder,
    seed,
    count,
    kinds=KINDS,
    nodes=7,
    hold=(0.3, 2, 6, 9),
    patience=180,
    large=False,
    aimed=0,
    harsh=False,
    clients=Workload,
    **settings,
):
    """Runs `count` episodes on a new cluster, and returns the problems. Records in folder/record.

    With `large`, `aimed` more follow, against lanes.
    """
    problems, others = [], [kind for kind in kinds if kind not in CATALOG_FAULTS]
    if large or harsh:
        settings["segment_rows"] = large_runs.SEGMENT_ROWS
    with faulty_cluster(folder / "cluster", nodes, **settings) as machines:
        clients = HarshWorkload if harsh else clients
        workload = clients(machines.cluster.config, folder / "record", seed, patience=patience, large=large)
        workload.more_clients += friends.CLIENTS

        def strike():
            workload.note("calm")
            time.sleep(1)
            workload.note("unsettled")
            for machine in machines:
                machine.copy_disk()
            try:
                for hand, draw in plan(seed, others, count):
                    run_episode(machines, workload, hand, draw, hold)
                for hand, draw in aimed_plan(seed, others, aimed):
                    run_episode(machines, workload, hand, draw, hold, at_lanes=True)
                for hand, draw in last_plan(seed, others, count):
                    run_episode(machines, workload, hand, draw, hold)
                for hand, draw in rot_plan(seed, kinds, count):
                    run_episode(machines, workload, hand, draw, hold)
            except NoRecovery as error:
                problems.append(f"no recovery from {hand}: {error}")

        workload.run(strike)
    return problems + checker.check(folder / "record")
