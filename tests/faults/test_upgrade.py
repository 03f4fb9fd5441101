"""The release before and this one, side by side, and the conversion of old segments."""

import itertools
import shutil
import time
from random import Random

import corrow
import numpy as np
import pandas  # noqa: F401  Arrow would import it for the first batch, and that would count as a stall.
import pytest
from corrow import catalog
from corrow.cli import run as command
from corrow.cli.status_report import report
from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.catalog.test_recovery import agree_to_doubts
from tests.catalog.test_restore_review import code
from tests.catalog.test_retired_keys import ports_open_to, remove_silent_last
from tests.client.test_changing_nodes import operate
from tests.waiting import eventually

from . import checker, previous_release, schedule
from .either_release import CountsKeptRecords, note_releases
from .machines import SETTINGS, faulty_cluster
from .record import Record
from .transitions import PATIENCE, destroy_two
from .workload import Workload

OLD, NEW = previous_release.NAME, corrow.__version__
LONGEST_STALL_SECONDS = 2

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.


class MixedWorkload(CountsKeptRecords, Workload):
    pass


@pytest.fixture(scope="session")
def old_checkout():
    return previous_release.checkout()


@pytest.fixture(scope="session")
def programs(old_checkout):
    return {OLD: previous_release.server(old_checkout), NEW: shutil.which("corrowd")}


def rows_left(db):
    return eventually(lambda: db.status(counters=False).get("upgrade"), PATIENCE)["to_convert"]["rows"]


def restart(machine, program):
    machine.node.stop()
    machine.program = program
    machine.start()


def replace_in_turn(machines, workload, program, numbers, killed=()):
    new = shutil.which("corrowd")
    if program != new:
        note_releases(machines.cluster.config, are_all_new=False)
    for number in numbers:
        workload.note("fault", kind="restart", node=number, seconds=0)
        if number in killed:
            machines[number].node.kill()
        restart(machines[number], program)
        machines.recover()
        note_releases(machines.cluster.config, all(machine.program == new for machine in machines))
        workload.await_batches(5)


def finalise(cluster):
    assert command(["finalise", NEW, "--config", str(cluster.config)]) == 0


def expect_no_violation(folder):
    problems = checker.check(folder)
    assert not problems, "\n".join(map(str, problems[:20]))


def expect_no_failed_read(folder):
    record = Record(folder)
    assert record.answered("search") and record.answered("fetch") and record.answered("reprocess")
    assert not [call for call in record.sent("snapshot", "search", "count", "fetch") if "error" in call]


def expect_no_pause(folder):
    expect_no_failed_read(folder)
    record = Record(folder)
    saved = sorted(call["end"] for call in record.answered("append", "resend", "open_run", "close_run"))
    longest = max(later - earlier for earlier, later in itertools.pairwise(saved))
    print(f"{folder.name}: {len(record.answered('search', 'count'))} searches; longest stall {longest:.2f} s")
    assert longest < LONGEST_STALL_SECONDS


@pytest.mark.timed
def test_an_upgrade_goes_forth_and_back_and_is_finalised_under_load(old_checkout, programs, tmp_path):
    with (
        faulty_cluster(tmp_path / "cluster", 7, program=programs[OLD]) as machines,
        machines.cluster.connect() as db,
        previous_release.busy_clients(old_checkout, machines.cluster.config, tmp_path / "old-clients"),
    ):
        workload = MixedWorkload(machines.cluster.config, tmp_path / "new-clients", seed=0)

        def move(numbers, release):
            replace_in_turn(machines, workload, programs[release], numbers)

        def upgrade():
            workload.await_batches(20)
            move(range(4), NEW)
            status = db.status()
            assert [node["release"] for node in status["nodes"]] == [NEW] * 4 + [OLD] * 3
            assert f"still to move to {NEW}: nodes 4, 5, 6" in report(status)
            for gateway in [0, 6]:
                with db.through(gateway) as one, pytest.raises(corrow.ConflictError):
                    one.action("finalise", release=NEW)

            move(range(4, 7), NEW)
            assert f"can go back until `corrow finalise {NEW}`" in report(db.status())
            workload.await_batches(20)
            move(range(7), OLD)
            assert f"Release: finalised at {OLD}\n" in report(db.status())
            workload.audit(np.random.default_rng(0))  # The old release reads all that the new one wrote.

            move(reversed(range(7)), NEW)
            finalise(machines.cluster)
            assert f"Release: finalised at {NEW}\n" in report(db.status())

            restart(machines[5], programs[OLD])
            eventually(lambda: db.status()["kept_out"] == [{"node": 5, "release": OLD}])
            eventually(lambda: 5 not in db.status()["catalog"]["voters"])
            eventually(lambda: db.status()["nodes"][5]["state"] == "down")
            assert f"KEPT OUT for running release {OLD}: node 5" in report(db.status())
            workload.await_batches(20)
            move([5], NEW)
            eventually(lambda: "Old format" not in report(db.status()), PATIENCE)  # It is all converted.

        workload.run(upgrade)

    expect_no_violation(tmp_path / "new-clients")
    expect_no_pause(tmp_path / "new-clients")
    expect_no_pause(tmp_path / "old-clients")


