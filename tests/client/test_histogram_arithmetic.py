"""Sums, differences, products and ratios of the histograms that a search gives."""

import operator
import pickle

import hist
import numpy as np
import pytest

from tests.client.samples import T0

AXIS = {"of": "prompt.energy", "bins": 3, "range": [1, 4]}
COUNTS = np.array([4.0, 2, 0])


@pytest.fixture
def snapshot(db):
    return db.load(
        {"time": T0 + np.arange(6), "energy": [1.5] * 4 + [2.5] * 2}, set=["run = 1", "event = row"]
    )


@pytest.mark.parametrize("name", ["add", "sub", "mul", "truediv", "iadd", "isub", "imul", "itruediv"])
def test_every_operation_on_every_two_kinds_is_that_on_their_values(snapshot, name):
    def counted_here():
        return hist.Hist(hist.axis.Variable([1, 2, 3, 4]), storage=hist.storage.Int64()).fill([1.5, 2.5, 2.5])

    apply = getattr(operator, name)
    kinds = [lambda: snapshot.histogram(AXIS), lambda: snapshot.histogram(AXIS, weight="0.25")]
    cases = [(left, right) for left in kinds for right in [*kinds, counted_here]]
    cases += [] if name.startswith("i") else [(counted_here, right) for right in kinds]
    for left, right in cases:
        with np.errstate(invalid="ignore"):
            expected = apply(left().values().astype(float), right().values())
        np.testing.assert_array_equal(apply(left(), right()).values(), expected)


def test_variances_are_carried_along(snapshot):
    on, off = snapshot.histogram(AXIS), snapshot.histogram(AXIS, weight="0.25")
    assert (on.sum(), on.variances().tolist()) == (6, COUNTS.tolist())
    assert (on * 0.25).values().tolist() == (0.25 * on).values().tolist() == (COUNTS / 4).tolist()
    assert (on / 8).values().tolist() == (off / 2).values().tolist() == (COUNTS / 8).tolist()
    assert pickle.loads(pickle.dumps(on - off)).variances().tolist() == (COUNTS * 17 / 16).tolist()
    assert (on[::2j] - off[::2j]).values().tolist() == [4.5]
    assert sum([on, off, on]).values().tolist() == (COUNTS * 2.25).tolist()
    assert (off / on).variances()[:2].tolist() == (2 / 16 / COUNTS[:2]).tolist()
    with pytest.raises(ValueError, match="different bins"):
        on - snapshot.histogram(AXIS | {"range": [0, 3]}, weight="1")


def test_plain_counts_keep_their_variances(snapshot):
    one, other = snapshot.histogram(AXIS), snapshot.histogram(AXIS)
    assert (one + other).sum() == 12
    assert (one + other).variances().tolist() == (one - other).variances().tolist() == (2 * COUNTS).tolist()
    assert (one * other).variances().tolist() == (2 * COUNTS**3).tolist()
    assert (one / other).variances()[:2].tolist() == (2 / COUNTS[:2]).tolist()
    for each in [one]:
        each -= other
    assert (one.values().tolist(), one.variances().tolist()) == ([0] * 3, (2 * COUNTS).tolist())


@pytest.mark.parametrize("scale", [0.5, np.float64(0.5), np.float32(0.5), np.full(3, 0.5)])
@pytest.mark.parametrize("weight", [None, "1"])
def test_scaling_keeps_variances_and_flow_bins(snapshot, scale, weight):
    on = snapshot.histogram({"of": "prompt.energy", "edges": [1, 2]}, weight=weight)
    for rest in on - scale * on, on - on * scale, on - on / (1 / scale):
        assert rest.values(flow=True).tolist() == [0, 2, 1]
        assert rest.variances(flow=True).tolist() == [0, 5, 2.5]


def test_a_value_without_pairs_counts_as_empty(db):
    columns = {"time": T0 + np.arange(6), "energy": [1.5] * 6, "module": [0, 1, 2, 3, 4, 2**40]}
    snapshot = db.load(columns, set=["run = 1", "event = row"])
    every, some, none = (snapshot.histogram(AXIS, by="module", prompt=f"event < {end}") for end in (6, 2, 0))
    assert (some - every).values().sum(axis=1).tolist() == [0] * 2 + [-1] * 4
    assert sum([none, every]) == every


def test_a_sum_in_place_gets_the_categories_of_both(db):
    runs, modules = np.repeat([1, 2, 2, 3], [2, 7, 1, 4]), np.repeat([3, 1, 3, 2], [2, 7, 1, 4])
    events = {"run": runs, "module": modules, "time": T0 + np.arange(14), "energy": [2.2] * 14}
    snapshot = db.load(events, set="event = row")
    total = snapshot.histogram(AXIS, by="module", runs=[1])
    for run, expected in (2, {1: 7, 3: 3}), (3, {1: 7, 2: 4, 3: 3}):
        total += snapshot.histogram(AXIS, by="module", runs=[run])
        assert {module: total[hist.loc(module), :].sum() for module in total.axes[0]} == expected
