"""Short runs of the harsh workload, and of machines that come back with shorter extents."""

import time

from tests.waiting import eventually

from . import arranged, checker, report, schedule, transitions
from .harsh import HarshWorkload
from .machines import faulty_cluster
from .record import Record
from .test_destroyed import assert_none


def assert_falsifications_are_noticed(record):
    trim, judge = record.answered("trim")[0], checker.Checker(record)
    later = [call for call in record.answered("append") if call["start"] > trim["end"]]
    later[1]["answer"]["watermark"] = trim["answer"]["watermark"]
    assert any("taken back" in each.problem for each in judge.watermarks())

    (flow := record.answered("cut_flow")[0])["answer"]["left"][-1] += 1
    assert list(judge.search(flow))

    record.answered("live_time_both_ways")[0]["answer"]["listed"].append({})
    assert list(judge.listed_vetoes())


def test_changing_segments_and_evicted_skims_change_no_answer(tmp_path):
    settings = {"segment_rows": 20_000, "cache_bytes": 1_000_000}
    with faulty_cluster(tmp_path / "cluster", **settings) as machines:
        workload = HarshWorkload(machines.cluster.config, tmp_path / "record", seed=0)

        def is_answered(op):
            time.sleep(0.5)
            return any("answer" in call for call in arranged.sent_so_far(workload, op))

        def strike():
            for seed, hand in enumerate([["kill", "slow_reads"], ["two_slow_disks"]]):
                schedule.run_episode(machines, workload, hand, seed, hold=(2,))
            for op in ["trim", "cut_flow", "live_time_both_ways"]:
                eventually(lambda op=op: is_answered(op), 300)
            workload.await_batches(10)

        workload.run(strike)
    assert_none(checker.check(tmp_path / "record"))
    assert all(report.highest_totals(Record(tmp_path / "record")).values())
    assert_falsifications_are_noticed(Record(tmp_path / "record"))


def test_a_start_finds_what_shorter_extents_lack(tmp_path):
    assert_none(transitions.shorten(tmp_path, seed=0, episodes=4))
