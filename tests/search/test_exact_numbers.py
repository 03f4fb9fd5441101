"""Tables, units and bin edges keep every digit, or the search is refused."""

import math
from contextlib import suppress
from decimal import Decimal

import numpy as np
import pandas as pd
import pytest
from corrow import InputError

from tests.declarations import STEADY

from .random_events import EPOCH, MS

ROWS = np.arange(400)
GAPS = np.random.default_rng(1).integers(20, 400, 200)
TIMES = EPOCH + ROWS // 2 * MS + ROWS % 2 * np.repeat(GAPS, 2)
PAIRS = {"prompt": "module == 0", "delayed": "module == 1", "window": ["0 ns", "1 us"]}


@pytest.fixture(scope="module")
def snapshot(cluster):
    events = {"time": TIMES, "run": ROWS * 0 + 1, "event": 2**60 + ROWS, "module": ROWS % 2, "tof": ROWS / 7}
    events |= {"signed": 2**60 + ROWS, "high": ROWS.astype(np.uint64) + np.uint64(2**63)}
    events |= {"start": ROWS * 0 + EPOCH, "seconds": TIMES // 10**9}
    return cluster.connect("exact-numbers").load(events)


def values_of(snapshot, expression, **table):
    found = snapshot.search(define={"c": expression}, tables={"k": table} if table else None)
    return found.table["prompt_c"].to_pylist()


@pytest.mark.parametrize(("delay", "unit"), [(-15, "ns"), (-15.0, "ns"), (-0.015, "us"), (-1.5e-8, "s")])
def test_whole_nanoseconds_keep_a_time_exact(snapshot, delay, unit):
    table = {"by": "module", "values": {0: 0, 1: delay}, "unit": unit}
    assert values_of(snapshot, "time + k", **table) == (TIMES - 15 * (ROWS % 2)).tolist()
    search = PAIRS | {"define": {"t": "time + k"}, "tables": {"k": table}}
    for skims in [True, False]:
        count = snapshot.count(**search, where="delayed.t - prompt.t <= 50 ns", skims=skims)
        assert count == (GAPS - 15 <= 50).sum()


def test_large_integers_stay_exact(snapshot, tmp_path):
    start = EPOCH - 101
    (tmp_path / "k.csv").write_text(f"run,k\n1,{start}\n")
    for table in [
        {"by": "run", "values": {1: start}},
        {"by": "run", "runs": [1], "values": np.array([start])},
        {"by": "module", "edges": [0, 2], "values": [start]},
        {"by": "run", "values": pd.Series({1: start})},
        {"by": "run", "runs": [1], "values": pd.Series([start])},
        {"file": tmp_path / "k.csv"},
    ]:
        assert values_of(snapshot, "time - k", **table, unit="ns") == (TIMES - start).tolist()
    assert snapshot.count(prompt="time > k", tables={"k": table | {"unit": "ns"}}) == len(ROWS)
    assert values_of(snapshot, "event - k", by="run", values={1: 2**60 + 1}) == (ROWS - 1).tolist()
    with pytest.raises(InputError, match=f"would round {start}"):
        values_of(snapshot, "k", by="module", values={0: start, 1: 0.5})


def test_a_table_of_integers_has_null_for_nan(snapshot):
    table = {"by": "module", "values": {0: math.nan, 1: 5}, "unit": "ns"}
    assert values_of(snapshot, "k", **table)[:2] == [None, 5]
    for cut in ["isnan(k)", "k < 9 ns", "not k < 9 ns", "k != 5 ns"]:
        assert snapshot.count(prompt=cut, tables={"k": table}) == 200


def test_a_float_is_not_added_to_a_time_since_1970(snapshot):
    fractions = {"by": "module", "values": {0: 0, 1: -15.5}}
    for expression, table in [
        ("time + k", fractions | {"unit": "ns"}),
        ("time + k * 1 ns", fractions),
        ("time + 1 s - tof", {}),
        ("0.5 ns + time", {}),
    ]:
        with pytest.raises(InputError, match=r"is a float, so this would round .* `time \* 1.0`"):
            values_of(snapshot, expression, **table)
    assert values_of(snapshot, f"time - {EPOCH} ns - tof") == (TIMES - EPOCH - ROWS / 7).tolist()
    assert values_of(snapshot, "time * 1.0 - tof") == (TIMES - ROWS / 7).tolist()
    search = PAIRS | {"tables": {"k": fractions | {"unit": "ns"}}}
    assert snapshot.count(**search, where="dt + delayed.k - prompt.k <= 50 ns") == (GAPS <= 65).sum()


@pytest.mark.parametrize(("unit", "factor"), [("keV", "1e-3"), ("cm", "10"), ("ps", "1e-3"), ("h", "36e11")])
def test_units_convert_as_they_do_in_a_cut(snapshot, unit, factor):
    values = [700, 1.1, -0.07, 1e-30, *np.random.default_rng(1).uniform(0, 9, 396).round(3).tolist()]
    table = {"by": "signed", "edges": [*range(2**60, 2**60 + 401)], "values": values, "unit": unit}
    assert values_of(snapshot, "k", **table) == [float(Decimal(str(v)) * Decimal(factor)) for v in values]


@pytest.mark.parametrize(
    ("column", "first"), [("event", 2**60), ("signed", 2**60), ("high", 2**63), ("event - 1", 2**60 - 1)]
)
def test_integers_are_binned_exactly_beside_any_edge(snapshot, column, first):
    for far in [first + 2**20, 1e30, 1e300]:
        edges = [-1e30, 0.2, 0.7, first + 101, far]
        axis = {"of": f"prompt.{column}", "edges": edges}
        assert snapshot.histogram(axis).values().tolist() == [0, 0, 101, 299]
        assert values_of(snapshot, "k", by=column, edges=edges, values=[0, 0, 1, 2]) == [1] * 101 + [2] * 299


def test_an_infinite_edge_is_named(snapshot):
    with pytest.raises(InputError, match=r"tables.k: an edge is infinite.*1e30"):
        values_of(snapshot, "k", by="tof", edges=[0, math.inf], values=[1])


def test_bare_edges_that_suit_centimetres_are_refused(db):
    x, y, z = np.random.default_rng(0).uniform(-10_000, 10_000, (3, 2000))
    event = np.arange(2000)
    snapshot = db.load({"time": EPOCH + event, "run": event * 0 + 1, "event": event, "x": x, "y": y, "z": z})
    for by, edges in [("r", [0, 1000, 1770]), ("z", [-1000, 0, 1000])]:
        search = {"prompt": "k > 0", "tables": {"k": {"by": by, "edges": edges, "values": [1, 2]}}}
        with pytest.raises(InputError, match=r"tables.k.edges: these edges have no unit. In mm they hold"):
            snapshot.count(**search)
        with pytest.raises(InputError, match="no unit"):
            snapshot.sweep([{}, {"prompt": "k > 1"}], **search)
        for meant in [[f"{edge} cm" for edge in edges], [10 * edge for edge in edges]]:
            search["tables"]["k"]["edges"] = meant
            assert snapshot.count(**search) == 2000


ROUNDED = [
    "time - module + tof",
    "tof + (module - time)",
    "time - (signed - event) - tof",
    "-time + tof",
    "abs(time) + tof",
    "2 * time + tof",
    "(time - module) * (1 - module) - start",
    "time // 16 * 16 + tof",
    "max(time, start) + tof",
    "max(time - module, tof)",
    "time % 12.5 ns",
    "where(module == 0, time, 0.0)",
    "floor(time / 25 ns) % 3564",
    "int(time / 1 us)",
    "(time / 1 ns + 3) % 25",
    "time / 1 us - tof - start / 1 us",
    "(time / 1 s > start / 1 s + 1e-7)",
    "time // 12.5 ns",
    "floor(where(module == 0, time / 25 ns, 0))",
    "floor(abs(time / 25 ns))",
    "max(time / 25 ns, 0) % 2",
    "floor((module == 0) * (time / 25 ns))",
    "floor(time * 40 MHz)",
    "time * 1e-3 - start * 1e-3",
    "(time / 25 ns >= time // 25 ns + 1)",
    "(time // 1 us / 1 MHz <= time)",
    f"(time / 1 ns > {EPOCH + 1})",
    "time / 1 s - seconds",
    "(time / 1 us > time // 1 us + 0.1)",
    "time * 1e-9 - (seconds + tof / 1 s)",
    "floor(time / 25 ns * (1 + module))",
    "(time / 1 s * tof) % 1",
    "start + tof",
    "seconds * 1 s + tof",
    f"{EPOCH + 1} ns + tof",
    f"{EPOCH + 1} ns + 0.5 ns + module",
]


@pytest.mark.parametrize("expression", ROUNDED)
def test_no_form_of_a_time_is_rounded_beside_a_float(snapshot, expression):
    for skims in [True, False]:
        with pytest.raises(InputError, match=r"would round it.* \* 1.0`"):
            snapshot.count(prompt=f"{expression} > 0", skims=skims)


def test_no_part_of_a_search_rounds_a_time_beside_a_float(snapshot):
    late = "delayed.time - prompt.module + prompt.tof"
    look = {"window": ["prompt - 2 ms", "prompt"]}
    own = "time - module + tof"
    for search in [
        {"where": f"{late} > prompt.time"},
        {"define": {"t": own}},
        {"vetoes": [look | {"where": f"{own} > prompt.time"}]},
        {"classes": {"c": {"with": f"{own} > 0", "window": [0, 9]}}, "delayed": "c"},
        {"near": {"mu": look | {"sums": {"t": own}}}},
        {"near": {"mu": look | {"sums": {"t": "time"}}}},
        {"define": {"t": "time / 1 us"}, "where": "delayed.t - prompt.t < 0.1"},
        {"near": {"mu": look | {"columns": {"t": "time"}}}, "where": "mu_t + prompt.tof > 0"},
        {"near": {"mu": look | {"columns": {"t": "time / 1 us"}}}, "where": "prompt.time / 1 us - mu_t < 1"},
        {"near": {"mu": look | {"columns": {"t": "time / 25 ns"}}}, "where": "floor(mu_t) % 2 == 1"},
        {"near": {"mu": look | {"sums": {"t": "time / 25 ns"}}}, "where": "mu_t % 2 < 1"},
        {"where": "delayed.start * delayed.module / 1 us - prompt.start * (1 - prompt.module) / 1 us < 1"},
        {"where": "delayed.time / 1 s - prompt.seconds < 1e-7"},
        {"tables": {"k": {"by": own, "edges": [0, 1e30], "values": [1]}}, "prompt": "k > 0"},
    ]:
        with pytest.raises(InputError, match="would round it"):
            snapshot.search(**PAIRS | search)
    for call in [
        lambda: snapshot.histogram({"of": late, "edges": [0, 1e30]}, **PAIRS),
        lambda: snapshot.live_time(prompt=f"{own} > 0", quality=STEADY, efficiency="time"),
        lambda: snapshot.sweep([{"prompt": f"time - {ns} ns - module + tof > 0"} for ns in (EPOCH, 2**54)]),
    ]:
        with pytest.raises(InputError, match="would round it"):
            call()


NEXT = {"next": {"window": ["prompt", "prompt + 2 ms"]}}


@pytest.mark.parametrize(
    "factor",
    [
        "(dt > 0)",
        "(dt > 0) * (prompt.module != delayed.module)",
        "(prompt.module == 0) * (delayed.module == 1)",
        "(delayed.module - prompt.module)",
        "min(dt // 1 ns, 1)",
        "min(next_count, 1)",
        "dt // dt",
        "1 - prompt.time * (dt == 0)",
        "(dt > 0) - prompt.time * (dt > 1 ms)",
    ],
)
def test_a_time_that_is_multiplied_by_a_condition_on_the_pair_is_not_rounded(snapshot, factor):
    late = f"(delayed.time - delayed.module) * {factor} + delayed.tof"
    with pytest.raises(InputError, match="would round it"):
        snapshot.count(**PAIRS, near=NEXT, where=f"{late} > prompt.time")


@pytest.mark.parametrize(
    "gap",
    [
        "dt * (dt > 99 ns)",
        "(delayed.time - prompt.time) * (delayed.module - prompt.module) * (dt > 99 ns)",
        "delayed.time * (dt > 99 ns) + prompt.time * (dt <= 99 ns) - prompt.time",
        "delayed.time * (dt > 99 ns) + prompt.time * (1 - (dt > 99 ns)) - prompt.time",
    ],
)
def test_a_float_is_added_to_a_choice_between_differences_of_times(snapshot, gap):
    count = snapshot.count(**PAIRS, where=f"{gap} + prompt.tof > 150 ns")
    assert count == (GAPS * (GAPS > 99) + ROWS[::2] / 7 > 150).sum()


def test_a_float_is_added_to_any_difference_of_times(snapshot):
    assert values_of(snapshot, "time - start + tof") == (TIMES - EPOCH + ROWS / 7).tolist()
    assert values_of(snapshot, "(time - module) * 1.0 + tof") == (TIMES - ROWS % 2 + ROWS / 7).tolist()
    assert values_of(snapshot, f"min(module + tof, {2**63 - 1})") == (ROWS % 2 + ROWS / 7).tolist()
    near = {"next": {"window": ["prompt", "delayed"], "columns": {"t": "time"}}}
    for gap in ["(delayed.time - delayed.module) - prompt.time", "dt - delayed.module"]:
        where = f"{gap} + prompt.tof < 99 ns and not next_t - prompt.start + prompt.tof < 0"
        assert snapshot.count(**PAIRS, near=near, where=where) == (GAPS - 1 + ROWS[::2] / 7 < 99).sum()


def test_quotients_that_keep_their_digits_are_taken(snapshot):
    assert values_of(snapshot, "time // 25 ns % 3564") == (TIMES // 25 % 3564).tolist()
    assert values_of(snapshot, "floor((time - start) / 25 ns)") == ((TIMES - EPOCH) // 25).tolist()
    assert values_of(snapshot, "floor((time) * 1.0 / 1 us)") == np.floor(TIMES / 1000).tolist()
    assert values_of(snapshot, "time / 1 s - 1e9") == (TIMES / 1e9 - 1e9).tolist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the quotient is a float")
def test_a_quotient_of_a_time_is_exact_against_a_constant(snapshot):
    with suppress(InputError):
        assert values_of(snapshot, f"time / 1 us - {EPOCH // 1000}") == pytest.approx((TIMES - EPOCH) / 1000)


def test_a_quotient_of_a_time_is_held_against_small_values(snapshot):
    drift, days = "(time / 1 d - 19000) / 1000", (EPOCH / 86_400e9 - 19_000) / 1000
    for cut, passes in [
        (f"tof / 2 > 5 - {drift}", 5 - days < ROWS / 14),
        (f"(event - {2**60}) / 2 > 5 - {drift}", 5 - days < ROWS / 2),
        (f"floor(tof * (1 + {drift})) == 20", np.floor(ROWS / 7 * (1 + days)) == 20),
        ("time / 1 s < event and seconds / 2 < time and time * 1.0 / 2 < time", ROWS >= 0),
        ("floor(seconds / module) > 0", ROWS >= 0),
    ]:
        assert snapshot.count(prompt=cut) == passes.sum()
    assert snapshot.count(prompt="time * 1.0 / 1 s - seconds < 1") == len(ROWS)
    assert snapshot.count(**PAIRS, where="prompt.time / 1 d - 19000 > prompt.module * delayed.tof") == 200
    near = {"mu": {"window": ["prompt - 2 ms", "prompt"], "columns": {"ago": "(prompt.time - time) / 1 us"}}}
    search = PAIRS | {"near": near, "where": "floor(mu_ago) == 999 and mu_ago > dt / 1 us"}
    assert snapshot.count(**search) == 199
    assert snapshot.why([[1, 2**60], [1, 2**60 + 2]], **search)["selected"].to_pylist() == [False, True]


@pytest.mark.parametrize(
    ("by", "later"),
    [
        ("time - module", 1),
        ("signed", 1),
        ("high", 1),
        ("high * 4", 1),
        ("-event", 4),
        ("event // (1 - module)", 2),
    ],
)
def test_the_closest_is_picked_by_every_digit(snapshot, by, later):
    near = {"window": ["prompt", "prompt + 2 ms"], "pick": "closest", "by": by, "columns": {"n": "event"}}
    found = snapshot.search(prompt=f"module == 0 and event < {2**60 + 390}", near={"hit": near}).table
    assert found["hit_n"].to_pylist() == (2**60 + ROWS[:390:2] + later).tolist()


def test_a_table_of_bins_keeps_every_digit_of_its_edges(snapshot):
    for column, first, most in ("time", EPOCH + 1, 2**63 - 1), ("high", 2**63 + 1, 2**64 - 1):
        edges = [first, first + 10_001, first + 20_003]
        bins = snapshot.histogram_table({"of": f"prompt.{column}", "edges": edges}).to_pydict()
        assert (bins["x_low"][1:], bins["x_high"]) == (edges, [*edges, most])
    with pytest.raises(InputError, match="would round the edges"):
        snapshot.histogram_table({"of": "prompt.event", "edges": [0.5, 2**60 + 1]})


def test_a_sweep_keeps_every_digit_of_its_edges(snapshot):
    edges = [[EPOCH + 1, EPOCH + 10_001], [2**60, 2**61]]
    searches = [{"axes": [{"of": "prompt.time", "edges": own}]} for own in edges]
    lows = snapshot.sweep_table(searches, "histogram")["x_low"].to_pylist()
    assert lows == [-(2**63), *edges[0], -(2**63), *edges[1]]


def test_a_step_compares_fractions_exactly(db):
    steps = ["run = 1", "event = row", f"time = {EPOCH} ns + row * 1 ns"]
    steps += [f"late = ticks * 2.5 > {5 * 2**59 + 5}", "level = where(ticks / 3 == (first + 2) / 3, 7, 0)"]
    table = db.load({"ticks": 2**60 + np.arange(5), "first": [2**60] * 5}, set=steps).search().table
    assert table["prompt_late"].to_pylist() == [False, False, False, True, True]
    assert table["prompt_level"].to_pylist() == [0, 0, 7, 0, 0]
