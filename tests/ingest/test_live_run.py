"""The live run, through the Python client."""

from types import SimpleNamespace

import corrow
import numpy as np
import pytest
from corrow import live_run

from tests.ingest.events import EPOCH, SECOND, assert_holds, make_run, shuffled, time_at
from tests.waiting import eventually


def append(run, events, first, end):
    return run.append(shuffled(events.slice(first, end - first)), until=time_at(events, end))


def segments(db):
    datasets = db.status(counters=False)["datasets"]
    return next(entry["segments"] for entry in datasets if entry["name"] == db.dataset)


def test_snapshots_stay_whole_while_batches_are_compacted(db):
    events = make_run(1, 401)
    with db.open_run(1) as run:
        snapshots = {end: append(run, events, end - 10, end) for end in range(10, 401, 10)}
    eventually(lambda: segments(db) <= 1)
    for end in (10, 170, 400):
        assert snapshots[end].watermark == time_at(events, end)
        assert_holds(snapshots[end], events.slice(0, end))


def submit(run, events, first, end):
    return run.submit(events.slice(first, end - first), until=time_at(events, end))


def test_submitted_batches_are_saved_in_order(db):
    events = make_run(1, 411)
    with db.open_run(1) as run:
        futures = {end: submit(run, events, end - 10, end) for end in range(10, 401, 10)}
        assert_holds(append(run, events, 400, 410), events.slice(0, 410))
    assert all(future.result(0).watermark >= time_at(events, end) for end, future in futures.items())


def test_a_submitted_array_may_be_filled_again_at_once(db):
    numbers = np.arange(1000)
    with db.open_run(1) as run:
        for end in range(1000, 20_001, 1000):
            run.submit({"time": numbers, "event": numbers}, until=end, set="time = time * 1 ns")
            numbers += 1000
    assert db.snapshot().count() == 20_000


def test_no_batch_is_saved_after_one_that_failed(db):
    events = make_run(1, 41)
    run = db.open_run(1)
    submit(run, events, 0, 10).result()
    futures = [run.submit(events.slice(10, 11), until=time_at(events, 20))]  # One event is too late.
    with pytest.raises(corrow.InputError, match="later than every time"):
        futures.append(submit(run, events, 20, 30))
        run.flush()
    assert all(future.exception() for future in futures)
    for call in (run.close, lambda: submit(run, events, 30, 40), lambda: append(run, events, 30, 40)):
        with pytest.raises(corrow.InputError, match="later than every time"):
            call()
    with db.open_run(1) as again:
        assert again.watermark == time_at(events, 10)
        assert_holds(append(again, events, 10, 40), events.slice(0, 40))


def test_a_submitted_batch_with_too_early_an_end_leaves_no_hole(db):
    events = make_run(1, 31)
    run = db.open_run(1)
    submit(run, events, 0, 10)
    with pytest.raises(corrow.InputError, match="later than every time"):
        run.submit(events.slice(10, 10), until=time_at(events, 5))
        submit(run, events, 20, 30)
    assert db.open_run(1).watermark == time_at(events, 10)


def test_no_batch_is_saved_after_one_that_the_client_refused(db):
    events = make_run(1, 41)
    run = db.open_run(1)
    submit(run, events, 0, 10)
    for call in (lambda: run.submit(None, until="soon"), lambda: submit(run, events, 20, 30), run.close):
        with pytest.raises(corrow.InputError, match="soon"):
            call()
    assert db.open_run(1).watermark == time_at(events, 10)


def test_a_writer_resumes_after_a_crash_and_fences_the_old_one(db):
    events = make_run(1, 61)
    with pytest.raises(KeyboardInterrupt), db.open_run(1) as crashed:
        append(crashed, events, 0, 30)
        raise KeyboardInterrupt
    with db.open_run(1) as run:
        assert run.watermark == time_at(events, 30)
        with pytest.raises(corrow.ConflictError, match="fenced"):
            append(crashed, events, 30, 40)
        with pytest.raises(corrow.ConflictError, match="differ"):
            append(run, make_run(1, 61, calibration=2), 20, 60)
        with pytest.raises(corrow.ConflictError, match="live"):
            db.reprocess(events)
        append(run, events, 20, 60)
    assert_holds(db.snapshot(), events.slice(0, 60))
    assert db.reprocess(events, live=[[time_at(events, 0), time_at(events, 60) + 1]]).runs == {1: 2}


