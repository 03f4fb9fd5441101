"""A node that runs out of something says what, and recovers by itself."""

import resource
from contextlib import suppress

import corrow
import numpy as np
import pytest
from corrow.cli.status_report import report

from tests.waiting import eventually

from .machines import faulty_cluster


def run_of(number):
    return {"time": [np.datetime64(number, "ns")], "run": [number], "event": [0], "raw": [b"record"]}


def states(db):
    return [node["state"] for node in db.status()["nodes"]]


def test_a_full_cluster_says_so_and_takes_writes_again_once_there_is_room(tmp_path):
    with faulty_cluster(tmp_path / "cluster", 5) as machines, machines.cluster.connect() as db:
        for machine in machines:
            machine.control("disk_full", 1)
        with machines.cluster.connect(timeout=3) as hasty:

            def is_told():
                with pytest.raises(corrow.RetryableError) as refusal:
                    hasty.load(run_of(1))
                return "the disks are full" in str(refusal.value)

            eventually(is_told, 15)  # A load would go on trying for longer.
        assert "No space left on device" in report(db.status())
        for machine in machines:
            machine.control("disk_full", 0)
        db.load(run_of(1))
        assert db.snapshot().count() == 1


def test_a_moment_without_file_descriptors_leaves_no_mark(make_cluster):
    cluster = make_cluster(5, scrub_pause_seconds=1)
    with cluster.connect() as db, db.through(0) as steady:
        for run in range(10):
            steady.load(run_of(run))
        pid = cluster.nodes[1].pid
        usual = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (0, usual[1]))
        runs = iter(range(10, 10**6))

        def is_unwritable():
            steady.load(run_of(next(runs)))
            return states(steady)[1] == "unwritable"

        eventually(is_unwritable)
        with (
            suppress(corrow.RetryableError),
            cluster.connect(timeout=2) as hasty,
            hasty.through(1) as starved,
        ):
            starved.status()
        resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)

        eventually(lambda: states(steady) == ["up"] * 5)
        with db.through(1) as recovered:
            recovered.load(run_of(next(runs)))
            assert not recovered.status()["nodes"][1]["counters"].get("fragments_lost")
