"""Restores while a machine's clock is wrong."""

import pytest

from tests.catalog import probes

from .machines import faulty_cluster


def restore(machines, backup):
    machines.cut_power(machines)
    for machine in machines:
        probes.erase_catalog(machine.node)
        (machine.node.data / "etcd").mkdir()
        (machine.node.data / "etcd/restore.db").write_bytes(backup.read_bytes())
    for machine in machines:
        machine.start()
    machines.recover()


@pytest.mark.xfail(strict=False, reason="one node's clock ranks the restores")
def test_an_old_disk_from_a_restore_with_a_fast_clock_does_not_stop_the_catalog(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 5) as machines:
        cluster, backup = machines.cluster, tmp_path / "backup"
        probes.command(cluster, "backup", backup)
        machines[0].control("clock_offset_s", 3600)
        restore(machines, backup)
        machines[0].control("clock_offset_s", 0)
        probes.keep_disk(cluster.nodes[4])
        restore(machines, backup)
        probes.commit(cluster, "after")
        machines.cut_power(machines)
        probes.put_back_disk(cluster.nodes[4])
        for machine in machines:
            machine.start()
        machines.recover(30)
        assert probes.committed(cluster) == {"after"}
