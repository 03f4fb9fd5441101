"""Three machines are given up for lost under load, and turn up after all."""

import time
from collections import Counter, defaultdict
from contextlib import ExitStack, suppress
from functools import partial

import corrow
import numpy as np
from corrow import cli

from tests.extents import fragments

from . import checker, large_runs
from .faults import controlled
from .machines import SETTINGS, NoRecovery, faulty_cluster, wait_for_redundancy
from .workload import Workload

STILL_LOST = "data is unreadable, though every machine has come back with its disk"


class NothingLostError(AssertionError):
    """The three had only files that await their deletion."""


def fullest_volume(machines, tier, but):
    """With its holders."""
    holders, files = defaultdict(list), Counter()
    for machine in machines:
        volumes = Counter(each.volume for each in fragments(machine.node.data))
        files += volumes
        for volume in volumes:
            holders[volume].append(machine)
    fitting = (v for v in files.keys() - but if v % 2 == (tier == "raw") and len(holders[v]) == 3)
    volume = max(fitting, key=files.get)
    return volume, holders[volume]


class LocalSite:
    def __init__(self, machines, tier):
        self.machines, self.tier, self.lost, self.tried = machines, tier, [], set()
        self.config, self.connect = machines.cluster.config, machines.cluster.connect

    def ids(self):
        return [machine.id for machine in self.machines]

    def lose_three(self):
        volume, self.lost = fullest_volume(self.machines, self.tier, but=self.tried)
        self.tried.add(volume)
        self.machines.cut_power(self.lost)
        return [machine.id for machine in self.lost]

    def restart_the_rest(self):
        rest = [machine for machine in self.machines if machine not in self.lost]
        self.machines.cut_power(rest)
        for machine in rest:
            machine.start()

    def find_them(self):
        for machine in self.lost:
            machine.start()
        time.sleep(SETTINGS["sweep_grace_seconds"] + 2)  # Time to delete what they must keep.

    def recover(self, seconds):
        self.machines.recover(seconds)


class FullSite(LocalSite):
    """Repair has no room at first for what the three bring back. It would outrun a sweep that deletes it."""

    def find_them(self):
        with ExitStack() as mend:
            for machine in self.machines:
                if machine not in self.lost:
                    mend.enter_context(controlled(machine, "disk_full", 1))
            super().find_them()
            time.sleep(SETTINGS["sweep_grace_seconds"])  # A sweep takes several passes.


class OtherSite:
    """Any cluster. Prints each step for its operator, who answers by making a file in `folder`."""

    def __init__(self, config, folder):
        self.config, self.folder, self.connect = config, folder, partial(corrow.connect, config)

    def ask(self, step, name):
        print(f"{step} Then make the file {self.folder / name}", flush=True)
        while not (self.folder / name).exists():
            time.sleep(0.2)

    def nodes(self):
        with self.connect() as db:
            return db.status(counters=False)["nodes"]

    def ids(self):
        return [node["id"] for node in self.nodes()]

    def lose_three(self):
        self.ask(
            "Cut the power of the three nodes that have the same file in data/objects/*/extents/.", "lost"
        )
        while len(down := [node["id"] for node in self.nodes() if node["state"] == "down"]) < 3:
            time.sleep(0.2)
        return down

    def restart_the_rest(self):
        self.ask("Cut the power of the others, and start those again.", "restarted")

    def find_them(self):
        self.ask("Start the three, and wait for longer than sweep_grace_seconds.", "found")

    def recover(self, seconds):
        wait_for_redundancy(self, self.ids(), seconds)


def command(site, *words):
    assert cli.run(["--config", str(site.config), *map(str, words)]) == 0, words


def write_off(site, db, lost):
    """As the runbook says. Returns once the rest has its full redundancy."""
    for node in lost:
        command(site, "drain", node)
    deadline = time.monotonic() + 60
    while not (status := db.status())["redundancy"]["written_off_objects"]:
        down = {node["id"] for node in status["nodes"] if node["state"] == "down"}
        if down >= set(lost) and not status["redundancy"]["degraded_volumes"]:
            raise NothingLostError
        assert time.monotonic() < deadline, "nothing was written off"
        time.sleep(1)
        command(site, "write-off")
    wait_for_redundancy(site, [node for node in site.ids() if node not in lost])


def take_back(site, lost):
    site.find_them()
    command(site, "write-off", "--undo")
    for node in lost:
        command(site, "drain", node, "--undo")


def lose_until_written_off(site, db, patience, before_each=lambda: None):
    """Loses three machines, writes them off and takes them back, until that has hit some data."""
    has_lost = False
    while not has_lost:
        before_each()
        lost = site.lose_three()
        with suppress(NothingLostError):
            write_off(site, db, lost)
            has_lost = True
        take_back(site, lost)
        site.recover(patience)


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


def run(site, folder, patience):
    """Returns the problems. Records in folder/record."""
    problems, workload = [], Workload(site.config, folder / "record", seed=0, patience=patience)

    def strike():
        db, run = workload.connect(patience), large_runs.RUNS[0]
        workload.await_batches(20)
        table = large_runs.events(np.random.default_rng(0), run, next(workload.editions), True)
        workload.describe(db, workload.upload(db, "load", run, table).id)  # It makes the fullest volumes.
        lost = site.lose_three()
        with workload.record.call("written_off"):
            write_off(site, db, lost)
            site.restart_the_rest()
            with suppress(corrow.ConflictError):
                workload.fetch(db, workload.search(workload.describe(db), {})["prompt_address"])
            problems.extend(misreported_losses(db))
            take_back(site, lost)
            try:
                site.recover(patience)
            except NoRecovery as error:
                problems.append(f"no recovery from the write-off: {error}")
                if db.status(counters=False)["redundancy"]["tolerates"] < 0:
                    problems.append(STILL_LOST)

    workload.run(strike)
    return problems + checker.check(folder / "record")


def lose_and_find(folder, tier="index", patience=120, site=LocalSite):
    """On a new local cluster."""
    with faulty_cluster(folder / "cluster", 9) as machines:
        return run(site(machines, tier), folder, patience)
