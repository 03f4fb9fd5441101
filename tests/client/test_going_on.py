"""A call that fails at any request, and is continued, gives what an undisturbed one does."""

import warnings
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import count

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow import fetch, parts
from corrow.wire import Call, encode

from tests.client.samples import MS, SEARCH, T0, events

MANY = {"window": ["0 ns", "400 ms"]}  # Their 8 MB come in several batches.
ERRORS = pytest.mark.parametrize("error", [corrow.RetryableError, KeyboardInterrupt])


class Outage:
    """Of a connection of its own. Each request's start, and each message that answers it, is one moment."""

    def __init__(self, cluster, dataset, error):
        self.db, self._error, self._moments = cluster.connect(dataset), error, count(1)
        self._stream, self.db.gateways.stream = self.db.gateways.stream, self._failing
        self.failures = 0

    def after(self, moments):
        self._moments = count(-moments)

    def end(self):
        self._moments = count(1)

    def outlast(self, call):
        """Fails the call at its first moment, then at its second, and so on, until it ends before that."""
        for moments in count():
            self.after(moments)
            with suppress(self._error):
                answer = call()
                self.end()
                return answer

    def _failing(self, *arguments, **options):
        self._pass_a_moment()
        with closing(self._stream(*arguments, **options)) as messages:
            for message in messages:
                self._pass_a_moment()
                yield message

    def _pass_a_moment(self):
        if next(self._moments) == 0:
            self.failures += 1
            raise self._error("an outage")


STREAMS = {
    "search": lambda snapshot: snapshot.stream(**MANY),
    "records": lambda snapshot: snapshot.search(**SEARCH).fetch(),
    "pairs": lambda snapshot: snapshot.search(**SEARCH).fetch(with_pairs=True),
    "addresses": lambda snapshot: snapshot.db.fetch(snapshot.search().table["prompt_address"][::2]),
}


@ERRORS
@pytest.mark.parametrize("kind", STREAMS)
def test_a_stream_goes_on_from_any_failure(cluster, db, kind, error, monkeypatch):
    monkeypatch.setattr(fetch, "_CHUNK_RECORDS", 151)  # So that batches end within a pair.
    whole = pa.table(STREAMS[kind](db.load(events(pairs=300))))
    outage, resumed = Outage(cluster, db.dataset, error), 0
    for moments in count():
        stream, batches = STREAMS[kind](outage.db.snapshot()), []
        outage.after(moments)
        with suppress(error):
            batches.extend(stream)
        outage.end()
        resumed += 0 < sum(map(len, batches)) < len(whole)
        assert pa.Table.from_batches([*batches, *stream]) == whole
        if outage.failures == moments:
            break
    assert resumed


def test_a_stream_goes_on_from_within_its_parts(cluster, db, monkeypatch):
    monkeypatch.setattr(parts, "_PART_BYTES", 1 << 19)
    monkeypatch.setattr(parts, "_LONG_STREAM_BYTES", 1 << 20)
    monkeypatch.setattr(parts, "_STREAM_BYTES_A_SECOND", 1)
    whole = pa.table(STREAMS["search"](db.load(events(pairs=300))))
    outage = Outage(cluster, db.dataset, corrow.RetryableError)
    stream, batches = STREAMS["search"](outage.db.snapshot()), []
    outage.outlast(lambda: batches.extend(stream))
    assert pa.Table.from_batches(batches) == whole


def test_a_refused_stream_stays_refused_and_a_closed_one_closed(db):
    snapshot = db.load(events())
    stream = snapshot.stream(**SEARCH, max_rows=3)
    for _ in range(2):
        with pytest.raises(corrow.InputError, match="max_rows"):
            list(stream)
    stream.close()
    assert list(stream) == []


def test_threads_that_share_a_stream_get_each_row_once(db):
    snapshot = db.load(events(pairs=300))
    stream = STREAMS["search"](snapshot)
    with ThreadPoolExecutor() as pool:
        rows = sum(pool.map(lambda _: sum(map(len, stream)), range(3)))
    assert rows == snapshot.count(**MANY)


