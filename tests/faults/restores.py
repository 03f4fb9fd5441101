"""All of the catalog is lost in a power cut under load, while disks are empty, old, late or absent."""

import itertools
import shutil
import time
from random import Random

from tests.catalog import probes
from tests.waiting import eventually

from . import checker, large_runs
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

    def strike(self):
        for disks, has_backup in itertools.product(DISKS, [True, False]):
            print(f"{disks} disks, {'an old' if has_backup else 'no'} backup", flush=True)
            self.round(disks, has_backup)
        self.workload.await_batches(100)  # Long enough for the nodes to delete what they take to be spare.
        destroy_two(self.machines, self.workload, self.rng)

    def round(self, disks, has_backup):
        victims = list(self.machines) if disks == "late" else self.rng.sample(self.machines, 2)
        for victim in victims if disks == "old" else []:
            victim.copy_disk()
        self.workload.await_batches(30)
        if has_backup:
            probes.command(self.machines.cluster, "backup", self.backup)
        else:
            self.backup.write_text("no backup\n")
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
        restore = self.restore_status(db)
        if restore["recovery"]:
            unheard = [doubt for doubt in restore["recovery"]["doubts"] if doubt.startswith("node ")]
            db.action("agree_to_restore", id=restore["id"], doubts=unheard)
        return not restore["recovery"]

    def agree(self, db):
        """True once nothing is left to agree to."""
        if restore := db.status(counters=False)["restore"]:
            db.action("agree_to_restore", **restore)
        return not restore


def run(folder, seed, nodes=7, harsh=False):
    settings = {"segment_rows": large_runs.SEGMENT_ROWS}
    with faulty_cluster(folder / "cluster", nodes, disks=1, **settings) as machines:
        clients = HarshWorkload if harsh else Workload
        workload = clients(machines.cluster.config, folder / "record", seed, patience=PATIENCE)
        trial = Trial(machines, workload, Random(seed), folder / "backup.db")
        workload.run(trial.strike, None if harsh else CLIENTS)
    return checker.check(folder / "record")