def test_killed_nodes_go_forth_back_and_forth_under_load(old_checkout, programs, tmp_path):
    with (
        faulty_cluster(tmp_path / "cluster", 5, program=programs[OLD]) as machines,
        machines.cluster.connect(timeout=PATIENCE) as db,
        previous_release.busy_clients(old_checkout, machines.cluster.config, tmp_path / "old-clients"),
    ):
        workload = MixedWorkload(machines.cluster.config, tmp_path / "new-clients", seed=0, readers=1)

        def upgrade():
            workload.await_batches(20)
            # An orderly stop under load takes some seconds, so each release makes only one.
            for release, numbers, killed in [
                (NEW, [0, 1], [0]),
                (OLD, [0, 1], [0]),
                (NEW, [4, 3, 2, 1, 0], range(5)),
            ]:
                replace_in_turn(machines, workload, programs[release], numbers, killed)
                releases = [node["release"] for node in db.status()["nodes"]]
                assert releases == [release if number in numbers else OLD for number in range(5)]
                workload.audit(np.random.default_rng(0))  # Each reads all that the other wrote.

        workload.run(upgrade)

    expect_no_violation(tmp_path / "new-clients")
    expect_no_failed_read(tmp_path / "new-clients")
    expect_no_failed_read(tmp_path / "old-clients")


def test_nine_nodes_go_forth_back_and_forth_under_load(old_checkout, programs, tmp_path):
    with (
        faulty_cluster(tmp_path / "cluster", 9, program=programs[OLD]) as machines,
        machines.cluster.connect(timeout=PATIENCE) as db,
        previous_release.busy_clients(old_checkout, machines.cluster.config, tmp_path / "old-clients"),
    ):
        workload = MixedWorkload(machines.cluster.config, tmp_path / "new-clients", seed=0, readers=1)

        def upgrade():
            workload.await_batches(20)
            leader = probes.catalog(machines.cluster)["leader"]
            for release, numbers in [(NEW, [0, 1]), (OLD, [0, 1]), (NEW, range(9))]:
                replace_in_turn(machines, workload, programs[release], numbers, killed={*numbers} - {leader})
                releases = [node["release"] for node in db.status()["nodes"]]
                assert releases == [release if number in numbers else OLD for number in range(9)]
                workload.audit(np.random.default_rng(0))  # Each reads all that the other wrote.
            probes.wait_for_voters(machines.cluster, range(9))

        workload.run(upgrade)

    expect_no_violation(tmp_path / "new-clients")
    expect_no_failed_read(tmp_path / "new-clients")
    expect_no_failed_read(tmp_path / "old-clients")


