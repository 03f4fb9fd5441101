"""The faults. Each is a context manager that strikes on the way in, and mends what it can on the way out."""

import os
import resource
import signal
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from functools import partial

import numpy as np

from tests.extents import extents, fragments_in
from tests.waiting import eventually

from . import catalog_rot
from .network import ETCD_PORTS, PORTS, processes

FAULTS = {}


def fault(strike):
    FAULTS[strike.__name__] = contextmanager(strike)
    return FAULTS[strike.__name__]


@contextmanager
def controlled(machine, name, value):
    machine.control(name, value)
    yield
    machine.control(name, 0)


@contextmanager
def cut(machines, links):
    machines.network.links.add(links, 1)
    yield
    machines.network.links.add(links, -1)


def others(machines, victim):
    return [machine.id for machine in machines if machine is not victim]


def both_ways(links):
    return [*links, *(link[::-1] for link in links)]


@fault
def kill(machines, victim, rng):
    machines.cut_power([victim])
    yield
    victim.start()


@fault
def crash(machines, victim, rng):
    """Only corrowd dies. Its etcd is left to itself."""
    os.kill(victim.node.pid, signal.SIGKILL)
    yield
    victim.start()


@fault
def pause(machines, victim, rng):
    victim.node.pause()
    yield
    victim.node.resume()


@fault
def isolate(machines, victim, rng):
    """Clients still reach the victim, which is how they could be given stale answers."""
    with cut(machines, both_ways([(victim.id, other) for other in others(machines, victim)])):
        yield


@fault
def unplug(machines, victim, rng):
    with cut(machines, both_ways([(victim.id, other) for other in [None, *others(machines, victim)]])):
        yield


@fault
def mute(machines, victim, rng):
    """The victim hears everything, clients too, and nobody hears it: commits land without an answer."""
    with cut(machines, [(victim.id, other) for other in [None, *others(machines, victim)]]):
        yield


@fault
def deafen(machines, victim, rng):
    with cut(machines, [(other, victim.id) for other in others(machines, victim)]):
        yield


@fault
def cut_some_links(machines, victim, rng):
    with cut(machines, both_ways([(victim.id, other) for other in rng.sample(others(machines, victim), 3)])):
        yield


@fault
def wipe(machines, victim, rng):
    victim.node.wipe()
    yield
    victim.start()


@fault
def old_disk(machines, victim, rng):
    victim.restore_disk()
    yield
    victim.start()


def flipped(data, rng):
    place = rng.randrange(len(data))
    return data[:place] + bytes([data[place] ^ 1 << rng.randrange(8)]) + data[place + 1 :]


def truncated(data, rng):
    return data[: rng.randrange(len(data))]


def flip_fragments(path, file, rng):
    """Half of an extent's, or one byte in half of the other files."""
    spans = [(each.start, each.size) for each in fragments_in(path)] or [(0, os.fstat(file).st_size)]
    for start, size in spans:
        if size and rng.random() < 0.5:
            place = start + rng.randrange(size)
            before = os.pread(file, 1, place)
            os.pwrite(file, flipped(before, rng), place)
            yield partial(os.pwrite, file, before, place)


def truncate_file(path, file, rng):
    """The node goes on appending where the file used to end, and may finish a frame that was cut."""

    def put_back(tail, start):
        now = os.pread(file, len(tail), start).ljust(len(tail), b"\0")
        os.pwrite(file, (np.frombuffer(tail, "u1") | np.frombuffer(now, "u1")).tobytes(), start)

    if (data := os.pread(file, os.fstat(file).st_size, 0)) and rng.random() < 0.5:
        os.ftruncate(file, size := len(truncated(data, rng)))
        yield partial(put_back, data[size:], size)


@contextmanager
def rot(victim, damage, rng):
    """Damages extents and their tables under a running node. `damage` yields how to undo each change.

    Damage that the node has not found by the end is undone. Otherwise it would add to the next two failures,
    which is more than the promises cover.
    """
    with ExitStack() as files:
        undoing = []
        with victim.held_still():
            for path in victim.fragments():
                undoing += damage(path, files.enter_context(path.open("r+b")).fileno(), rng)
        yield
        with victim.held_still():
            for undo in undoing:
                undo()


@fault
def flip_bytes(machines, victim, rng):
    with rot(victim, flip_fragments, rng):
        yield


