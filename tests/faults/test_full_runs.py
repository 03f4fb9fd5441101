"""Segments of the default size, which are written in many parts."""

from .full_runs import after_a_power_cut


def test_a_full_run_outlives_a_power_cut_and_two_disks_right_after_its_answer(tmp_path):
    with after_a_power_cut(tmp_path) as runs:
        assert runs.audit() == []

        snapshot = runs.connect().snapshot()
        runs.versions[1] += 1  # The audit must notice rows of another version.
        assert "run 1: the column energy differs" in runs.audit_run(snapshot, 1)
