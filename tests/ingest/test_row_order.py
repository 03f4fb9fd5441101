"""A column that follows the rows' order should not vouch for events of one time."""

import corrow
import numpy as np
import pytest

from tests.ingest.events import EPOCH
from tests.ingest.test_same_events import BY_ROW


@pytest.mark.xfail(reason="see journal/bug-ties-by-row-order.md", raises=pytest.fail.Exception, strict=True)
def test_the_time_since_the_last_row_tells_no_tied_events_apart(db):
    rows, rng = np.arange(600), np.random.default_rng(0)
    gaps = rng.integers(10**4, 10**7, len(rows)) * (rows % 2 == 0)
    kept, energy = {"time": EPOCH + np.cumsum(gaps), "since": gaps}, rng.exponential(3, len(rows))
    db.load(kept | {"energy": energy, "raw": [b"%d" % row for row in rows]}, set=BY_ROW)
    with pytest.raises(corrow.InputError):
        db.reprocess(kept | {"energy": 1.02 * energy[rows ^ 1]}, set=BY_ROW)
