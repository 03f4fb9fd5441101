"""What `expire` takes does not depend on a wrong clock."""

import os
import struct
import subprocess
from contextlib import contextmanager
from unittest import mock

import corrow
import pytest

from tests.conftest import running_cluster
from tests.faults.machines import CONTROLS, build_shim

from .events import assert_holds, make_run, time_at

DAY = 86_400


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    faults = {"LD_PRELOAD": build_shim(tmp_path_factory.mktemp("shim")), "FAULT_SYNC_LOG": os.devnull}

    def spawn(command, *, cwd, **options):
        (cwd / "controls").write_bytes(bytes(8 * len(CONTROLS)))
        environment = os.environ | faults | {"FAULT_CONTROLS": cwd / "controls"}
        return subprocess.Popen(command, cwd=cwd, env=environment, **options)

    with (
        mock.patch("corrow.local.node.subprocess", Popen=spawn, DEVNULL=subprocess.DEVNULL),
        running_cluster(tmp_path_factory.mktemp("cluster"), 5, {}) as running,
    ):
        yield running


@pytest.fixture
def set_day(cluster):
    """`set_day(day, *errors)`: the first nodes' clocks are wrong by so many days."""

    def set_clocks(day, *errors):
        for node, error in zip(cluster.nodes, [*errors, 0, 0, 0, 0, 0], strict=False):
            with (node.folder / "controls").open("r+b") as controls:
                controls.write(struct.pack("q", (day + error) * DAY))

    set_clocks(0)
    return set_clocks


def expire(db):
    return db.expire("90 d", yes=True)["snapshots"]


def record(db):
    with db.open_run(2) as live:
        live.append(make_run(2, 10), until=time_at(make_run(2, 10), 9) + 1)


CHANGES = {
    "load": lambda db: db.load(make_run(2, 10)),
    "reprocess": lambda db: db.reprocess(make_run(1, 10, calibration=3)),
    "revert": lambda db: db.revert(1, 1),
    "trim": lambda db: db.trim(1, time_at(make_run(1, 10), 5)),
    "delete": lambda db: db.delete(1, yes=True),
    "record": record,
}


@pytest.mark.parametrize("errors", [[-365], [-95], [365], [-95, -95], [365, 365]], ids=str)
@pytest.mark.parametrize("change", CHANGES)
def test_a_change_through_a_wrong_clock_ages_as_any_other(db, set_day, change, errors):
    db.load(make_run(1, 10))
    superseded = db.reprocess(make_run(1, 10, calibration=2))
    set_day(100, *errors)
    CHANGES[change](db.through(0))
    set_day(189, *errors)
    assert db.through(4).expire("90 d")["snapshots"] == 1
    set_day(191, *errors)
    db.through(4).action("expire", older_than=90 * DAY * 10**9, yes=True)
    with pytest.raises(corrow.InputError, match="expired"):
        db.snapshot(superseded.id)


@pytest.mark.parametrize("errors", [[-365], [365], [-365, -365], [365, 365]], ids=str)
def test_an_expiry_through_a_wrong_clock_takes_the_same(db, set_day, errors):
    first = db.load(make_run(1, 10))
    db.reprocess(make_run(1, 10, calibration=2))
    set_day(89, *errors)
    assert expire(db.through(0)) == 0
    assert_holds(first, make_run(1, 10))
    set_day(91, *errors)
    assert expire(db.through(0)) == 1


@pytest.mark.parametrize("error", [-365, 365])
def test_a_change_while_all_clocks_were_far_off_ages_from_the_next_expiry(db, set_day, error):
    db.load(make_run(1, 10))
    set_day(100 + error)
    db.reprocess(make_run(1, 10, calibration=2))
    for day, expired in (100, 0), (189, 0), (191, 1):
        set_day(day)
        assert expire(db) == expired


@contextmanager
def paused(nodes):
    for node in nodes:
        node.pause()
    try:
        yield
    finally:
        for node in nodes:
            node.resume()


def test_two_fast_clocks_expire_nothing_while_a_node_is_away(cluster, db, set_day):
    first = db.load(make_run(1, 10))
    db.reprocess(make_run(1, 10, calibration=2))
    set_day(0, 365, 365)
    with paused(cluster.nodes[4:]), pytest.raises(corrow.RetryableError):
        expire(cluster.connect(db.dataset, timeout=8).through(2))
    assert expire(db) == 0
    assert_holds(first, make_run(1, 10))


def test_two_slow_clocks_date_nothing_while_two_nodes_are_away(cluster, db, set_day):
    first = db.load(make_run(1, 10))
    set_day(100, -95, -95)
    with paused(cluster.nodes[3:]):
        db.through(2).delete(1, yes=True)
    assert expire(db) == 0
    assert_holds(first, make_run(1, 10))


def test_what_comes_of_age_after_the_report_stays(db, set_day, monkeypatch):
    first = db.load(make_run(1, 10))
    db.reprocess(make_run(1, 10, calibration=2))
    new_request = db.new_request
    monkeypatch.setattr(db, "new_request", lambda: set_day(91) or new_request())
    assert expire(db) == 0
    assert_holds(first, make_run(1, 10))
    assert expire(db) == 1
