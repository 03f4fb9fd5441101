"""A search's cost follows the number of its friends' columns, and not their square."""

from itertools import product
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from bench.harness.processes import cpu_seconds

from .events import events, scores


@pytest.mark.timed
def test_six_times_the_columns_cost_at_most_twelve_times(make_cluster):
    cluster = make_cluster()
    snapshot = cluster.connect().load(events(1, 300_000))
    names = [f"f{number}" for number in range(12)]
    for name in names:
        own = {f"{name}_{column}": np.ones(100) for column in range(498)}
        cluster.connect(name).add_columns(scores(1, range(0, 300_000, 3000), **own), of=snapshot)

    def cost(count):
        before = cpu_seconds(cluster)
        assert len(snapshot.search(prompt="f0_0 > 0", friends=names[:count])) == 100
        return cpu_seconds(cluster) - before

    few = cost(2)
    assert cost(12) < 12 * few


def test_each_column_gets_its_own_values(db, mine):
    """They are read together, from parts that have them in other orders, beside runs with other columns."""
    snapshot = db.load([events(1).drop_columns("x"), events(2).append_column("more", [np.arange(100)])])
    rng, model = Random(0), {}
    for kind in ["int8", "float32", "bool", "uint32"] * 3:
        run, numbers = rng.choice([1, 2]), rng.sample(range(100), 60)
        table = scores(run, numbers)
        for name in rng.sample([f"c{column}" for column in range(40)], 25):
            cells = pa.array(rng.choices([None, *range(5)], k=60)).cast(kind)
            table = table.append_column(name, cells)
            model |= {
                (run, event, f"prompt_{name}"): cell
                for event, cell in zip(numbers, cells.to_pylist(), strict=True)
            }
        friend = mine.add_columns(table, of=snapshot, replace=True)
    rows = snapshot.search(friends=[friend]).table.to_pylist()
    assert len(rows) == 200
    for row, name in product(rows, {name for _, _, name in model}):
        assert row[name] == model.get((row["prompt_run"], row["prompt_event"], name))
