"""Scopes of thousands of intervals give the right events, and read each block about once."""

import numpy as np
import pyarrow as pa
from corrow import times
from corrow.good_runs import GoodRunLists

from tests.counters import total

from .random_events import EPOCH, MS

ROWS = 200_000


def test_many_windows_in_one_segment(db):
    rng = np.random.default_rng(0)
    time = EPOCH + np.sort(rng.integers(ROWS * MS, size=ROWS) // 1000 * 1000)
    columns = {"time": time, "run": np.ones(ROWS, np.uint32), "event": np.arange(ROWS)}
    snapshot = db.load(pa.table(columns | {"energy": rng.exponential(0.3, ROWS)}))
    edges = np.sort(rng.choice(np.unique(time), 10_000, replace=False))
    inside = np.flatnonzero(np.searchsorted(edges, time, "right") % 2)

    before = total(db, "index_bytes_searched")
    result = snapshot.search(times=edges.reshape(-1, 2).tolist())
    assert result.table["prompt_event"].to_pylist() == inside.tolist()
    assert result.report["entries"] == len(inside)
    # A block for each window would be two hundred times the segment, of which three copies are stored.
    assert total(db, "index_bytes_searched") - before < 30 * total(db, "index_bytes_stored") / 3


def test_a_list_of_ten_years_of_runs():
    rng = np.random.default_rng(1)
    starts = {int(run): EPOCH + 1000 * place for place, run in enumerate(rng.permutation(80_000))}
    runs = [{"run": run, "start": start, "end": start + 1000} for run, start in starts.items()]
    runs.append({"run": 80_000, "start": None, "end": None})
    listed = {"80000": None}
    good = np.zeros(1000 * len(starts), bool)
    for run, start in starts.items():
        if run % 3 == 0:
            listed[str(run)] = None
            good[start - EPOCH :][:1000] = True
        elif run % 3 == 1:
            listed[str(run)] = [[times.iso(start - 5), start + 10], [start + 990, times.iso(start + 2000)]]
            good[start - EPOCH :][:10] = good[start - EPOCH + 990 :][:10] = True
    own = [[EPOCH + start, EPOCH + start + 995] for start in range(0, len(good), 1000)]
    good.reshape(-1, 1000)[:, 995:] = False

    search = GoodRunLists(lambda: runs).restrict({"times": own, "runs": [0, 1, "2-4"], "good_runs": listed})
    assert sorted(search["runs"]) == [0, 1, 3, 4]
    changes = np.flatnonzero(np.diff(good, prepend=False, append=False)) + EPOCH
    assert np.array_equal(search["times"], changes.reshape(-1, 2))
