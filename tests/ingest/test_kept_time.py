"""What a reprocessing without `live` makes of the time that was declared."""

import corrow
import numpy as np
import pytest

from tests.declarations import STEADY
from tests.ingest.events import EPOCH, SECOND

TIMES = np.sort(np.random.default_rng(1).integers(EPOCH, EPOCH + 100 * SECOND, 20_000))
LIVE = [[EPOCH, EPOCH + 100 * SECOND]]


def events(times, energy=1.0):
    rows = np.arange(len(times))
    return {"time": times, "run": rows * 0 + 1, "event": rows, "energy": rows * 0 + energy}


def test_over_292_years_of_it_are_refused_and_not_reported_as_negative(db):
    start = -8 * 10**18
    snapshot = db.load(events(TIMES), live=[[start, LIVE[0][1]]])
    quality = STEADY | {"off": [{"times": [start, EPOCH]}]}
    with pytest.raises(corrow.InputError, match="run 1 brings the recorded time to over 292 years"):
        snapshot.live_time(quality=quality)
    assert snapshot.live_time(quality=quality, times=LIVE)["recorded"].to_pylist() == [100 * SECOND]


@pytest.mark.parametrize("shift", [0, 3600 * SECOND])
def test_it_is_not_stretched_over_events_that_lay_outside_it(db, shift):
    times = np.r_[EPOCH - 300 * SECOND, TIMES, EPOCH + 400 * SECOND]
    db.load(events(times), live=LIVE)
    db.reprocess(events(times + shift, energy=2), trust_numbers=True)
    assert db.runs()[0]["recorded"] == (np.array(LIVE) + shift).tolist()


@pytest.mark.parametrize(
    "times",
    [TIMES + np.arange(len(TIMES)) % 2, TIMES[5:], np.r_[EPOCH, TIMES]],
    ids=["jitter", "lost", "gained"],
)
def test_it_stays_as_it_is_unless_all_events_move_alike(db, times):
    db.load(events(TIMES), live=LIVE)
    db.reprocess(events(times), trust_numbers=True)
    assert db.runs()[0]["recorded"] == LIVE


@pytest.mark.parametrize(
    "times",
    [TIMES + (TIMES - EPOCH) // 5, TIMES[1:] + SECOND, np.r_[TIMES, LIVE[0][1]]],
    ids=["a slow clock", "a shift and a slip", "a later event"],
)
def test_events_beyond_it_need_it_declared_again(db, times):
    first = db.load(events(TIMES), live=LIVE)
    with pytest.raises(corrow.InputError, match="--live START END"):
        db.reprocess(events(times))
    assert db.snapshot() == first
    db.reprocess(events(times), trust_numbers=True, live=(declared := [[int(times[0]), int(times[-1]) + 1]]))
    assert db.runs()[0]["recorded"] == declared


@pytest.mark.parametrize("history", ["recorded live", "lost an event"])
def test_events_beyond_it_are_refused_whatever_the_runs_history(db, history):
    if history == "recorded live":
        with db.open_run(1) as run:
            run.append(events(TIMES), until=LIVE[0][1])
    else:
        db.load(events(np.r_[TIMES, TIMES[-1] + 1]), live=LIVE)
        db.reprocess(events(TIMES))
    for times in np.r_[EPOCH - 1, TIMES[1:]], np.r_[TIMES[:-1], LIVE[0][1]]:
        with pytest.raises(corrow.InputError, match="--live START END"):
            db.reprocess(events(times), trust_numbers=True)
    snapshot = db.reprocess(events(times), trust_numbers=True, live=[[EPOCH, LIVE[0][1] + 1]])
    assert snapshot.rates(quality=STEADY)["rate"].to_pylist() == pytest.approx([200])


def test_a_batch_that_is_sent_again_can_not_close_a_gap(db):
    run, batch = db.open_run(1), events(TIMES[-10:])
    run.append(None, since=EPOCH, until=EPOCH + SECOND)
    for _ in range(2):
        run.append(batch, since=EPOCH + 2 * SECOND, until=LIVE[0][1])
    with pytest.raises(corrow.ConflictError, match="went off"):
        run.append(batch, since=EPOCH, until=LIVE[0][1])
    with pytest.raises(corrow.ConflictError, match="not on at its 'since'"):
        run.append(batch, since=EPOCH + SECOND, until=LIVE[0][1])


def test_a_batch_that_is_sent_again_with_a_later_start_is_a_conflict(db):
    run, batch = db.open_run(1), events(TIMES[-10:])
    run.append(batch, since=EPOCH, until=LIVE[0][1])
    with pytest.raises(corrow.ConflictError):
        run.append(batch, since=EPOCH + SECOND, until=LIVE[0][1])


def test_a_writer_may_send_saved_time_again_in_other_steps(db):
    def send(run, step):
        for start in range(EPOCH, LIVE[0][1], step):
            now = (start <= TIMES) & (start + step > TIMES) & (TIMES > EPOCH + 95 * SECOND)
            batch = {name: column[now] for name, column in events(TIMES).items()}
            run.submit(batch, since=start, until=start + step)
        run.flush()

    send(db.open_run(1), 50 * SECOND)
    send(db.open_run(1), 20 * SECOND)
    assert db.runs()[0]["recorded"] == LIVE
