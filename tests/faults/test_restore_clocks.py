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
    probes.agree(machines.cluster)
    machines.recover()


@pytest.mark.parametrize("fast", ["one clock, and every count lost", "all clocks"])
def test_an_old_disk_from_a_restore_with_a_fast_clock_does_not_stop_the_catalog(tmp_path, fast):
    with faulty_cluster(tmp_path / "cluster", 5) as machines:
        cluster, backup = machines.cluster, tmp_path / "backup"
        probes.command(cluster, "backup", backup)
        for machine in machines if fast == "all clocks" else [machines[0]]:
            machine.control("clock_offset_s", 3600)
        restore(machines, backup)
        for machine in machines:
            machine.control("clock_offset_s", 0)
        probes.keep_disk(cluster.nodes[4])
        for node in [] if fast == "all clocks" else cluster.nodes:
            (node.data / "generation").unlink(missing_ok=True)
        restore(machines, backup)
        probes.commit(cluster, "after")
        machines.cut_power(machines)
        probes.put_back_disk(cluster.nodes[4])
        for machine in machines:
            machine.start()
        machines.recover(30)
        assert probes.committed(cluster) == {"after"}
