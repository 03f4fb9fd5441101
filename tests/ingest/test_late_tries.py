"""A try of a write may be lost, or arrive long after its call. It undoes nothing that was saved meanwhile."""

import json
import threading
from contextlib import contextmanager, nullcontext
from unittest import mock

import corrow
import pytest
from corrow.wire import Call, TransportError, encode

from tests.ingest.events import assert_holds, make_run, time_at
from tests.waiting import eventually

ACTION, UPLOAD = Call.action, Call.upload
VERSIONS = {version: make_run(1, 20, calibration=version) for version in range(1, 5)}


@contextmanager
def held_up(db, name):
    """Tries of that action get no further than the network. Yields their delivery."""
    held = []

    def action(call, sent, request):
        if sent == name and json.loads(request)["dataset"] == db.dataset:
            held.append(request)
            raise corrow.Error("held up")
        return ACTION(call, sent, request)

    def deliver():
        with pytest.raises((corrow.RetryableError, corrow.ConflictError)):
            ACTION(Call(db.gateways.responsive()), name, held[0])

    with mock.patch.object(Call, "action", action), pytest.raises(corrow.Error, match="held up"):
        yield deliver


@contextmanager
def first_try_fails(meanwhile, *, after_its_commit):
    """Of the first write in the block. Someone else writes before the second try."""
    tries, failed = [], threading.Event()

    def fail(request, send):
        tries.append(request)
        try:
            if after_its_commit:
                send()
            meanwhile()
        finally:
            failed.set()
        raise TransportError("the connection broke")

    def action(call, name, request):
        if name == "revert" and not tries:
            fail(request, lambda: ACTION(call, name, request))
        if name == "revert" and request == tries[0]:  # A slow try is raced by a second.
            failed.wait()
        return ACTION(call, name, request)

    def upload(call, request, *arguments):
        if not tries:
            fail(request, lambda: list(UPLOAD(call, request, *arguments)))
        if request == tries[0]:
            failed.wait()
        yield from UPLOAD(call, request, *arguments)

    with mock.patch.object(Call, "action", action), mock.patch.object(Call, "upload", upload):
        yield
    assert tries


def test_a_second_try_does_not_replace_what_was_saved_during_the_first(db):
    db.load(VERSIONS[1])
    with (
        first_try_fails(lambda: db.reprocess(VERSIONS[2]), after_its_commit=False),
        pytest.raises(corrow.ConflictError, match="became version 2"),
    ):
        db.reprocess(VERSIONS[3])
    assert_holds(db.snapshot(), VERSIONS[2])


def test_a_second_try_minds_neither_other_runs_nor_its_own_content(db):
    db.load(VERSIONS[1])
    with first_try_fails(lambda: db.load(make_run(2, 5)), after_its_commit=False):
        assert db.reprocess(VERSIONS[2]).runs == {1: 2, 2: 1}
    with first_try_fails(lambda: db.reprocess(VERSIONS[3]), after_its_commit=False):
        assert db.reprocess(VERSIONS[3]).runs == {1: 3, 2: 1}


@pytest.mark.parametrize(
    ("write", "saved"),
    [
        (lambda db: db.reprocess(VERSIONS[3]), VERSIONS[3]),
        (lambda db: db.reprocess(VERSIONS[2]), VERSIONS[2]),
        (lambda db: db.revert(1, 1), VERSIONS[1]),
        (lambda db: db.revert(1, 2), VERSIONS[2]),
    ],
    ids=["reprocess", "the same content", "revert", "revert to the current one"],
)
def test_a_write_answers_with_its_own_version(db, write, saved):
    db.load(VERSIONS[1])
    db.reprocess(VERSIONS[2])
    with first_try_fails(lambda: db.reprocess(VERSIONS[4]), after_its_commit=True):
        snapshot = write(db)
    assert_holds(snapshot, saved)
    assert all(run["version"] == snapshot.runs[1] for run in snapshot.written)
    assert_holds(db.snapshot(), VERSIONS[4])


def test_a_saved_reprocessing_is_not_refused_for_what_followed_it(db):
    start = time_at(VERSIONS[1], 0)
    db.load(VERSIONS[1], live=[[start, start + 10**6]])

    def meanwhile():
        db.trim(1, time_at(VERSIONS[1], 10))
        db.load(make_run(2, 5).rename_columns({"energy": "module"}), key=["module"])

    with first_try_fails(meanwhile, after_its_commit=True):
        snapshot = db.reprocess(VERSIONS[2].drop_columns("raw"))
    assert_holds(snapshot, VERSIONS[2])


