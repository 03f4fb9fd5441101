"""How long the catalog stalls, and takes to heal, when nodes fail.

    ./dev run python -m experiments.catalog.failover DIR [REPEATS]

Every surviving node is asked in a loop for a linearizable read or a commit. A stall is the longest time in
which one of them gave no answer.
"""

import os
import shutil
import statistics
import sys
import threading
import time
from contextlib import suppress

from corrow import RetryableError
from corrow.config import Config, new_token
from corrow.local import LocalCluster
from corrow.wire import Call, Node, encode

from tests.catalog import probes


def longest_stall(cluster, survivors, fault):
    config, stop, stalls = Config.read(cluster.config), threading.Event(), []

    def ask(node):
        gateway, last = Node(cluster.nodes[node].address, config), time.monotonic()
        while not stop.wait(0.002):
            user = {"name": new_token()[:16], "role": "read", "token": new_token()}
            with suppress(RetryableError):
                Call(gateway).action(*(("add_user", encode(user)) if node % 2 else ("tags", encode({}))))
                stalls.append(time.monotonic() - last)
                last = time.monotonic()

    threads = [threading.Thread(target=ask, args=[node]) for node in survivors]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    fault()
    time.sleep(3)
    stop.set()
    for thread in threads:
        thread.join()
    return max(stalls)


def timed(work):
    start = time.monotonic()
    work()
    return time.monotonic() - start


def one_round(cluster):
    for how, leaders, followers in [
        ("kill", 0, 1),
        ("pause", 0, 1),
        ("kill", 1, 0),
        ("kill", 1, 1),
        ("pause", 1, 1),
    ]:
        leader = probes.catalog(cluster)["leader"]
        victims = [(leader + step) % 7 for step in range(1 - leaders, 1 + followers)]
        survivors = [node for node in range(7) if node not in victims]

        def fault(how=how, victims=victims):
            for node in victims:
                getattr(cluster.nodes[node], how)()

        yield f"stall: {how} {leaders} leader, {followers} follower", longest_stall(cluster, survivors, fault)
        probes.kill(cluster, victims)
        yield f"restart {len(victims)} until they vote", timed(cluster.start)
    probes.kill(cluster)
    yield "power cut until all vote", timed(cluster.start)
    cluster.nodes[0].pause()
    cluster.nodes[1].kill()
    yield "restart 1 while another is paused", timed(cluster.start)
    cluster.nodes[0].kill()
    cluster.start()


def main(folder, repeats="5"):
    import pyarrow as pa

    results = {}
    with LocalCluster.up(folder) as cluster:
        cluster.connect().load(pa.table({"run": [1], "event": [1], "time": [1]}))
        for _ in range(int(repeats)):
            for name, seconds in one_round(cluster):
                results.setdefault(name, []).append(seconds)
    for node in cluster.nodes:
        shutil.rmtree(node.data)
    for name, all_seconds in results.items():
        print(f"{name:40} median {statistics.median(all_seconds):5.2f} s, worst {max(all_seconds):5.2f} s")
    print(f"load average {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
