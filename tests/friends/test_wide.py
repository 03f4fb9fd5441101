"""A search's cost follows the number of its friends' columns, and not their square."""

import numpy as np
import pytest

from bench.harness.processes import cpu_seconds

from .events import events, scores


@pytest.mark.xfail(reason="columns are looked up by name in lists", strict=False, raises=AssertionError)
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
