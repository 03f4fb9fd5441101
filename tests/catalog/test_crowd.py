"""A large cluster comes back on the cores on which it ran only if waiting takes less of them than working."""

import os
import time
from contextlib import suppress
from pathlib import Path

from tests.catalog import probes
from tests.faults.network import processes
from tests.waiting import eventually

NODES, VOTERS = 40, 9
LEFT_FOR_THE_START = 0.25


def cores_used(cluster, seconds=5):
    """In CPU time, which does not depend on how many cores are free."""

    def ticks():
        used = {}
        for process in processes([node.folder for node in cluster.nodes]):
            with suppress(OSError):
                fields = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()
                used[process] = int(fields[11]) + int(fields[12])
        return used

    before, start = ticks(), time.monotonic()
    time.sleep(seconds)
    spent = sum(used - before.get(process, 0) for process, used in ticks().items())
    return spent / os.sysconf("SC_CLK_TCK") / (time.monotonic() - start)


def test_a_crowd_that_waits_for_the_catalog_leaves_it_room_to_start(make_cluster):
    cluster = make_cluster(NODES, cores=1, cache_bytes=32 << 20)
    probes.commit(cluster, "before")
    time.sleep(5)
    at_rest = cores_used(cluster)
    voters = probes.wait_for(cluster, lambda now: len(now["voters"]) == VOTERS)["voters"]

    probes.kill(cluster)
    probes.start(cluster, [node for node in range(NODES) if node not in voters[-3:]])
    probes.wait_for_obstacle(cluster, "do not answer")
    eventually(lambda: cores_used(cluster) < (1 - LEFT_FOR_THE_START) * at_rest, seconds=40)

    cluster.start()
    assert probes.committed(cluster) == {"before"}