@fault
def truncate_files(machines, victim, rng):
    with rot(victim, truncate_file, rng):
        yield


@fault
def rot_catalog(machines, victim, rng):
    """Damages every file but the fragments while the node is off."""
    machines.cut_power([victim])
    for path in sorted(set(victim.files()) - set(victim.fragments())):
        with path.open("r+b") as file:
            if head := file.read(1 << 16).rstrip(b"\0"):
                file.seek(0)
                file.write(flipped(head, rng))
                if rng.random() < 0.3:
                    file.truncate(rng.randrange(len(head)))
    yield
    victim.start()


@fault
def full_disk(machines, victim, rng):
    """The shim does not reach etcd, so a limit on the size of its files stands in."""

    def limit_etcd(size):
        for pid, node in processes(machines.folders).items():
            if node == victim.id and pid != victim.node.pid:
                with suppress(ProcessLookupError):
                    resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    with controlled(victim, "disk_full", 1):
        limit_etcd(0)
        yield
        limit_etcd(resource.RLIM_INFINITY)


@fault
def failed_sync(machines, victim, rng):
    with controlled(victim, "sync_fails", 1):
        yield
        machines.cut_power([victim])
    victim.start()


@fault
def slow_disk(machines, victim, rng):
    with controlled(victim, "sync_delay_ms", rng.choice([50, 500, 6000])):
        yield


@fault
def clock_jump(machines, victim, rng):
    with controlled(victim, "clock_offset_s", rng.choice([-86400, -3600, -5, 5, 3600, 30 * 86400])):
        yield


@contextmanager
def firewall(machines, victim, dials, ports):
    """Old connections live, and no new one is made. Short cuts then make callers give up some old ones."""
    with machines.network.no_new_connections(dials, ports):
        for _ in range(8):
            with cut(machines, [(other, victim.id) for other in others(machines, victim)]):
                time.sleep(0.33)
            time.sleep(0.7)
        yield


def inbound(machines, victim):
    return [(caller, victim.id) for caller in [None, *(machine.id for machine in machines)]]


def outbound(machines, victim):
    return [(victim.id, machine.id) for machine in machines]


def accept_none(machines, victim, rng):
    return firewall(machines, victim, inbound(machines, victim), PORTS)


def accept_none_for_etcd(machines, victim, rng):
    return firewall(machines, victim, inbound(machines, victim), ETCD_PORTS)


def dial_none(machines, victim, rng):
    return firewall(machines, victim, outbound(machines, victim), PORTS)


def block_inbound(machines, victim, rng):
    """Only the connections that the victim makes work, with the answers on them."""
    return machines.network.no_connections(
        [(other, victim.id) for other in [None, *others(machines, victim)]]
    )


def block_outbound(machines, victim, rng):
    return machines.network.no_connections([(victim.id, other) for other in others(machines, victim)])


FIREWALL_FAULTS = {
    each.__name__: each
    for each in [accept_none, accept_none_for_etcd, dial_none, block_inbound, block_outbound]
}


@contextmanager
def slow_reads(machines, victim, rng):
    with controlled(victim, "read_delay_ms", rng.choice([50, 500, 6000])):
        yield


@contextmanager
def short_extents(machines, victim, rng):
    """It comes back with half of its extents cut short, synced bytes too. Their tables stay whole."""
    machines.cut_power([victim])
    for path in extents(victim.node.data):
        if (size := path.stat().st_size) and rng.random() < 0.5:
            os.truncate(path, rng.choice([rng.randrange(size), max(0, size - rng.randrange(1, 8192))]))
    yield
    victim.start()


DISK_FAULTS = {each.__name__: each for each in [slow_reads, short_extents]}


@contextmanager
def rot_records(machines, victim, rng):
    """Bits flip in the values or the revisions of a running member's records.

    It can't be undone, so the end waits for the member to be replaced, lest it add to the next two failures.
    """
    node, database = victim.node, catalog_rot.database_of(victim.node)
    seated = catalog_rot.times_seated(node)
    with victim.held_still():
        votes = len(processes([node.folder])) > 1 and database.exists()
        if votes:
            keys = [key for key in catalog_rot.keys_in(database.read_bytes()) if rng.random() < 0.5]
            catalog_rot.flip(node, keys, rng.choice(["revision", "value"]))
    yield
    with suppress(AssertionError):  # The member may have been writing those pages anew.
        eventually(lambda: not votes or catalog_rot.times_seated(node) > seated, 30)


