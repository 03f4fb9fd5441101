"""A disk that is slow, but works, must not set the pace of the cluster."""

import time

import pyarrow as pa

from tests.catalog import probes

from .machines import faulty_cluster

SYNC_SECONDS = 2


def test_a_leader_with_a_slow_disk_passes_the_lead_on(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 5) as machines:
        slow = probes.catalog(machines.cluster)["leader"]
        machines[slow].control("sync_delay_ms", 200)
        probes.wait_for(machines.cluster, lambda status: status["leader"] not in (slow, None))
        assert "disk is slow" in machines[slow].node.log.read_text()


def test_appends_go_round_two_slow_disks(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 7) as machines, machines.cluster.connect() as db:
        for node in 1, 2:
            machines[node].control("sync_delay_ms", 1000 * SYNC_SECONDS)
        waited = 0
        with db.open_run(1) as live:
            for event in range(30):
                start = time.monotonic()
                live.append(
                    pa.table({"event": [event], "time": [event], "raw": [b"x" * 100]}), until=event + 1
                )
                waited += time.monotonic() - start > SYNC_SECONDS
        assert waited < 10  # Nine in ten would have a copy on one of them, if they were placed at random.
        assert len(db.snapshot().search(window=["0 ns", "1 ns"]).table) == 29
