"""An empty batch may move a run's watermark, and yet record no time."""

import corrow
import pytest

from tests.ingest.events import EPOCH, SECOND

WRONG = EPOCH + 86_400 * SECOND


def batch(second, run=1):
    return {"time": [EPOCH + second * SECOND + 5], "run": [run], "event": [second]}


@pytest.mark.parametrize("ends", [[2], [0, 2]], ids=["a moment", "a stretch"])
def test_a_run_that_has_recorded_nothing_is_reprocessed_only_with_live(db, ends):
    for end in ends:
        writer = db.open_run(1)
        writer.append(None, until=EPOCH + end * SECOND)
    writer.close()
    with pytest.raises(corrow.InputError, match=r"recorded no time.*'live'"):
        db.reprocess(batch(1))
    assert db.reprocess(batch(1), live=[[EPOCH, EPOCH + 2 * SECOND]]).count() == 1


@pytest.mark.parametrize(
    "mend",
    [
        lambda db, start: db.trim(1, EPOCH + SECOND),
        lambda db, start: db.reprocess(batch(0), live=[[start, EPOCH + SECOND]]),
    ],
    ids=["trim", "reprocess"],
)
def test_a_wrong_watermark_that_recorded_nothing_is_taken_back(db, mend):
    db.open_run(1).append(batch(0), EPOCH + SECOND)
    with db.open_run(1) as writer:
        wrong = writer.append(None, WRONG)
    assert db.trim(1, WRONG).runs == {1: 1}
    start = db.runs()[0]["start"]
    assert [mend(db, start).runs for _ in range(2)] == [{1: 2}] * 2
    assert db.runs()[0]["end"] == EPOCH + SECOND
    assert wrong.taken_back() == [EPOCH + SECOND]
    db.open_run(2).append(batch(5, run=2), EPOCH + 6 * SECOND)