@ERRORS
def test_a_watch_goes_on_from_any_failure(cluster, db, error):
    rows, friend, run = events(pairs=9), cluster.connect(f"{db.dataset}.psd"), db.open_run(1)

    def append(first, end):
        run.append(rows[first:end], until=rows["time"][end].as_py())

    def score(event, psd=1.0, expires=False):
        friend.add_columns({"run": [1], "event": [event], "psd": [psd]}, of=db.dataset, replace=True)
        if expires:
            friend.expire(0, yes=True)

    def look(watch, asking):
        with warnings.catch_warnings(record=True, action="always") as said:
            result = asking(watch._look)
        found = result and (result.table["prompt_event"].to_pylist(), result.report["count"])
        voids = [str(each.message) for each in said if each.category is UserWarning]
        return found or ([], 0), voids, watch.since.to_text()

    append(0, 6)
    score(0)
    outage = Outage(cluster, db.dataset, error)
    search = SEARCH | {"prompt": "psd > 0.5", "friends": [friend.dataset]}
    calm, troubled = (each.watch("2026-01-01", **search) for each in (db, outage.db))
    for deeds, pairs, voids in [
        (lambda: None, [0], 0),
        (lambda: (append(6, 12), score(3, expires=True)), [3], 0),
        (lambda: (append(12, 18), score(15)), [15], 0),
        (lambda: (append(18, 24), score(3, psd=0.75)), [3, 15], 1),
        (lambda: db.trim(1, T0 + 45 * MS), [], 1),
    ]:
        deeds()
        expected = look(calm, lambda call: call())
        assert (expected[0][0], len(expected[1])) == (pairs, voids)
        assert look(troubled, outage.outlast) == expected
    assert outage.failures > 30


def second(number):
    """Ten events, and their `until`."""
    start = T0 + number * 1000 * MS
    return {"event": 10 * number + np.arange(10), "time": start + np.arange(10) * 100 * MS}, start + 1000 * MS


def events_and_seconds(db):
    [row] = db.snapshot().rates(quality={"longest_gap": "5 s"}).to_pylist()
    return row["count"], row["live"] / (1000 * MS)