CATALOG_FAULTS = {"rot_records": rot_records}


@contextmanager
def stutter(machines, victim, rng):
    """The victim gets a small part of the time, and is never silent for long enough to be down."""
    well, stop = threading.Event(), rng.choice([0.05, 0.3, 0.8])

    def work():
        while not well.wait(stop / 10):
            victim.node.pause()
            time.sleep(stop)
            victim.node.resume()

    (thread := threading.Thread(target=work)).start()
    try:
        yield
    finally:
        well.set()
        thread.join()


def slow_link(machines, victim, rng):
    links = both_ways([(victim.id, other) for other in [None, *others(machines, victim)]])
    return machines.network.slowed(links)


SLOW_FAULTS = {each.__name__: each for each in [stutter, slow_link]}


@contextmanager
def two_slow_disks(machines, rng):
    """A third disk lags and recovers first, so the others hold something against three."""

    def slowed(mend, victim):
        for control in ["sync_delay_ms", "read_delay_ms"]:
            mend.enter_context(controlled(victim, control, delay))

    (third, *two), delay = rng.sample(machines, 3), rng.choice([500, 2000, 12_000])
    with ExitStack() as mend:
        slowed(mend, third)
        time.sleep(3)
    with ExitStack() as mend:
        for victim in two:
            slowed(mend, victim)
        time.sleep(6)
        yield


@contextmanager
def split(machines, rng):
    """The cluster falls into two halves, and clients reach both."""
    order = rng.sample([machine.id for machine in machines], len(machines))
    half = len(order) // 2
    with cut(machines, both_ways([(a, b) for a in order[:half] for b in order[half:]])):
        yield


@contextmanager
def power_cut(machines, rng):
    """Every machine at once, with syncs under way. They come back in any order."""
    for machine in machines:
        machine.control("sync_delay_ms", 150)
    time.sleep(1)
    machines.cut_power(machines)
    for machine in machines:
        machine.control("sync_delay_ms", 0)
    yield
    for machine in rng.sample(machines, len(machines)):
        machine.start()
        time.sleep(rng.choice([0, 0, 0.1, 1]))


@contextmanager
def power_cut_and_disks(machines, rng):
    """After a power cut, two machines come back with old or empty disks."""
    with power_cut(machines, rng):
        for machine in rng.sample(machines, 2):
            rng.choice([machine.restore_disk, machine.node.wipe])()
        yield


@contextmanager
def stale_quorum(machines, rng):
    """Only a bare quorum of the catalog's voters holds the last commits when the power fails. Two of them
    return on old disks and could form a quorum with those that missed the commits. The other two start last.
    """
    with machines.cluster.connect() as db:
        catalog = db.status()["catalog"]
    voters = [machines[each] for each in rng.sample(catalog["voters"], len(catalog["voters"]))]
    voters.sort(key=lambda machine: machine.id == catalog["leader"])
    behind, stale, last = voters[: len(voters) // 2], voters[len(voters) // 2 : -2], voters[-2:]
    for machine in stale:
        machine.copy_disk()
    machines.cut_power(behind)
    time.sleep(2.5)  # Long enough for commits, and too short for the dead to lose their votes.
    machines.cut_power(machines)
    for machine in stale:
        machine.restore_disk()
    for machine in machines:
        if machine not in last:
            machine.start()
    time.sleep(4)
    yield
    for machine in last:
        machine.start()


@contextmanager
def storm(machines, rng):
    """Two machines lose their disks. While they are repaired and regain their votes, faults that destroy
    nothing hit up to four machines at a time, or the power fails."""
    for victim in rng.sample(machines, 2):
        rng.choice([victim.restore_disk, victim.node.wipe])()
        victim.start()
    for _ in range(6):
        time.sleep(rng.uniform(0, 1.5))
        with ExitStack() as mend:
            if rng.random() < 0.2:
                mend.enter_context(power_cut(machines, rng))
                continue
            for victim in rng.sample(machines, rng.randint(1, 4)):
                strike = rng.choice([kill, crash, pause, isolate, mute, deafen, cut_some_links])
                mend.enter_context(strike(machines, victim, rng))
            time.sleep(rng.uniform(0, 3))
    yield


CLUSTER_FAULTS = {
    each.__name__: each for each in [split, power_cut, power_cut_and_disks, stale_quorum, storm]
}
