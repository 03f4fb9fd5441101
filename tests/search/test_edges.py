"""Pairs and vetoes that cross the edges of segments and runs."""

import numpy as np
import pyarrow as pa

from tests import reference

from .random_events import EPOCH, MS, US

SEGMENTS = 20_000
DELAYED, LATE_VETO, EARLY_VETO, PROMPT = range(4)


def events(time, run, kind, first_event=0):
    return pa.table({"time": time, "run": run, "event": first_event + np.arange(len(time)), "kind": kind})


def test_every_edge_of_20000_segments(make_cluster):
    """A segment's last row is a prompt. Its delayed event and both vetoes lie in the segments around it, each
    exactly on its window's end or one nanosecond outside."""
    rng = np.random.default_rng(0)
    outside = rng.random((SEGMENTS, 4)) < [0.1, 0.7, 0.7, 0]
    offsets = np.array([0, 100 * US, 5 * MS, 9 * MS]) + outside * [1, 1, -1, 0]
    time = EPOCH + 10 * MS * np.arange(SEGMENTS)[:, None] + offsets
    table = events(time.ravel(), 1 + np.arange(4 * SEGMENTS) // 4000, np.tile(np.arange(4), SEGMENTS))
    db = make_cluster(segment_rows=4).connect()
    snapshot = db.load(table)
    assert db.status()["datasets"][0]["segments"] == SEGMENTS

    pairs = {"prompt": f"kind == {PROMPT}", "delayed": f"kind == {DELAYED}", "window": ["0 ns", "1 ms"]}
    vetoes = [
        {"events": f"kind == {LATE_VETO}", "window": ["prompt", "prompt + 1.1 ms"]},
        {"events": f"kind == {EARLY_VETO}", "window": ["prompt - 14 ms", "prompt - 10 ms"]},
    ]
    paired = ~outside[1:, DELAYED]
    spared = outside[1:, LATE_VETO] & np.append(True, outside[:-2, EARLY_VETO])
    for spec, kept in [(pairs, paired), (pairs | {"vetoes": vetoes}, paired & spared)]:
        found = snapshot.search(**spec).table
        assert found["prompt_event"].to_pylist() == (4 * np.flatnonzero(kept) + PROMPT).tolist()
        reference.assert_same(found, reference.search(table, spec))
        assert snapshot.count(**spec) == kept.sum()


def test_a_swap_changes_its_neighbours_vetoes_in_the_new_snapshot_only(db):
    def run(number, *rows):
        time, kind = zip(*rows, strict=True)
        return events([EPOCH + each * MS for each in time], [number] * len(rows), kind)

    def prompts(snapshot):
        return snapshot.search(**spec).table["prompt_event"].to_pylist()

    spec = {"prompt": f"kind == {PROMPT}", "delayed": f"kind == {DELAYED}", "window": ["0 ns", "1 ms"]}
    spec["vetoes"] = [{"events": f"kind == {EARLY_VETO}", "window": ["prompt - 1.2 s", "delayed + 1.2 s"]}]
    middle = run(2, (1000, PROMPT), (1001, DELAYED), (5000, PROMPT), (5001, DELAYED))
    first = db.load([run(1, (0, EARLY_VETO)), middle, run(3, (6000, LATE_VETO))])
    assert prompts(first) == [2]
    second = db.reprocess(run(1, (0, LATE_VETO)))
    assert prompts(second) == [0, 2]
    third = db.reprocess(run(3, (6000, EARLY_VETO)))
    assert [prompts(db.snapshot(each.id)) for each in [first, second, third]] == [[2], [0, 2], [0]]