@pytest.mark.parametrize(("finalised", "has_backup"), [(False, False), (False, True), (True, True)])
def test_a_restore_neither_finalises_an_upgrade_nor_takes_that_back(
    programs, tmp_path, finalised, has_backup
):
    with faulty_cluster(tmp_path / "cluster", 5, program=programs[OLD]) as machines:
        cluster, backup = machines.cluster, tmp_path / "catalog.db"
        with cluster.connect(timeout=PATIENCE) as db:
            saved = db.load({"time": [1_700_000_000 * 10**9], "run": [1], "event": [1]}).id
            catalog.backup(db, backup)
        for machine in machines:
            restart(machine, programs[NEW])
            machines.recover(PATIENCE)
        if finalised:
            finalise(cluster)

        cluster.down()
        catalog.restore(cluster, backup if has_backup else None)
        probes.agree(cluster, PATIENCE)
        with cluster.connect(timeout=PATIENCE) as db:
            assert db.snapshot().id == saved
            assert db.status()["upgrade"]["finalised"] == (NEW if finalised else OLD)
            assert db.snapshot().count() == 1
            restart(machines[4], programs[OLD])
            if finalised:
                eventually(lambda: db.status()["kept_out"] == [{"node": 4, "release": OLD}])
            else:
                machines.recover(PATIENCE)
                with db.through(4) as old:
                    assert old.snapshot(saved).count() == 1
                status = db.status()
                assert (status["upgrade"]["finalised"], status["kept_out"]) == (OLD, [])


def test_the_key_of_a_node_that_an_old_release_removed_stays_refused(programs, tmp_path):
    with faulty_cluster(tmp_path / "cluster", 6, program=programs[OLD], down_after_seconds=3) as machines:
        cluster, gone = machines.cluster, machines[5].node
        gone.kill()
        remove_silent_last(cluster)
        probes.wait_for_voters(cluster, range(5))
        cluster.down()
        for number in range(5):
            machines[number].program = programs[NEW]
            machines[number].start()
        cluster.wait_ready(cluster.nodes[:5])
        eventually(lambda: all(ports_open_to(cluster, cluster.nodes[4]).values()))
        assert not any(ports_open_to(cluster, gone).values())

        assert operate(cluster, "remove-node", 5) == 0
        eventually(lambda: not any(ports_open_to(cluster, gone).values()))


@pytest.mark.parametrize(
    "hand",
    [
        ["power_cut"],
        ["kill", "pause"],
        ["wipe", "mute"],
        ["full_disk", "isolate"],
        ["power_cut_and_disks"],
        ["flip_bytes", "kill"],
    ],
    ids="-".join,
)
def test_promises_hold_while_old_segments_are_converted(tmp_path, hand):
    writer_of_old_segments = shutil.which("corrowd_with_old_segments")
    with (
        faulty_cluster(tmp_path / "cluster", 7, program=writer_of_old_segments, segment_rows=20) as machines,
        machines.cluster.connect(timeout=PATIENCE) as db,
    ):
        workload = Workload(machines.cluster.config, tmp_path / "record", seed=0, patience=PATIENCE)

        def strike():
            workload.await_batches(60)
            workload.note("fault", kind="power_cut")
            machines.cut_power(machines)
            for machine in machines:
                machine.program = shutil.which("corrowd")
                machine.control("sync_delay_ms", 100)  # So that the conversion outlasts the faults' start.
                machine.start()
            whole = rows_left(db)
            machines.recover(PATIENCE)
            for machine in machines:
                machine.copy_disk()
            finalise(machines.cluster)
            eventually(lambda: rows_left(db) < whole, PATIENCE)
            left = rows_left(db)
            assert left > 0
            print(f"{left} of {whole} rows are left as the faults begin")
            schedule.run_episode(machines, workload, hand, 0, hold=(6,))
            for machine in machines:
                machine.control("sync_delay_ms", 0)
            eventually(lambda: rows_left(db) == 0, PATIENCE)
            time.sleep(2 * SETTINGS["sweep_grace_seconds"])  # The old segments are gone by then.
            destroy_two(machines, workload, Random(0))

        workload.run(strike)
    expect_no_violation(tmp_path / "record")


def load_one_event(cluster):
    with cluster.connect(timeout=PATIENCE) as db:
        db.load({"time": [1_700_000_000 * 10**9], "run": [1], "event": [1]})


