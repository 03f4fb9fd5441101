"""Histograms of many axes, and by run, time or value."""

import corrow
import numpy as np
import pytest

from . import random_events
from .random_events import EPOCH, MS

SEARCH = {"window": [0, "1 ms"], "prompt": "energy < 15"}
AXIS = {"of": "prompt.energy", "edges": [0, 1, 3]}


@pytest.fixture(scope="module")
def snapshot(cluster):
    sample = random_events.dense(np.random.default_rng(2), 2000, 250 * random_events.US)
    assert len(sample.table["run"].unique()) > 1
    return cluster.connect("parted").load(sample.table)


def test_four_axes(snapshot):
    columns = ["prompt_flags", "delayed_flags", "prompt_module", "delayed_module"]
    edges = [-2.5, -0.5, 0.5, 7]
    axes = [{"of": name.replace("_", "."), "edges": edges} for name in columns]
    rows = snapshot.search(**SEARCH).table
    expected = np.histogramdd([rows[name].to_numpy() for name in columns], [edges] * 4)[0]
    assert snapshot.histogram(axes, **SEARCH).values().tolist() == expected.tolist()
    assert "w_high" in snapshot.histogram_table(axes, **SEARCH).column_names
    with pytest.raises(corrow.InputError, match="the limit is 4"):
        snapshot.histogram([AXIS] * 5, **SEARCH)


OVERLAPPING = [[EPOCH + 100 * MS, EPOCH + 900 * MS], [0, EPOCH + 300 * MS], [EPOCH, EPOCH]]


@pytest.mark.parametrize("per", [None, "run", "400 ms", OVERLAPPING])
@pytest.mark.parametrize("by", [None, "module"])
def test_each_part_is_the_histogram_of_its_own_search(snapshot, per, by):
    search = SEARCH | {"weight": "delayed.flags / 3"}
    rows = snapshot.histogram_table(AXIS, per=per, by=by, **search).to_pylist()
    parts = [rows[first : first + 4] for first in range(0, len(rows), 4)]
    for part in parts:
        scope = {"runs": [part[0]["run"]]} if per == "run" else {}
        scope |= {"times": [[part[0]["start"], part[0]["end"]]]} if "start" in part[0] else {}
        scope |= {"where": f"prompt.module == {part[0]['module']}"} if by else {}
        if per is OVERLAPPING and part[0]["start"] == part[0]["end"]:
            assert not any(row["count"] for row in part)
            continue
        own = snapshot.histogram_table(AXIS, **search, **scope).to_pylist()
        assert [{key: row[key] for key in own[0]} for row in part] == own
    if per is not OVERLAPPING:
        assert sum(row["count"] for row in rows) == snapshot.count(**SEARCH)
    whole = snapshot.histogram(AXIS, per=per, by=by, **search)
    assert whole.values(flow=True).ravel().tolist() == [row["sum"] for row in rows]


def test_only_like_parts_add_up(snapshot):
    low, high = (snapshot.histogram(AXIS, by="module", prompt=cut) for cut in ("module < 0", "module > 0"))
    assert list(low.axes["module"]) == [-2, -1]
    assert (low + low).sum() == 2 * low.sum()
    assert low + high == snapshot.histogram(AXIS, by="module", prompt="module != 0")
    with pytest.raises(ValueError, match="different bins"):
        low + snapshot.histogram(AXIS, per="run")
    assert snapshot.histogram(AXIS, by="module", prompt="module > 9").sum() == 0


def test_too_many_parts_are_refused(snapshot):
    for options, message in (
        ({"per": "1 us"}, "make over"),
        ({"by": "quality"}, "is a float"),
        ({"by": "mask"}, "beyond"),
    ):
        with pytest.raises(corrow.InputError, match=message):
            snapshot.histogram(AXIS, **options)
    with pytest.raises(corrow.InputError, match="no `per` or `by`"):
        snapshot.sweep([SEARCH], "histogram", axes=AXIS, per="run")


@pytest.mark.parametrize("own", ["energy > 2", {"with": "energy > 2", "window": ["-2 ms", "-1.9 ms"]}])
def test_by_a_class(make_cluster, own):
    sample = random_events.dense(np.random.default_rng(2), 2000, 250 * random_events.US)
    snapshot = make_cluster(segment_rows=50).connect().load(sample.table)
    search = {"window": [0, "1 ms"], "classes": {"own": own}}
    apart = [snapshot.histogram(AXIS, **search, prompt=cut).values().tolist() for cut in ("not own", "own")]
    assert all(map(any, apart))
    assert snapshot.histogram(AXIS, **search, by="own").values().tolist() == apart
