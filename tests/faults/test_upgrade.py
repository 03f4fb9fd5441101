"""This release and a stand-in for the next one, side by side."""

import itertools
import shutil
from unittest import mock

import corrow
import pytest
from corrow.cli import run as command
from corrow.cli.status_report import report

from tests.waiting import eventually

from . import checker, next_release
from .machines import faulty_cluster
from .record import Record
from .workload import Workload

THIS, NEXT = corrow.__version__, next_release.NAME
LONGEST_STALL_SECONDS = 2


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    return {THIS: shutil.which("corrowd"), NEXT: next_release.build(tmp_path_factory.mktemp("next"))}


def restart(machine, program):
    machine.node.stop()
    with mock.patch("corrow.local.node.shutil", which=lambda _: program):
        machine.start()


def finalise(cluster, release):
    return command(["finalise", release, "--config", str(cluster.config)])


def wrote_the_next_format(machines):
    return any(next_release.NEW_FORMAT in machine.node.log.read_text() for machine in machines)


def test_an_upgrade_goes_forth_and_back_and_is_finalised_under_load(programs, tmp_path):
    with faulty_cluster(tmp_path / "cluster", 7) as machines, machines.cluster.connect() as db:
        workload = Workload(machines.cluster.config, tmp_path / "record", seed=0)

        def move(numbers, release):
            for number in numbers:
                workload.note("fault", kind="restart", node=number, seconds=0)
                restart(machines[number], programs[release])
                machines.recover()
                workload.await_batches(5)

        def upgrade():
            move(range(4), NEXT)
            status = db.status()
            assert [node["release"] for node in status["nodes"]] == [NEXT] * 4 + [THIS] * 3
            assert f"still to move to {NEXT}: nodes 4, 5, 6" in report(status)
            for gateway in [0, 6]:
                with db.through(gateway) as one, pytest.raises(corrow.ConflictError):
                    one.action("finalise", release=NEXT)

            move(range(4, 7), NEXT)
            assert f"can go back until `corrow finalise {NEXT}`" in report(db.status())
            move([2], THIS)
            with corrow.connect(machines.cluster.config, workload.dataset).through(2) as gone_back:
                assert gone_back.snapshot().count() > 0
            move([2], NEXT)
            assert not wrote_the_next_format(machines)

            assert finalise(machines.cluster, NEXT) == 0
            assert f"Release: finalised at {NEXT}\n" in report(db.status())
            eventually(lambda: wrote_the_next_format(machines))

            restart(machines[5], programs[THIS])
            eventually(lambda: db.status()["kept_out"] == [{"node": 5, "release": THIS}])
            eventually(lambda: 5 not in db.status()["catalog"]["voters"])
            eventually(lambda: db.status()["nodes"][5]["state"] == "down")
            assert f"KEPT OUT for running release {THIS}: node 5" in report(db.status())
            workload.await_batches(20)
            move([5], NEXT)

        workload.run(upgrade)

    problems = checker.check(tmp_path / "record")
    assert not problems, "\n".join(map(str, problems[:20]))
    record = Record(tmp_path / "record")
    assert record.answered("search") and record.answered("fetch")
    assert not [call for call in record.sent("snapshot", "search", "count", "fetch") if "error" in call]
    saved = sorted(call["end"] for call in record.answered("append", "resend", "open_run", "close_run"))
    assert max(later - earlier for earlier, later in itertools.pairwise(saved)) < LONGEST_STALL_SECONDS
