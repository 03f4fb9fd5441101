"""Holds every node's status, and `corrow wait`, against the disks and processes while machines fail.

The truth is worked out from the objects of a few loads. It errs upwards, so a violation is a real one.
"""

import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from random import Random

import corrow
import numpy as np
from corrow import cli

from tests.extents import fragments

from . import large_runs, schedule, traffic
from .checker import EVENT_ORDER
from .faults import FAULTS
from .machines import faulty_cluster
from .network import GONE, processes

RESTARTS = ["kill", "crash", "wipe", "old_disk"]
KINDS = [*RESTARTS, "pause", "isolate", "unplug", "mute", "deafen"]
DATA_FRAGMENTS, FRAGMENTS, COPIES = 7, 10, 3
SETTINGS = {"segment_rows": 10_000, "repair_bytes_per_second": 1 << 20}  # A repair lasts some seconds.


@dataclass
class Sight:
    away: set  # (node, kind, episode) for each fault that is in full effect.
    holders: dict  # By object: the nodes that have a fragment.
    members: set  # The nodes that run an etcd.

    def __or__(self, later):
        """The best that can have been true at some time between the two."""
        holders = {name: nodes | later.holders[name] for name, nodes in self.holders.items()}
        return Sight(self.away & later.away, holders, self.members | later.members)


class Truth:
    def __init__(self, machines):
        self.machines, self.away = machines, set()
        parts = Counter(name for name, _, number in self.fragments() if number > 0)
        self.is_coded = {name: name in parts for name, _, _ in self.fragments()}

    def fragments(self):
        for machine in self.machines:
            for each in fragments(machine.node.data):
                yield (each.volume, each.object), machine.id, each.index

    def look(self):
        away, holders, members = self.away.copy(), defaultdict(set), set()
        for name, node, _ in self.fragments():
            holders[name].add(node)
        for pid, node in processes(self.machines.folders).items():
            with suppress(*GONE):
                if Path(f"/proc/{pid}/comm").read_text() == "etcd\n":
                    members.add(node)
        return Sight(away, {name: holders[name] for name in self.is_coded}, members)

    def spare_fragments(self, sight):
        """For each object, how many more of its holders can fail, and how many could at first."""
        away = {node for node, *_ in sight.away}
        for name, coded in self.is_coded.items():
            needed, all_of_them = (DATA_FRAGMENTS, FRAGMENTS) if coded else (1, COPIES)
            yield len(sight.holders[name] - away) - needed, all_of_them - needed

    def tolerates(self, sight, catalog):
        """A learner may have been promoted meanwhile. A node without a quorum may say 0."""
        able = sight.members - {node for node, kind, _ in sight.away if kind != "crash"}
        seats = [set(catalog["voters"]), {*catalog["voters"], *catalog["learners"]}]
        spare_votes = max(0, *(len(voters & able) - (len(voters) // 2 + 1) for voters in seats))
        return min([spare_votes, *(spare for spare, _ in self.spare_fragments(sight))])

    @contextmanager
    def fault(self, kind, victim, episode, rng):
        with FAULTS[kind](self.machines, victim, rng):
            self.away.add(mark := (victim.id, kind, episode))
            yield
            self.away.remove(mark)


def ask_for_statuses(truth, node, stopping, tally):
    problems = []
    with truth.machines.cluster.connect(timeout=5).through(node) as db:
        while not stopping.wait(0.05):
            before, start = truth.look(), time.monotonic()
            try:
                status = db.status()
            except corrow.RetryableError:
                continue
            took, sight = time.monotonic() - start, before | truth.look()
            if not status["ready"]:
                continue
            said, true = status["redundancy"]["tolerates"], truth.tolerates(sight, status["catalog"])
            tally[f"statuses while {true} more could fail"] += 1
            if said > true:
                states = [(each["state"], each["counters"] is not None) for each in status["nodes"]]
                problems.append(
                    f"{time.strftime('%T')}: node {node} said after {took:.3f} s that {said} more can fail,"
                    f" not {true}, under {sorted(sight.away)}:"
                    f" {status['catalog']} {status['redundancy']} {states}"
                )
    return problems


def wait_for(truth, node, kind):
    """For the problems with what `corrow wait` has just vouched for."""
    cluster, before = truth.machines.cluster, truth.look()
    if status := cli.run(["--config", str(cluster.config), "--timeout", "180", "wait", str(node)]):
        return [f"`wait {node}` exited with {status}"]
    sight = truth.look()
    sight.away &= before.away
    problems = []
    if any(victim == node for victim, *_ in sight.away):
        problems.append("the node was away")
    if short := sum(spare < full for spare, full in truth.spare_fragments(sight)):
        problems.append(f"{short} objects lacked a fragment")
    if kind in RESTARTS and len(truth.machines) <= 7:
        with cluster.connect() as db:
            if node not in db.through(node).status(counters=False)["catalog"]["voters"]:
                problems.append("it had no vote")
    return [f"{time.strftime('%T')}: `wait {node}` returned after {kind}, though {each}" for each in problems]


def load(machines, runs):
    """Through several gateways, and in event order, so that no object is replaced later."""
    with machines.cluster.connect() as db:
        for run in runs:
            rng = np.random.default_rng(run)
            table = large_runs.events(rng, run, 1, with_records=False).sort_by(EVENT_ORDER)
            records = traffic.records(rng, np.full(len(table), 60))
            db.through(large_runs.RUNS.index(run)).load(table.append_column("raw", records))


def run_episode(truth, pool, number, kinds, rng):
    machines = truth.machines
    victims, mends = schedule.victims(machines, rng)[: len(kinds)], [ExitStack() for _ in kinds]
    for kind, victim, mend in zip(kinds, victims, mends, strict=True):
        mend.enter_context(truth.fault(kind, victim, number, rng))
    waits = [
        pool.submit(wait_for, truth, victim.id, kind) for kind, victim in zip(kinds, victims, strict=True)
    ]
    for mend in reversed(mends):
        time.sleep(rng.choice([0.3, 1, 3, 7]))
        mend.close()
    problems = [f"{problem}, under {kinds}" for wait in waits for problem in wait.result()]
    machines.recover()
    return problems


def run(folder, seed, hands, nodes=7, empty=False):
    """Each hand is one or two kinds, and the last is mended first. Returns the problems, and a tally.

    In an `empty` cluster only the catalog sets the limit.
    """
    rng, stopping, problems = Random(seed), threading.Event(), []
    tallies = [Counter() for _ in range(nodes)]
    with (
        faulty_cluster(folder / "cluster", nodes, **SETTINGS) as machines,
        ThreadPoolExecutor(nodes + 2) as pool,
    ):
        load(machines, [] if empty else large_runs.RUNS[:2])
        for machine in machines:
            machine.copy_disk()
        load(machines, [] if empty else large_runs.RUNS[2:])
        truth = Truth(machines)
        askers = [
            pool.submit(ask_for_statuses, truth, node, stopping, tallies[node]) for node in range(nodes)
        ]
        try:
            for number, kinds in enumerate(hands):
                problems += run_episode(truth, pool, number, kinds, rng)
        finally:
            stopping.set()
        problems += [problem for asker in askers for problem in asker.result()]
    return problems, sum(tallies, Counter())
