"""A local cluster whose disks, clocks and network can be made to fail."""

import os
import shutil
import signal
import struct
import subprocess
import time
import tomllib
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from unittest import mock

import corrow
from corrow.local import LocalCluster
from corrow.local.node import end_all
from corrow.text_files import write_toml

from .network import BEHIND, Network
from .sync_log import SyncLog

# As in shim.cc.
CONTROLS = [
    "clock_offset_s",
    "disk_full",
    "sync_fails",
    "sync_delay_ms",
    "read_delay_ms",
    "dead_disks",
    "hanging_disks",
]
# Small segments make many edges, and short delays let repairs, sweeps and scrubs happen during a test.
SETTINGS = {
    "segment_rows": 200,
    "down_after_seconds": 2,
    "repair_delay_seconds": 2,
    "sweep_grace_seconds": 4,
    "scrub_pause_seconds": 5,
}
RECOVERY_SECONDS = 180


class NoRecovery(Exception):
    pass


def build_shim(folder):
    source = Path(__file__).with_name("shim.cc")
    subprocess.run(["g++", "-O2", "-shared", "-fPIC", "-o", folder / "shim.so", source], check=True)
    return folder / "shim.so"


class Machine:
    def __init__(self, node, shim):
        self.node, self.id, self.shim = node, node.id, shim
        self.program = shutil.which("corrowd")
        self.controls, self.sync_log = node.folder / "controls", SyncLog(node.folder / "synced")
        self.controls.write_bytes(bytes(8 * len(CONTROLS)))
        config = tomllib.loads((node.folder / "node.toml").read_text())
        write_toml(node.folder / "node.toml", config | {"listen": BEHIND})

    def start(self):
        if self.node.running:
            return
        self.sync_log.begin(self.fragments())
        faults = {
            "LD_PRELOAD": self.shim,
            "FAULT_CONTROLS": self.controls,
            "FAULT_SYNC_LOG": self.sync_log.path,
        }
        # Not through os.environ: changing that crashes gRPC's threads, which read it.
        spawn = partial(subprocess.Popen, env=os.environ | faults)
        with (
            mock.patch("corrow.local.node.subprocess", Popen=spawn, DEVNULL=subprocess.DEVNULL),
            mock.patch("corrow.local.node.shutil", which=lambda _: self.program),
        ):
            self.node.start()

    def control(self, name, value):
        with self.controls.open("r+b") as controls:
            controls.seek(8 * CONTROLS.index(name))
            controls.write(struct.pack("q", value))

    def files(self):
        disks = [self.node.data, *self.node.folder.glob("disk-*")]
        return sorted(
            Path(folder, name) for disk in disks for folder, _, names in os.walk(disk) for name in names
        )

    def fragments(self):
        """The files that hold or list them."""
        return [path for path in self.files() if path.parent.parent.name.startswith("owner-")]

    def drop_unsynced_writes(self):
        """For a stopped node. etcd's files stay whole: Go makes its system calls where no shim sees them."""
        self.sync_log.drop_unsynced(self.fragments())

    def copy_disk(self):
        """Keeps the disk as a crash now would leave it, for `restore_disk`."""
        copy = self.node.folder / "old-data"
        shutil.rmtree(copy, ignore_errors=True)
        with self.held_still():
            subprocess.run(["cp", "-a", "--sparse=always", self.node.data, copy], check=True)

    @contextmanager
    def held_still(self):
        self.node.pause()
        time.sleep(0.05)  # For system calls under way.
        yield
        self.node.resume()

    def unmount(self):
        """For a stopped node with one disk for raw records."""
        (self.node.folder / "disk-0").rename(self.node.folder / "disk-shelved")
        (self.node.folder / "disk-0").mkdir()

    def mount(self):
        (self.node.folder / "disk-shelved").replace(self.node.folder / "disk-0")

    def restore_disk(self):
        self.node.wipe()
        subprocess.run(["cp", "-a", self.node.folder / "old-data", self.node.data], check=True)


class Machines(list):
    def __init__(self, cluster, late=0):
        self.cluster = cluster
        shim = build_shim(cluster.folder)
        super().__init__(Machine(node, shim) for node in cluster.nodes)
        nodes = tomllib.loads((cluster.folder / "nodes.toml").read_text())["node"]
        self.folders = [node.folder for node in cluster.nodes]
        self.network = Network(cluster.folder / "links", nodes, self.folders)
        self.late = [self.pop() for _ in range(late)][::-1]

    def add_late_ones(self):
        self.extend(self.late)
        for machine in self.late:
            machine.start()
        self.recover()

    def cut_power(self, machines):
        end_all([machine.node for machine in machines], signal.SIGKILL)
        for machine in machines:
            machine.drop_unsynced_writes()

    def recover(self, seconds=RECOVERY_SECONDS):
        """Waits until every node serves, and data and catalog have their full redundancy."""
        self.network.check()
        for machine in self:
            if not machine.node.running:
                raise NoRecovery(f"node {machine.id} stopped by itself; see {machine.node.log}")
        try:
            self.cluster.wait_ready([machine.node for machine in self], seconds)
        except corrow.Error as error:
            raise NoRecovery(str(error)) from None
        wait_for_redundancy(self.cluster, [machine.id for machine in self], seconds)


def wait_for_redundancy(cluster, survivors, seconds=RECOVERY_SECONDS):
    """Waits until the catalog takes just `survivors` to be up, and any two more of them could go."""
    deadline, status = time.monotonic() + seconds, None
    with cluster.connect(timeout=5) as db:
        while time.monotonic() < deadline:
            with suppress(corrow.RetryableError):
                status = db.status()
                if (
                    status["ready"]
                    and [node["id"] for node in status["nodes"] if node["state"] == "up"] == survivors
                    and status["redundancy"]["degraded_volumes"] == 0
                    and status["redundancy"]["tolerates"] >= 2
                    and len(status["catalog"]["voters"]) >= min(7, len(survivors))
                    and set(status["catalog"]["voters"]) <= set(survivors)
                ):
                    return
            time.sleep(0.2)
    nodes = {node["id"]: node["state"] for node in (status or {}).get("nodes", [])}
    raise NoRecovery(f"after {seconds} s: {status and status | {'nodes': nodes}}")


@contextmanager
def faulty_cluster(folder, nodes=7, disks=None, late=0, program=None, **settings):
    """Ends the nodes whatever happens. Their data is deleted, and their logs stay.

    The last `late` of them wait for `add_late_ones`. The others start with `program`, if it is given.
    """
    cluster = LocalCluster(folder)
    cluster.configure(nodes, SETTINGS | settings, disks)
    machines = Machines(cluster, late)
    try:
        for machine in machines:
            machine.program = program or machine.program
            machine.start()
        machines.recover()
        yield machines
    finally:
        end_all(cluster.nodes, signal.SIGKILL)
        cluster.down()
        for data in [*cluster.folder.glob("node-*/*data"), *cluster.folder.glob("node-*/disk-*")]:
            shutil.rmtree(data)
        machines.network.close()
