"""All of the catalog is lost in a power cut under load, while disks are empty, old, late or absent."""

import itertools
import shutil
import time
from functools import partial
from random import Random

from corrow import ConflictError
from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.waiting import eventually

from . import large_runs, owners, together, write_off
from .faults import power_cut
from .harsh import HarshWorkload
from .machines import faulty_cluster
from .transitions import CLIENTS, PATIENCE, destroy_two
from .workload import Workload

FOUNDERS = 7
DISKS = ["empty", "old", "late", "absent"]


class Trial:
    def __init__(self, machines, workload, rng, backup):
        self.machines, self.workload, self.rng, self.backup = machines, workload, rng, backup

    def strike(self, count=None):
        """With a `count`, only so many of the eight rounds."""
        rounds = list(itertools.product(DISKS, [True, False]))
        for disks, has_backup in self.rng.sample(rounds, count) if count else rounds:
            print(f"{disks} disks, {'an old' if has_backup else 'no'} backup", flush=True)
            self.round(disks, has_backup)
        self.workload.await_batches(100)  # Long enough for the nodes to delete what they take to be spare.
        destroy_two(self.machines, self.workload, self.rng)

    def round(self, disks, has_backup, change=lambda: None):
        victims = list(self.machines) if disks == "late" else self.rng.sample(self.machines, 2)
        for victim in victims if disks == "old" else []:
            victim.copy_disk()
        self.workload.await_batches(30)
        if has_backup:
            probes.command(self.machines.cluster, "backup", self.backup)
        else:
            self.backup.write_text("no backup\n")
        change()
        self.workload.await_batches(100)
        self.lose_the_catalog(disks, victims)
        with self.machines.cluster.connect(timeout=PATIENCE) as db:
            if disks == "late":
                time.sleep(self.rng.uniform(5, 10))
                self.mount(victims)
            self.cut_the_recovery_short(db)
            if disks == "absent":
                eventually(lambda: self.write_off(db), PATIENCE)
                self.workload.await_batches(30)
                self.mount(victims)
            else:
                eventually(lambda: probes.has_agreed(db), PATIENCE)
            self.workload.await_batches(1)
            self.machines.recover(PATIENCE)
            eventually(lambda: self.agree(db), PATIENCE)
        self.workload.note("calm")

    def lose_the_catalog(self, disks, victims):
        self.workload.note("fault", kind="power_cut_and_disks")
        with power_cut(self.machines, self.rng):
            self.workload.note("catalog_lost")
            self.workload.catalogs_lost += 1
            for victim in victims:
                {"empty": victim.node.wipe, "old": victim.restore_disk}.get(disks, victim.unmount)()
            for machine in self.machines:
                shutil.rmtree(machine.node.data / "etcd", ignore_errors=True)
            for machine in self.machines[:FOUNDERS]:
                (machine.node.data / "etcd").mkdir(parents=True)
                shutil.copy(self.backup, machine.node.data / "etcd/restore.db")

    def mount(self, victims):
        for victim in victims:
            victim.mount()

    def restore_status(self, db):
        """A node that has not joined knows none."""
        return eventually(lambda: db.status(counters=False).get("restore"), PATIENCE)

    def cut_the_recovery_short(self, db):
        self.restore_status(db)
        time.sleep(self.rng.uniform(0, 1))
        if self.restore_status(db)["recovery"]:
            self.workload.note("fault", kind="power_cut")
            self.machines.cut_power(self.machines)
        for machine in self.machines:
            machine.start()

    def write_off(self, db):
        """Agrees to do without the absent disks, and to no other doubt. True once it has recovered."""
        return probes.has_agreed(db, lambda doubt: doubt.startswith("node "))

    def agree(self, db):
        """True once nothing is left to agree to."""
        if restore := db.status(counters=False)["restore"]:
            try:
                db.action("agree_to_restore", **restore)
            except ConflictError as error:
                if "in doubt" not in str(error):  # The next status has that doubt.
                    raise
        return not restore


class ChangingTrial(Trial):
    """The cluster changes between each backup and the loss of its catalog."""

    def strike(self):
        for change in [self.grow, *self.rng.sample([self.repair, self.retire, self.lose_and_find], 3)]:
            print(f"{change.__name__} after the backup", flush=True)
            self.round(self.rng.choice(["empty", "old"]), True, change)
        destroy_two(self.machines, self.workload, self.rng)

    def lose_the_catalog(self, disks, victims):
        super().lose_the_catalog(disks, [victim for victim in victims if victim in self.machines])

    def grow(self):
        """Some founders' lists never name the new nodes."""
        self.machines.add_late_ones()
        for machine in self.rng.sample(self.machines[:FOUNDERS], self.rng.randint(1, FOUNDERS)):
            path = machine.node.folder / "nodes.toml"
            listing = read_toml(path)
            path.unlink()  # It is a hard link.
            write_toml(path, listing | {"node": listing["node"][:FOUNDERS]})

    def await_repair(self, victim):
        """Its seat in the catalog may stay empty, since the leader's list may lack the spare nodes."""

        def is_repaired():
            status = db.status(counters=False)
            down = [node["id"] for node in status["nodes"] if node["state"] == "down"]
            return victim.id in down and not status["redundancy"]["degraded_volumes"]

        with self.machines.cluster.connect(timeout=PATIENCE) as db:
            eventually(is_repaired, PATIENCE)

    def repair(self):
        victim = self.rng.choice(self.machines)
        self.workload.note("fault", kind="destroy", node=victim.id)
        victim.node.wipe()
        self.await_repair(victim)
        victim.start()
        self.machines.recover(PATIENCE)

    def retire(self):
        cluster, victim = self.machines.cluster, self.machines.pop()
        self.workload.note("fault", kind="destroy", node=victim.id)
        write_off.command(cluster, "drain", victim.id, "--wait")
        victim.node.wipe()
        self.await_repair(victim)
        write_off.command(cluster, "remove-node", victim.id)

    def lose_and_find(self):
        site = write_off.LocalSite(self.machines, "index")
        note_fault = partial(self.workload.note, "fault", kind="power_cut")
        with self.workload.record.call("written_off"), site.connect(timeout=PATIENCE) as db:
            write_off.lose_until_written_off(site, db, PATIENCE, note_fault)


def run(folder, seed, nodes=7, harsh=False, changes=False, owning=False, publishing=False, rounds=None):
    settings = {"segment_rows": large_runs.SEGMENT_ROWS}
    shape = {"nodes": FOUNDERS + 3, "late": 3} if changes else {"nodes": nodes, "disks": 1}
    with faulty_cluster(folder / "cluster", **shape, **settings) as machines:
        clients = HarshWorkload if harsh else owners.RestoredOwnersWorkload if owning else Workload
        clients = together.RestoredTogetherWorkload if publishing else clients
        workload = clients(machines.cluster.config, folder / "record", seed, patience=PATIENCE)
        trial = (ChangingTrial if changes else Trial)(machines, workload, Random(seed), folder / "backup.db")
        strike = trial.strike if changes else partial(trial.strike, rounds)
        workload.run(strike, None if harsh else CLIENTS + [owners.own, owners.read] * owning)
    return together.check(folder / "record")
