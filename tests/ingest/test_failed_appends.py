"""What a writer may do with its batch, and with its future, once a call has failed or is slow."""

import threading
import time
from unittest import mock

import corrow
import pyarrow as pa
import pytest
from corrow.gateways import Patience
from corrow.wire import Call, encode

from tests.ingest.events import assert_holds, make_run, time_at

EVENTS = make_run(1, 40)
UNTIL = time_at(EVENTS, -1) + 1
UPLOAD = Call.upload


class Stream:
    """As another library's, which gives its rows once."""

    def __init__(self, table):
        self.reader = table.to_reader()

    def __arrow_c_stream__(self, requested_schema=None):
        return pa.RecordBatchReader.from_batches(self.reader.schema, self.reader).__arrow_c_stream__()


@pytest.mark.parametrize(
    "form",
    [
        lambda: (EVENTS[first : first + 20] for first in (0, 20)),
        lambda: iter([EVENTS]),
        EVENTS.to_reader,
        lambda: [EVENTS[:20], EVENTS[20:].to_reader()],
        lambda: Stream(EVENTS),
    ],
    ids=["generator", "iterator", "reader", "a list with a reader", "another library's stream"],
)
@pytest.mark.parametrize("write", ["append", "load"])
def test_a_repeat_does_not_take_what_is_left_of_an_iterator_for_all(db, form, write):
    def send(events):
        return db.load(events) if write == "load" else db.open_run(1).append(events, until=UNTIL)

    events = form()
    with (
        mock.patch.object(Call, "upload", side_effect=corrow.Error("an outage")),
        pytest.raises(corrow.Error),
    ):
        send(events)
    with pytest.raises(corrow.InputError, match="used up"):
        send(events)
    assert_holds(send(form()), EVENTS)


def test_a_fresh_iterator_may_be_empty(db):
    assert db.open_run(1).append(iter([]), until=UNTIL).watermark == UNTIL


def test_an_append_that_has_failed_no_longer_reads_the_callers_arrays(db):
    arrays = {name: EVENTS[name].to_numpy().copy() for name in ("time", "event", "energy")}
    run, sent = db.open_run(1), []

    def upload(_call, _request, _schema, batches):
        sent.extend(batches)
        raise corrow.Error("an outage")

    with mock.patch.object(Call, "upload", upload), pytest.raises(corrow.Error):
        run.append(arrays, until=UNTIL)
    arrays["energy"][:] = -1
    assert pa.Table.from_batches(sent)["energy"].equals(EVENTS["energy"])


def test_a_try_that_is_cancelled_sends_no_end_marker(db):
    call = Call(db.gateways.responsive())
    upload = call.upload(encode({"op": "load", "dataset": db.dataset}), EVENTS.schema, EVENTS.to_batches())
    next(upload)
    call.cancel()
    with pytest.raises(corrow.RetryableError, match="cancelled"):
        list(upload)
    assert db.load(EVENTS).written[0]["changed"]


def test_a_submitted_batch_is_not_cancelled_and_holds_up_nothing(db):
    run, go = db.open_run(1), threading.Event()

    def upload(*arguments):
        go.wait()
        return UPLOAD(*arguments)

    with mock.patch.object(Call, "upload", upload):
        saved = run.submit(EVENTS, until=UNTIL)
        cancelled = saved.cancel()
        go.set()
        assert not cancelled
        run.close()
    assert_holds(saved.result(), EVENTS)


def test_a_refused_trim_leaves_the_run_live(db):
    run, start = db.open_run(1), time_at(EVENTS, 0)
    run.append(EVENTS[:20], since=start - 1000, until=time_at(EVENTS, 20))
    with pytest.raises(corrow.InputError, match="nothing would be left"):
        db.trim(1, start)
    assert_holds(run.append(EVENTS[20:], until=UNTIL), EVENTS)
    assert_holds(db.trim(1, start + 1), EVENTS[:1])


def test_an_append_may_take_longer_than_the_timeout_while_its_pieces_go_out(db, monkeypatch):
    db = db.through(0)
    run, clock, passed = db.open_run(1), time.monotonic, []

    def upload(call, *arguments):
        for message in UPLOAD(call, *arguments):
            yield message
            if len(passed) < 4:
                passed.append(20)
                time.sleep(0.1)  # The caller wakes up, and looks at the clock.

    monkeypatch.setattr(db.gateways, "patience", lambda *_, **__: Patience(0.01))
    monkeypatch.setattr(time, "monotonic", lambda: clock() + sum(passed))
    monkeypatch.setattr(Call, "upload", upload)
    assert_holds(run.append([EVENTS[first : first + 10] for first in range(0, 40, 10)], until=UNTIL), EVENTS)
