"""relays.py FOLDER list|flood|stalls: the figures of journal/decisions/relays.md.

`list` and `flood` need crowd.cc.
"""

import itertools
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
from corrow.local import LocalCluster

from tests.catalog import probes
from tests.catalog.test_process import member_of

folder, what = sys.argv[1:]


def used(pid):
    """CPU seconds, and MB of its own."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    own = Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0]
    return (int(fields[11]) + int(fields[12])) / 100, int(own) / 1000


def crowd(*arguments):
    voters = [cluster.nodes[k] for k in probes.catalog(cluster)["voters"]]
    pids = [[node.pid, member_of(node)] for node in voters]
    samples = []
    command = ["crowd", cluster.nodes[-1].folder / "node.toml", *map(str, arguments)]
    with subprocess.Popen(command) as process:
        while process.poll() is None:
            samples.append([[used(pid) for pid in pair] for pair in pids])
            time.sleep(0.2)
    cpu, mb = np.moveaxis(np.array(samples), -1, 0)
    print(
        arguments,
        "a voter's corrowd, etcd: CPU",
        (cpu[-1] - cpu[0]).mean(0),
        "MB at first",
        mb[0].max(0),
        "at most",
        mb.max((0, 1)),
    )


def append():
    with cluster.connect().through(10).open_run(1) as live:
        for event in itertools.count():
            now, start = time.time_ns(), time.monotonic()
            live.append({"time": [now], "event": [event], "run": [1]}, until=now + 1)
            took.append(1000 * (time.monotonic() - start))
            time.sleep(0.05)


def say(label, seconds=0):
    time.sleep(seconds)
    print(
        label,
        len(took),
        "appends, ms: p50, p99, most",
        np.percentile(took or [np.nan], [50, 99, 100]).round(1),
        flush=True,
    )
    took.clear()


def stall(label, pids):
    took.clear()
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(3.5)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    say(label, 1)
    time.sleep(9)


took = []
with (
    LocalCluster.up(folder, 12, {"cores": 2, "cache_bytes": 32 << 20}) as cluster,
    socket.socket() as refusing,
):
    cluster.nodes[-1].stop()
    if what == "list":
        refusing.bind(("127.0.0.1", 0))
        cluster.connect().load({"run": [20000], "event": [0], "time": [time.time_ns()], "energy": [1.0]})
        sizes = [
            "--runs=10960",
            "--reprocessed=2740",
            "--holders=1000",
            f"--port={refusing.getsockname()[1]}",
        ]
        subprocess.run(["fill_catalog", cluster.nodes[0].folder / "node.toml", *sizes], check=True)
        print(probes.catalog(cluster))
        probes.kill(cluster)
        cluster.start()
        cluster.nodes[-1].stop()
        probes.wait_for(cluster, lambda status: len(status["following"]) == 7 and 11 not in status["voters"])
        crowd("list", 993)
    else:
        threading.Thread(target=append, daemon=True).start()
        say("warming", 3)
        say("alone", 10)
    if what == "flood":
        for mode in "relayed", "direct":
            crowd(mode, 993, 15)
            say("beside it")
            say("the next 5 s", 5)
    if what == "stalls":
        for _ in range(3):
            for label in "the relay's member", "the relay", "the relay and the leader":
                status = probes.catalog(cluster)
                relay, leader = cluster.nodes[status["voters"][10 % 7]], cluster.nodes[status["leader"]]
                pids = [member_of(relay), relay.pid, member_of(leader), leader.pid]
                stall(label, pids[: 1 if "member" in label else 4 if "leader" in label else 2])
shutil.rmtree(folder)
