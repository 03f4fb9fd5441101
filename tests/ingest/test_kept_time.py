"""What a reprocessing without `live` makes of the time that was declared."""

import corrow
import numpy as np
import pytest

from tests.ingest.events import EPOCH, SECOND

TIMES = np.sort(np.random.default_rng(1).integers(EPOCH, EPOCH + 100 * SECOND, 20_000))
LIVE = [[EPOCH, EPOCH + 100 * SECOND]]


def events(times, energy=1.0):
    rows = np.arange(len(times))
    return {"time": times, "run": rows * 0 + 1, "event": rows, "energy": rows * 0 + energy}


@pytest.mark.parametrize("shift", [0, 3600 * SECOND])
def test_it_is_not_stretched_over_events_that_lay_outside_it(db, shift):
    times = np.r_[EPOCH - 300 * SECOND, TIMES, EPOCH + 400 * SECOND]
    db.load(events(times), live=LIVE)
    db.reprocess(events(times + shift, energy=2))
    assert db.runs()[0]["recorded"] == (np.array(LIVE) + shift).tolist()


@pytest.mark.parametrize(
    "corrected",
    [EPOCH + (TIMES - EPOCH) // 2, TIMES - (TIMES - EPOCH) // 20, TIMES + 10 * SECOND + (TIMES - EPOCH) // 5],
    ids=["half the tick", "a fast clock", "an offset and a slow clock"],
)
def test_a_silence_that_corrected_times_leave_in_it_is_not_taken_for_live(db, corrected):
    db.load(events(TIMES), live=LIVE)
    with pytest.raises(corrow.InputError, match="live"):
        db.reprocess(events(corrected)).rates()
    declared = [[int(corrected[0]), int(corrected[-1]) + 1]]
    (rate,) = db.reprocess(events(corrected), live=declared).rates().to_pylist()
    assert rate["live"] == declared[0][1] - declared[0][0]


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