def test_a_step_of_over_an_hour_needs_a_declared_gap(db):
    events = make_run(1, 11)
    later = time_at(events, 10) + 7200 * SECOND
    with db.open_run(1) as run:
        append(run, events, 0, 10)
        with pytest.raises(corrow.InputError, match="since"):
            run.append(events.slice(0, 0), until=later)
        assert run.append(None, until=later, since=later - SECOND).watermark == later
    assert db.runs()[0]["recorded"] == [[time_at(events, 0), time_at(events, 10)], [later - SECOND, later]]


def test_appends_go_on_with_two_nodes_killed_and_survive_a_restart_of_all(make_cluster):
    cluster = make_cluster(nodes=5, segment_rows=16)
    events = make_run(1, 121)
    with cluster.connect() as db, db.open_run(1) as run:
        early = append(run, events, 0, 40)
        for node in cluster.nodes[:2]:
            node.kill()
        append(run, events, 40, 80)
        for node in cluster.nodes[2:]:
            node.kill()
        cluster.start()
        assert_holds(append(run, events, 80, 120), events.slice(0, 120))
        assert_holds(early, events.slice(0, 40))


def one_second(second):
    """A thousand events, the first of them half a millisecond in."""
    numbers = second * 1000 + np.arange(1000)
    return {"time": EPOCH + numbers * 10**6 + 500_000, "event": numbers}


def recorded_seconds(db):
    return [[(time - EPOCH) / SECOND for time in on] for on in db.runs()[0]["recorded"]]


@pytest.mark.parametrize("back", [1, 2, 3000, 50_000])
def test_the_outage_before_a_resumed_writers_first_event_is_not_recorded(db, back):
    db.open_run(1).append(one_second(0), since=EPOCH, until=EPOCH + SECOND)
    run = db.open_run(1)
    run.append(one_second(0), until=EPOCH + SECOND)
    run.append(one_second(back), until=EPOCH + (back + 1) * SECOND)
    run.append(None, until=EPOCH + (back + 9) * SECOND)
    assert recorded_seconds(db) == [[0, 1], [back + 0.0005, back + 9]]


def test_a_resumed_writer_that_starts_with_an_empty_batch_records_from_its_end(db):
    db.open_run(1).append(one_second(0), since=EPOCH, until=EPOCH + SECOND)
    run = db.open_run(1)
    run.append(None, until=EPOCH + 100 * SECOND)
    run.append(one_second(100), until=EPOCH + 101 * SECOND)
    assert recorded_seconds(db) == [[0, 1], [100, 101]]


def test_a_resumed_writer_that_says_it_missed_nothing_leaves_no_gap(db):
    db.open_run(1).append(one_second(0), since=EPOCH, until=EPOCH + SECOND)
    run = db.open_run(1)
    run.append(one_second(1), since=run.watermark, until=EPOCH + 2 * SECOND)
    db.open_run(1).append(one_second(60), since=EPOCH + 2 * SECOND, until=EPOCH + 61 * SECOND)
    assert recorded_seconds(db) == [[0, 61]]


def test_a_writer_moves_on_once_four_batches_in_a_row_are_far_slower_than_usual(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(live_run, "time", SimpleNamespace(monotonic=lambda: clock.now))
    pace = live_run._Pace()

    def moves_after(*seconds):
        moves = []
        for each in seconds:
            clock.now += 1 + each
            moves.append(pace.calls_for_a_move(clock.now - each))
        return moves

    assert not any(moves_after(*[0.01] * 20, 1, 1, 1, 0.01, 1))
    assert moves_after(1, 1, 1, 1) == [False, False, True, False]
    moves_after(*[1] * 100)
    assert not any(moves_after(*[1] * 20))  # All nodes are that slow.
