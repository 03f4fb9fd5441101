"""A wrong time must not shut the live run out."""

import os
import struct
import subprocess
import time
from functools import partial
from unittest import mock

import corrow
import pytest

from tests.faults.machines import CONTROLS, build_shim
from tests.ingest.events import SECOND, assert_holds, make_run, time_at

MINUTE = 60 * SECOND


def event(run, number, at):
    return {"time": [at], "run": [run], "event": [number]}


@pytest.mark.parametrize("minutes", [30, 59, 8 * 60])
def test_a_time_ahead_of_every_clock_is_refused_and_the_writer_goes_on(db, minutes):
    now = time.time_ns()
    ahead = now + minutes * MINUTE
    with pytest.raises(corrow.InputError, match=r"future.*time zone"):
        db.load(event(1, 0, ahead))
    with db.open_run(1) as run:
        run.append(event(1, 0, now), until=now + 1)
        with pytest.raises(corrow.InputError, match="future"):
            run.append(event(1, 1, ahead), since=now + 1, until=ahead + 1)
        assert run.append(event(1, 1, now + 1), until=now + 2).count() == 2


def test_short_steps_do_not_add_up_to_the_future(db):
    now = time.time_ns()
    with db.open_run(1) as run, pytest.raises(corrow.InputError, match="future"):
        for minute in range(60):
            run.append(None, until=now + minute * MINUTE)
    with pytest.raises(corrow.InputError, match="future"):
        for minute in range(1, 60):
            db.load(event(1 + minute, 0, run.watermark + minute * MINUTE))


def test_a_clock_that_jumps_ahead_does_not_vouch_for_its_own_times(db, monkeypatch):
    now = time.time_ns()
    with db.open_run(1) as run:
        run.append(event(1, 0, now), until=now + 1)
        monkeypatch.setattr(time, "time_ns", lambda: now + 59 * MINUTE)
        with pytest.raises(corrow.InputError, match="future"):
            run.append(None, until=time.time_ns())


def test_a_writer_goes_on_when_the_nodes_are_a_day_behind_its_clock(db, monkeypatch):
    now = time.time_ns() + 24 * 60 * MINUTE
    monkeypatch.setattr(time, "time_ns", lambda: now)
    with db.open_run(1) as run:
        assert run.append(event(1, 0, now), until=now + 1).count() == 1


def test_trimming_undoes_a_batch_that_ran_ahead(db, cli):
    events, following = make_run(1, 300), make_run(2, 10)
    end = time_at(events, 200)
    run = db.open_run(1)
    run.append(events[:200], until=end)
    wrong = run.append(events[200:], until=end + 59 * MINUTE)
    with pytest.raises(corrow.ConflictError, match="is live"):
        db.trim(1, 0)
    cli("trim", 1, end)
    assert db.runs()[0]["recorded"] == [[time_at(events, 0), end]]
    assert not db.trim(1, end).written[0]["changed"]
    with pytest.raises(corrow.InputError, match="nothing would be left"):
        db.trim(1, 0)
    with db.open_run(2) as run:
        latest = run.append(following, until=time_at(following, -1) + 1)
    assert latest.watermark == time_at(following, -1) + 1
    assert_holds(latest, events[:200], following)
    assert_holds(db.snapshot(wrong.id), events)


def set_fast(monkeypatch):
    clock = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: clock() + 24 * 60 * MINUTE)


def test_a_clock_that_is_ahead_of_the_nodes_and_the_earlier_writers_is_refused(db, monkeypatch):
    with db.through(0).open_run(1) as run:
        run.append(event(1, 0, now := time.time_ns()), until=now + 1)
    with monkeypatch.context() as patch:
        set_fast(patch)
        for node in 1, 0:
            fast, ahead = db.through(node), time.time_ns()
            fast.load(event(5 + node, 0, now - (1 + node) * MINUTE))  # This does not vouch for its clock.
            with pytest.raises(corrow.InputError, match=r"future.*client's clock is ahead"):
                fast.load(event(2, 0, ahead))
            with fast.open_run(2) as run, pytest.raises(corrow.InputError, match="client's clock is ahead"):
                run.append(event(2, 0, ahead), until=ahead + 1)
    with db.open_run(2) as run:
        assert run.append(event(2, 0, now + 1), until=now + 2).count() == 4


def test_without_an_earlier_writer_the_nodes_outvote_a_load_but_not_a_detector(make_cluster, monkeypatch):
    db = make_cluster().connect()
    set_fast(monkeypatch)
    now = time.time_ns()
    with pytest.raises(corrow.InputError, match=r"future.*client's clock is ahead"):
        db.load(event(1, 0, now))
    with db.open_run(1) as run:  # As if the nodes were behind.
        assert run.append(event(1, 0, now), until=now + 1).count() == 1
    assert db.load(event(2, 0, time.time_ns())).count() == 2


@pytest.mark.xfail(reason="it can't be told from a right writer among nodes that are behind", strict=True)
def test_the_first_writer_of_a_dataset_is_refused_if_its_clock_is_fast(db, monkeypatch):
    set_fast(monkeypatch)
    with pytest.raises(corrow.InputError, match="future"):
        db.open_run(1).append(None, until=time.time_ns())


@pytest.mark.xfail(reason="it can't be told from a fast loader", raises=corrow.InputError, strict=True)
def test_the_first_load_is_taken_when_the_nodes_are_a_day_behind_its_clock(make_cluster, monkeypatch):
    db = make_cluster().connect()
    set_fast(monkeypatch)
    assert db.load(event(1, 0, time.time_ns())).count() == 1


@pytest.mark.parametrize("restarts", [False, True])
def test_right_clients_go_on_when_every_nodes_clock_is_set_back(make_cluster, tmp_path, restarts):
    controls = tmp_path / "controls"
    controls.write_bytes(bytes(8 * len(CONTROLS)))
    faults = {"LD_PRELOAD": build_shim(tmp_path), "FAULT_CONTROLS": controls, "FAULT_SYNC_LOG": os.devnull}
    spawn = partial(subprocess.Popen, env=os.environ | faults)
    with mock.patch("corrow.local.node.subprocess", Popen=spawn, DEVNULL=subprocess.DEVNULL):
        cluster = make_cluster()
        db = cluster.connect()
        db.through(0).load(event(1, 0, time.time_ns() - 600 * MINUTE))
        with controls.open("r+b") as offset:
            offset.write(struct.pack("q", -3600))
        if restarts:
            cluster.down()
            cluster.start()
    db.through(1).load(event(2, 0, time.time_ns()))
    with db.through(2).open_run(3) as run:
        assert run.append(event(3, 0, now := time.time_ns()), until=now + 1).count() == 3
