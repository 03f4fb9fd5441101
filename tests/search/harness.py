"""Holds one snapshot's answers against the reference."""

import json
import os

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from tests import reference
from tests.reference.expression import constant, evaluate, real

from .random_searches import duration

# For a longer hunt: CORROW_SEEDS=100-200 pytest tests/search.
SEEDS = range(*map(int, os.environ["CORROW_SEEDS"].split("-"))) if "CORROW_SEEDS" in os.environ else None


def seeds(count):
    return SEEDS or range(count)


def shuffled(rng, table):
    return table.take(rng.permutation(len(table)))


def retyped(rng, table):
    """The same values, with some columns in wider types, so that runs differ in their schemas."""
    wider = dict.fromkeys(["energy", "x", "z"], pa.float64()) | {"module": pa.int32(), "flags": pa.int64()}
    changes = {name: kind for name, kind in wider.items() if rng.random() < 0.15}
    return table.cast(pa.schema({field.name: changes.get(field.name, field.type) for field in table.schema}))


def ingest(db, rng, table):
    """Loads the runs in any order, then appends the last in batches. Returns the snapshots of the batches."""
    last, in_ns = table["run"][-1].as_py(), "time = time * 1 ns"
    for run in rng.permutation(sorted(set(table["run"].to_pylist()) - {last})):
        db.load(retyped(rng, shuffled(rng, table.filter(pc.field("run") == run))), set=in_ns)
    live = table.filter(pc.field("run") == last)
    times = live["time"].to_numpy()
    untils = sorted({*rng.choice(times, 4).tolist(), int(times[-1]) + 1} - {int(times[0])})
    with db.open_run(last) as writer:
        return [
            writer.append(
                shuffled(rng, live.filter((since <= times) & (times < until))), until=until, set=in_ns
            )
            for since, until in zip([0, *untils], untils, strict=False)
        ]


def check_search(snapshot, table, spec, note=""):
    """Compares the rows, with skims on and off, and each kind of sum. Returns the reference's answer."""
    context = f"{note}\nwatermark {snapshot.watermark}\n{json.dumps(spec)}"
    expected = reference.Pairs(table, spec, snapshot.watermark)
    rows = expected.table()
    try:
        for skims in [True, False]:
            reference.assert_same(snapshot.search(**spec, skims=skims).table, rows, f"skims={skims}")
        assert snapshot.count(**spec) == len(expected)
        check_cut_flow(snapshot, spec, expected)
        check_histogram(snapshot, spec, expected)
    except Exception as error:
        error.add_note(context)
        raise
    return expected


def check_cut_flow(snapshot, spec, expected):
    flow = dict(snapshot.cut_flow(**spec))
    steps = [step for step in expected.left if step in flow]
    assert {step: flow[step] for step in steps} == {step: expected.left[step] for step in steps}
    assert len(steps) >= len(spec.get("vetoes", []))
    assert list(flow.values())[-1] == len(expected)


def check_histogram(snapshot, spec, expected):
    axes = [{"of": "prompt.energy", "edges": [0.25, 0.7, 2, 2.5, 12]}]
    if "window" in spec:
        end = max(4, constant(spec["window"][1]))
        axes.append({"of": "dt", "edges": [duration(edge) for edge in [0, 1, end // 2, end]]})
    counts = np.zeros([len(axis["edges"]) + 1 for axis in axes])
    bins = [
        np.searchsorted(
            [*map(constant, axis["edges"])], real(evaluate(axis["of"], expected.scope())), "right"
        )
        for axis in axes
    ]
    np.add.at(counts, tuple(bins), 1)
    assert snapshot.histogram(axes, **spec).values(flow=True).tolist() == counts.tolist()