def test_saved_columns_are_not_refused_once_their_snapshot_has_expired(db, cluster):
    old = db.load(VERSIONS[1])
    db.load(make_run(2, 5))
    with cluster.connect(f"{db.dataset}.psd") as friend:
        with first_try_fails(lambda: db.expire(0, yes=True), after_its_commit=True):
            added = friend.add_columns({"run": [1], "event": [0], "psd": [0.5]}, of=old)
        assert added.id == friend.snapshot().id
    assert added.written == [{"run": 1, "version": 1, "rows": 1, "changed": True}]


def test_a_published_result_is_not_refused_once_it_is_gone_again(db):
    result, name = db.load(VERSIONS[1]).search(), f"{db.dataset}.result"
    db.load(make_run(2, 5))

    def meanwhile():
        db.unpublish(f"{name}@1")
        db.expire(0, yes=True)

    with first_try_fails(meanwhile, after_its_commit=True):
        assert db.publish(name, result) == f"{name}@1"
    assert not db.published(name)


def test_a_late_revert_does_not_undo_what_followed_its_repeat(db):
    db.load(VERSIONS[1])
    db.reprocess(VERSIONS[2])
    with held_up(db, "revert") as deliver:
        db.revert(1, 1)
    db.revert(1, 1)
    db.reprocess(VERSIONS[3])
    deliver()
    assert_holds(db.snapshot(), VERSIONS[3])


def test_a_late_open_run_does_not_fence_its_repeat(db):
    with held_up(db, "open_run") as deliver:
        db.open_run(1)
    run = db.open_run(1)
    deliver()
    assert_holds(run.append(VERSIONS[1], until=time_at(VERSIONS[1], -1) + 1), VERSIONS[1])


def take_over(db, rows, until, then):
    """The successor saves the very batch that is under way, if that is missing."""
    successor = db.open_run(1)
    successor.append(rows, until=until, since=time_at(rows, 0))
    if then:
        successor.close()
    if then == "trimmed":
        db.trim(1, time_at(rows, 1))


@pytest.mark.parametrize("then", [None, "closed", "trimmed"])
@pytest.mark.parametrize("saved", [True, False])
def test_a_batch_that_is_fenced_on_its_way_is_acknowledged_if_it_was_saved_first(db, saved, then):
    events, run = VERSIONS[1], db.open_run(1)
    run.append(events[:10], until=time_at(events, 10))
    until = time_at(events, -1) + 1
    with (
        first_try_fails(lambda: take_over(db, events[10:], until, then), after_its_commit=saved),
        nullcontext() if saved else pytest.raises(corrow.ConflictError, match=r"fenced|closed"),
    ):
        assert_holds(run.append(events[10:], until=until), events)
    assert (run.watermark == until) == saved
    with pytest.raises(corrow.ConflictError, match=r"fenced|closed"):
        run.append(events[10:], until=until)


def test_a_writer_opens_its_run_only_once(db):
    db.action("open_run", run=1, writer="first")
    db.open_run(1).close()
    with pytest.raises(corrow.ConflictError, match="fenced"):
        db.action("open_run", run=1, writer="first")
    assert db.runs() == []


def test_an_interrupted_reprocessing_is_not_carried_out_though_all_of_it_was_sent(db):
    db.load(VERSIONS[1])
    sent, answered = [], []

    def upload(_call, request, schema, batches, _lanes):
        sent.extend([request, schema, list(batches)])
        raise KeyboardInterrupt
        yield

    def action(call, name, request):
        answer = ACTION(call, name, request)
        answered.append(name)
        return answer

    with mock.patch.object(Call, "upload", upload), mock.patch.object(Call, "action", action):
        with pytest.raises(KeyboardInterrupt):
            db.reprocess(VERSIONS[2])
        eventually(lambda: "abandon" in answered, 30)
    with pytest.raises(corrow.ConflictError, match="abandoned"):
        list(Call(db.gateways.responsive()).upload(*sent))
    assert_holds(db.snapshot(), VERSIONS[1])


def test_a_request_that_is_used_for_another_write_is_not_acknowledged(db):
    def send(operation, events):
        request = encode({"op": operation, "dataset": db.dataset, "request": "job 1"})
        return list(Call(db.gateways.responsive()).upload(request, events.schema, events.to_batches()))[-1]

    assert send("load", VERSIONS[1]) == send("load", VERSIONS[1])
    db.reprocess(VERSIONS[2])
    for write in [
        lambda: send("reprocess", VERSIONS[3]),
        lambda: db.action("revert", run=1, version=2, request="job 1"),
        lambda: db.action("trim", run=1, until=time_at(VERSIONS[1], 15), request="job 1"),
    ]:
        with pytest.raises(corrow.InputError, match="was used for another"):
            write()