@pytest.mark.parametrize("place", ["_read", "_wait_until"])
def test_no_batch_follows_an_interrupted_submit(db, place, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    run = db.open_run(1)
    saved = run.submit(*second(0))
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(run, place, interrupt)
        run.submit(*second(1))
    for call in lambda: run.submit(*second(2)), lambda: run.append(*second(2)), run.close:
        with pytest.raises(corrow.Error, match="interrupted: open run 1 again"):
            call()
    saved.result()
    assert events_and_seconds(db) == (10, 1)


@ERRORS
@pytest.mark.parametrize("then", ["again", "with the next", "never"])
def test_the_time_of_a_failed_append_is_live_only_with_its_events(cluster, db, then, error):
    outage, lost = Outage(cluster, db.dataset, error), 0
    run = outage.db.open_run(1)
    for moments in count():
        first, failing, last = (second(3 * moments + each) for each in range(3))
        run.append(*first)
        outage.after(moments)
        with suppress(error):
            run.append(*failing)
        outage.end()
        is_saved = db.snapshot().watermark == failing[1]
        if then == "again":
            run.append(*failing)
        elif then == "with the next":
            last = pa.concat_tables([pa.table(failing[0]), pa.table(last[0])]), last[1]
        else:
            lost += not is_saved
        run.append(*last)
        seconds = 3 * (moments + 1) - lost
        assert events_and_seconds(db) == (10 * seconds, seconds)
        if outage.failures == moments:
            break
    assert moments > 1 and bool(lost) == (then == "never")


@pytest.mark.parametrize(
    ("failing", "sent", "seconds_live"), [([1, 2, 3], [[3, 4]], 3), ([1, 2], [[1], [3]], 3), ([-1], [[2]], 2)]
)
def test_whichever_failed_batches_are_left_out_are_off(db, failing, sent, seconds_live):
    """The batch -1 is second 1 with an end that is a day ahead."""
    start, second = 1_700_000_000 * 10**9, 10**9

    def append(seconds, has_energy=True, until=0):
        numbers = [10 * each + tenth for each in seconds for tenth in range(10)]
        events = {"event": numbers, "time": [start + number * second // 10 for number in numbers]}
        events |= {"energy": [1.0] * len(numbers)} if has_energy else {}
        run.append(events, until or start + (seconds[-1] + 1) * second)

    with db.open_run(1) as run:
        append([0])
        for each in failing:
            with pytest.raises(corrow.InputError):
                append([abs(each)], False, (start + 86_400 * second) * (each < 0))
        for seconds in sent:
            append(seconds)
    (described,) = db.snapshot().describe_runs()
    assert sum(end - begin for begin, end in described["recorded"]) == seconds_live * second


@pytest.mark.parametrize("kind", ["plain", "dates", "set"])
def test_a_batch_that_is_sent_again_with_a_mended_end_keeps_its_time(db, kind):
    with db.open_run(1) as run:
        for number in range(3):
            time = T0 + (number + 1) * 1000 * MS - 1
            times = pa.array([time], pa.timestamp("ns", "UTC") if kind == "dates" else pa.int64())
            events = {"event": [number], "stamp" if kind == "set" else "time": times}
            options = {"set": {"time": "stamp * 1 ns"}} if kind == "set" else {}
            with pytest.raises(corrow.InputError, match="must be later"):
                run.append(events, time, **options)
            run.append(events, time + 1, since=None if number else T0, **options)
    assert events_and_seconds(db) == (3, 3)


def test_a_batch_that_is_left_out_for_an_early_end_is_off(db):
    with db.open_run(1) as run:
        run.append(*second(0))
        with pytest.raises(corrow.InputError):
            run.append(second(1)[0], second(0)[1])
        run.append(*second(2))
    assert events_and_seconds(db) == (20, pytest.approx(2.1))  # It is off up to its last event.


def stamped(number, ahead=0):
    """That second's batch, whose times only the cluster works out."""
    events, until = second(number)
    events = pa.table(events)
    stamps = [time + ahead for time in events["time"].cast(pa.int64()).to_pylist()]
    return events.drop_columns("time").append_column("stamp", [stamps]), until + ahead


@pytest.mark.parametrize("heartbeat", [False, True])
@pytest.mark.parametrize("fault", ["numbers", "clock", "end"])
def test_a_refused_batch_is_off_whatever_was_wrong_with_it(db, fault, heartbeat):
    day, steps = 86_400_000 * MS, {"set": {"time": "stamp * 1 ns"}}
    events, until = stamped(1, day * (fault == "clock"))
    if fault == "numbers":
        events = pa.concat_tables([events, events])
    with db.open_run(1) as run:
        run.append(*stamped(0), **steps)
        with pytest.raises(corrow.InputError):
            run.append(events, until + day * (fault == "end"), **steps)
        if heartbeat:
            run.append(None, second(1)[1])
        run.append(*stamped(2), **steps)
        run.append(None, second(3)[1])
    assert events_and_seconds(db) == (20, 3)


def test_a_batch_that_comes_again_without_its_stray_event_keeps_its_time(db):
    with db.open_run(1) as run:
        run.append(*second(0))
        with pytest.raises(corrow.Error):
            run.append({"event": [50, 51], "time": [0, T0 + 5000 * MS]}, T0 + 6000 * MS)
        run.append(pa.table(second(5)[0]).slice(3), T0 + 6000 * MS)
    assert [(run["rows"], run["recorded"]) for run in db.runs()] == [(17, [[T0, T0 + 6000 * MS]])]


def test_hours_after_a_failed_batch_still_need_since(db):
    with db.open_run(1) as run:
        run.append(*second(0))
        with pytest.raises(corrow.InputError):
            run.append(pa.concat_tables([pa.table(second(1)[0])] * 2), second(1)[1])
        with pytest.raises(corrow.InputError, match="over an hour"):
            run.append(*second(10_800))


def test_a_delayed_vouch_does_not_cover_a_later_version(db, monkeypatch):
    def version(shift):
        events = second(0)[0]
        return {
            "run": [1] * 10,
            "event": np.roll(events["event"], shift),
            "time": events["time"],
            "raw": [b"x"] * 10,
        }

    def delayed(name, **request):
        monkeypatch.undo()
        db.reprocess(version(2))
        return db.action(name, **request)

    db.load(version(0))
    db.reprocess(version(1))
    monkeypatch.setattr(db, "action", delayed)
    with pytest.raises(corrow.ConflictError, match="run 1 has changed"):
        db.vouch(1, since=1)
    assert db.vouch(1, since=2) == [1]


def seconds(*numbers):
    return pa.concat_tables(pa.table(second(number)[0]) for number in numbers), second(numbers[-1])[1]


def test_a_batch_that_is_dropped_for_an_event_of_the_next_is_off(db):
    with db.open_run(1) as run:
        run.append(*second(0))
        with pytest.raises(corrow.InputError):
            run.append(seconds(1, 2)[0].slice(0, 11), second(1)[1])
        run.append(*second(2))
    assert events_and_seconds(db) == (20, 2)


def test_a_batch_may_not_span_one_that_it_leaves_out(db):
    with db.open_run(1) as run:
        run.append(*second(0))
        for number in 1, 2:
            with pytest.raises(corrow.InputError):
                run.append(*seconds(number, number))
        with pytest.raises(corrow.InputError, match="append the events before and after that apart"):
            run.append(*seconds(1, 3))
        run.append(*second(1))
        run.append(*second(3))
    assert events_and_seconds(db) == (30, 3)


@pytest.mark.parametrize("rest", [[2, 3], [3]])
def test_a_failed_batch_may_come_again_in_part(db, rest):
    with db.open_run(1) as run:
        run.append(*second(0), since=T0)
        with pytest.raises(corrow.InputError):
            run.append(*seconds(1, 1, 2, 2))
        for number in 1, *rest:
            run.append(*second(number))
    assert sum(end - start for start, end in db.runs()[0]["recorded"]) == (2 + len(rest)) * 1000 * MS


def late(db, name, **request):
    """Makes a try now, and gives the function by which it arrives."""
    body = encode({"dataset": db.dataset, **db.read("revision", of_dataset=True), **request})
    return lambda: Call(db.gateways.responsive()).action(name, body)


@pytest.mark.parametrize("later", ["revert", "reprocess"])
def test_a_delayed_revert_does_not_overrule_a_later_write_that_changed_nothing(db, later):
    def version(fit):
        return {"run": [1], "event": [0], "time": second(0)[0]["time"][:1], "fit": [fit]}

    db.load(version(1))
    db.reprocess(version(2))
    arrive = late(db, "revert", run=1, version=1, request="a")
    assert (db.revert(1, 2) if later == "revert" else db.reprocess(version(2))).runs == {1: 2}
    with pytest.raises(corrow.RetryableError, match="fresh"):
        arrive()
    assert db.snapshot().runs == {1: 2}
    assert db.revert(1, 1).runs == {1: 1}


def test_a_delayed_add_user_does_not_bring_back_a_removed_name(db, monkeypatch):
    name, tries = db.dataset, []
    with monkeypatch.context() as patch:
        patch.setattr(db.gateways, "write", lambda action, request, _: tries.append(request))
        db.add_user(name, "admin")
    db.add_user(name)
    db.remove_user(name)
    with pytest.raises(corrow.ConflictError, match="just been removed"):
        db.gateways.write("add_user", tries[0], 60)
    assert name not in db.read("users")["users"]
    db.add_user(name)
    db.remove_user(name)
