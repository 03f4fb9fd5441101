"""Ordinary requests for rates get the true answer, given a scanned quality and what a refusal asks for."""

import json
import math
from contextlib import ExitStack
from functools import cache

import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.declarations import Declared, scanned, settled

from .known_detectors import DETECTORS, EPOCH, nanoseconds
from .ordinary_rates import IN_WINDOW, LAST_MUON, PAIRS, REQUESTS, SAME

STEPS = 360_000
TAIL = 0.158655  # What a 68% interval leaves on each side.


def poisson_up_to(count, mean):
    return sum(math.exp(k * math.log(mean) - mean - math.lgamma(k + 1)) for k in range(count + 1))


def check(request, rows):
    detector, search = DETECTORS[request.detector], request.search
    step = detector.end / STEPS
    t = (np.arange(STEPS) + 0.5) * step
    run = detector.run_at(t)
    live = {
        part: (run > 0)
        & detector.is_on(t, part)
        & (request.gate(detector, t, part) if request.gate else True)
        for part in request.parts or detector.pairs
    }
    unreported = {part: times.copy() for part, times in live.items()}
    counted = expected = 0
    for row in rows:
        if "per" in search:
            here = ((row["start"] - EPOCH) / 1e9 <= t) & (t < (row["end"] - EPOCH) / 1e9)
        else:
            here = run == row["run"]
        parts = [part for part in live if row.get(detector.column, part) == part]
        seconds = {part: total for part in parts if (total := (live[part] & here).sum() * step)}
        for part in parts:
            unreported[part] &= ~here
        if not seconds:
            assert row["live"] == row["count"] == 0 and math.isnan(row["rate"]), row
            continue

        # The edge of an undeclared run or an outage is known only to within a few gaps between events.
        edges = (
            0
            if len(detector.declared) == len(detector.runs)
            else 1 / min(detector.pairs[part] or detector.pool for part in seconds)
        )
        least, most = 0.997 * min(seconds.values()) - edges, 1.003 * max(seconds.values()) + edges
        assert least <= row["live"] / 1e9 <= most, (row, seconds)

        share = request.share(row) if callable(request.share) else request.share
        rate = sum(share * detector.pairs[part] for part in seconds)
        variance = sum(share * detector.pairs[part] / seconds[part] for part in seconds)
        exposure = rate / variance if rate else most
        assert abs(row["rate"] - rate) * exposure < 4 * math.sqrt(rate * exposure) + 2, (row, rate)
        counted, expected = counted + row["rate"] * exposure, expected + rate * exposure

        if len(parts) == 1:
            count, low, high = (row[name] * row["live"] / 1e9 for name in ("rate", "low", "high"))
            assert count == pytest.approx(row["count"]), row
            assert (low > 0) == (count > 0), row
            # A few pairs are accidental, and share their events with true ones.
            per_count = (row["error"] * row["live"] / 1e9) ** 2 / max(count, 1)
            if per_count > 1.001:
                assert per_count < 1.1 + 8 / count, row
                assert high - low == pytest.approx(2 * math.sqrt(per_count * count) + per_count, rel=0.02), (
                    row
                )
                continue
            assert poisson_up_to(row["count"], high) == pytest.approx(TAIL, abs=0.002), row
            assert not low or 1 - poisson_up_to(row["count"] - 1, low) == pytest.approx(TAIL, abs=0.002), row
        else:
            assert row["low"] < row["rate"] < row["high"], row
            assert row["high"] - row["low"] == pytest.approx(2 * math.sqrt(variance), rel=0.05), row
    assert abs(counted - expected) < 3.5 * math.sqrt(expected) + 0.005 * expected, (counted, expected)
    assert not any(times.any() for times in unreported.values())


def declared(detector, db):
    """With the quality that a scan gives."""
    slowest = min(rate or detector.pool / 6 for rate in detector.pairs.values())
    quality = {"longest_gap": int(5e9 / slowest)}
    quality |= {"parts": {detector.column: list(detector.pairs)}} if detector.column else {}
    snapshot = detector.load(db)
    return Declared(snapshot, **scanned(snapshot, quality))


@pytest.fixture(scope="module")
def snapshots(cluster):
    """Gives a detector's snapshot, from the dataset of its name."""
    with ExitStack() as connections:
        yield cache(lambda name: declared(DETECTORS[name], connections.enter_context(cluster.connect(name))))


@pytest.mark.filterwarnings("ignore:In some rows")
@pytest.mark.parametrize("name", REQUESTS)
def test_an_ordinary_request_gets_the_true_rate(name, snapshots, cli, tmp_path):
    request = REQUESTS[name]
    snapshot, search = snapshots(request.detector), request.search
    search = search | {"quality": snapshot.quality} | ({"dt": "200 us"} if "isolation" in name else {})
    if "vertex scale and a veto" in name:
        search["volume"] = "r < 8 m"
    rates, search = settled(snapshot.rates, search)
    if request.command:
        options = {key: search[key] for key in ("by", "per") if key in search}
        (tmp_path / "search.json").write_text(
            json.dumps({key: search[key] for key in search.keys() - options})
        )
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in options.items()]
        cli("search", "search.json", "--dataset", request.detector, "--rates", *flags, "-o", "rates.parquet")
        rates = pq.read_table(tmp_path / "rates.parquet")
    check(request, rates.to_pylist())


def test_a_sum_allows_for_a_part_that_was_live_too_briefly_for_a_pair(snapshots):
    until_just_after_the_trip = nanoseconds([[1600, 2000.1]]).tolist()
    rates = snapshots("tripped").rates(**SAME, per=until_just_after_the_trip)
    (row,) = rates.to_pylist()
    assert row["rate"] < 6 < 8 * IN_WINDOW < row["high"]


def test_the_error_under_many_shifts_is_the_spread_of_the_rate(snapshots):
    shifts = {"from": "2 s", "step": "2 ms", "count": 1000}
    rates = snapshots("calibrated").rates(**PAIRS, shifts=shifts, runs=[1], scope_of="both", per="30 s")
    assert np.std(rates["rate"]) == pytest.approx(np.mean(rates["error"]), rel=0.4)


def test_a_clause_that_costs_no_time_is_not_reported_as_a_gate(snapshots):
    rates = snapshots("sphere").rates(**PAIRS, near=LAST_MUON, where="0.3 s < mu_gap < 0.8 s")
    taken_as = {each["clause"]: each["taken_as"] for each in json.loads(rates.schema.metadata[b"clauses"])}
    assert taken_as["mu_gap < 0.8 s"] == "efficiency"
