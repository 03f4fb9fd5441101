"""Segments of the default size, most of which are written past the kernel's cache."""

from .full_runs import FullRuns
from .machines import faulty_cluster


def test_a_full_run_outlives_a_power_cut_and_two_disks_right_after_its_answer(tmp_path):
    with faulty_cluster(tmp_path / "cluster", segment_rows=None) as machines:
        runs = FullRuns(machines.cluster.config, tmp_path, seed=1)
        for machine in machines:
            machine.control("sync_delay_ms", 150)
        runs.write(1)
        machines.cut_power(machines)
        holders = [each for each in machines if any(f.stat().st_size >= 32 << 20 for f in each.fragments())]
        assert len(holders) >= 3
        for machine in holders[:2]:
            machine.node.wipe()
        for machine in machines:
            machine.control("sync_delay_ms", 0)
            machine.start()
        assert runs.audit() == []

        snapshot = runs.connect().snapshot()
        runs.versions[1] += 1  # The audit must notice rows of another version.
        assert "run 1: the column energy differs" in runs.audit_run(snapshot, 1)