def test_an_old_first_node_in_a_restore_does_not_take_finalise_back(programs, tmp_path):
    with faulty_cluster(tmp_path / "cluster", 5, program=programs[OLD]) as machines:
        cluster, backup = machines.cluster, tmp_path / "catalog.db"
        load_one_event(cluster)
        with cluster.connect(timeout=PATIENCE) as db:
            catalog.backup(db, backup)
        for machine in machines:
            restart(machine, programs[NEW])
            machines.recover(PATIENCE)
        finalise(cluster)

        cluster.down()
        for node in cluster.nodes:
            shutil.rmtree(node.data / "etcd")
            (node.data / "etcd").mkdir()
            shutil.copy(backup, node.data / "etcd/restore.db")
        machines[0].program = programs[OLD]
        for machine in machines:
            machine.start()
        probes.agree(cluster, PATIENCE)
        with cluster.connect(timeout=PATIENCE) as db:
            eventually(lambda: db.snapshot().count() == 1)
            assert db.status()["upgrade"]["finalised"] == NEW


def restore_without_backup(machines):
    """The caller starts the machines."""
    machines.cluster.down()
    for node in machines.cluster.nodes:
        shutil.rmtree(node.data / "etcd")
        (node.data / "etcd").mkdir()
        (node.data / "etcd/restore.db").write_text("no backup\n")


def test_an_upgrade_after_a_restore_does_not_reopen_the_review(programs, tmp_path):
    with faulty_cluster(tmp_path / "cluster", 5, program=programs[OLD]) as machines:
        load_one_event(machines.cluster)
        for number in range(4):
            restart(machines[number], programs[NEW])
            machines.recover(PATIENCE)
        restore_without_backup(machines)
        for machine in machines:
            machine.start()
        probes.agree(machines.cluster, PATIENCE)
        with machines.cluster.connect(timeout=PATIENCE) as db:
            eventually(lambda: db.snapshot().count() == 1)
            eventually(lambda: has_agreed_to_all(db))
            restart(machines[4], programs[NEW])
            machines.recover(PATIENCE)
            time.sleep(4)
            assert db.status()["restore"] is None


def test_a_review_that_the_old_release_left_open_can_be_agreed(programs, tmp_path):
    with faulty_cluster(tmp_path / "cluster", 5, program=programs[OLD]) as machines:
        cluster = machines.cluster
        load_one_event(cluster)
        cluster.down()
        for node in cluster.nodes:
            node.data.rename(node.folder / "shelf")
            (node.data / "etcd").mkdir(parents=True)
        restore_without_backup(machines)
        for machine in machines:
            machine.start()
        with cluster.connect(timeout=PATIENCE) as db:
            eventually(lambda: agree_to_doubts(db), PATIENCE)
            db.load({"time": [1_700_000_001 * 10**9], "run": [2], "event": [1]})
            for node in cluster.nodes:
                config = node.folder / "node.toml"
                write_toml(config, read_toml(config) | {"disks": ["data", "shelf"]})
            eventually(lambda: "main.late-" in str(db.status()["restore"]["doubts"]), PATIENCE)
            # The restore has left it at an outgrown level, which is not raised while it runs.
            restart(machines[4], programs[NEW])
            eventually(lambda: "can't serve" in cluster.nodes[4].log.read_text(), PATIENCE)
            assert db.through(0).status()["upgrade"]["finalised"] != OLD
        cluster.down()
        for machine in machines:
            machine.program = programs[NEW]
            machine.start()
        cluster.wait_ready(cluster.nodes)  # The review changes as they join.
        with cluster.connect(timeout=PATIENCE) as db:
            assert db.status()["upgrade"]["finalised"] == OLD
            eventually(lambda: "is complete" in probes.command(cluster, "agree", code(cluster)), PATIENCE)
            (late,) = (each["name"] for each in db.status()["datasets"] if ".late-" in each["name"])
            assert set(db.snapshot().runs) == {2}
        with cluster.connect(late) as apart:
            assert apart.snapshot().count() == 1


def has_agreed_to_all(db):
    if restore := db.status()["restore"]:
        db.action("agree_to_restore", **restore)
    return not restore
