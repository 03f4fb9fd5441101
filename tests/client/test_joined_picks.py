"""A search's `events`, joined from the results of several snapshots."""

import corrow
import pyarrow as pa
import pytest

from tests.friends.events import PAIRS, events


@pytest.mark.parametrize("order", [1, -1])
def test_joined_results_pick_no_other_events_after_a_renumbering(db, order):
    old = db.load(events(1)).search(**PAIRS)
    db.reprocess(events(1), set=["event = event + 1"], trust_numbers=True)
    latest = db.load(events(2))
    with pytest.raises(corrow.InputError, match="other"):
        latest.count(events=pa.concat_tables([old.table, latest.search(**PAIRS, runs=[2]).table][::order]))
    assert latest.count(events=latest.search(**PAIRS)) > 0
