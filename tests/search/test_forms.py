"""A cut gives the reference's answer, and tight bounds, however it is worded."""

import corrow
import numpy as np
import pyarrow as pa
import pytest

from tests.counters import total

from . import random_events
from .harness import check_search, seeds
from .random_events import EPOCH, MS
from .random_searches import COMPARISONS, Searches

NAMES = {
    "tables": {
        "scale": {"by": "run", "values": {100: 1, 101: 1.25, "102-110": 0.5}},
        "x0": {"by": "run", "values": {100: 0, 101: 100, "102-110": -1500}, "unit": "mm"},
        "shape": {"by": "r", "edges": ["0 m", "1.5 m", "10 m", "16 m"], "values": [1, 2, 0.875]},
    },
    "define": {"e": "energy * scale", "flat": "e * shape"},
}


def squares(one, other, axes="xyz"):
    return " + ".join(f"({one}{axis} - {other}{axis})**2" for axis in axes)


class Wordings(Searches):
    def draw(self):
        return super().draw() | NAMES

    def event_test(self, of=""):
        if self.chance(0.3):
            return super().event_test(of)
        op, length = self.pick(*COMPARISONS[:4]), self.length()
        x, y, z = (of + axis for axis in "xyz")
        events = ", ".join(str(self.stored("event")) for _ in range(5))
        return self.pick(
            f"{of}{self.pick('e', 'flat')} {op} {self.energy()}",
            f"{of}energy**1.02 * {of}scale / (1 + ({of}r / 30 m)**2) {op} 0.77",
            f"{x}*{x} + {y}*{y} + {z}*{z} {op} ({length})**2",
            f"sqrt(({x} - {of}x0)**2 + {y}**2 + ({z} + 0.1 m)**2) {op} {self.pick(length, '12 m')}",
            f"({of}rho / 2)**2 + {z}**2 {op} ({length})**2",
            f"({of}mask & ~{of}flags & 3) {self.pick('==', '!=')} 0",
            f"({of}flags & {of}module & 3) == ({of}flags & 3)",
            f"{self.pick('exp', 'log', 'sin', 'cos', 'tanh', 'atan', 'asin', 'acos')}({of}energy) {op} 0.61",
            f"atan2({y}, {x}) {op} 0.4",
            f"{self.pick('floor', 'int')}({z} / 1 m) {op} -1",
            f"where({of}good, {of}energy, {of}module) {op} 1",
            f"where({of}flags & 1, {of}energy > 1, {of}module == 0)",
            f"{of}module {self.pick('in', 'not in')} {self.pick('(1, -2)', '[0]', '()', '(2,)')}",
            f"{of}event {self.pick('in', 'not in')} ({events})",
            f"{of}mask in {[*range(-70, 0), *self.random.sample(random_events.MASKS, 3)]}",
            f"abs({of}event - {self.stored('event')}) < 30 and {of}run != {self.stored('run')}",
        )

    def closeness(self, distance):
        if distance == "distance" or self.chance(0.2):
            return super().closeness(distance)
        return self.near_by_hand("", f"{distance[9:-1]}.")

    def pair_test(self, near):
        middle = " + ".join(f"((prompt.{axis} + delayed.{axis}) / 2)**2" for axis in "xyz")
        return self.pick(
            super().pair_test(near),
            self.near_by_hand("prompt.", "delayed."),
            f"distance < {self.length()} and sqrt({middle}) < {self.pick('2 m', '12 m')}",
            f"prompt.energy + delayed.energy {self.pick(*COMPARISONS)} {self.energy()}",
        )

    def near_by_hand(self, one, other):
        less, length = self.pick("<", "<=", "<=", ">"), self.length()
        return self.pick(
            f"sqrt({squares(one, other)}) {less} {length}",
            f"{squares(other, one, 'zxy')} {less} ({length})**2",
            f"{squares(one, other, 'xy')} {less} ({length})**2 and abs({one}z - {other}z) <= {self.length()}",
            f"abs({one}module - {other}module) {less} {self.pick(0, 1, 2)}",
            f"not {one}quality != {other}quality",
        )


@pytest.mark.parametrize("seed", seeds(4))
def test_drawn_wordings(cluster, seed):
    rng = np.random.default_rng(seed)
    sample = random_events.sparse(rng, 30_000) if seed % 2 else random_events.dense(rng, 1500)
    snapshot = cluster.connect(f"wordings{seed}").load(sample.table)
    found = [
        len(check_search(snapshot, sample.table, Wordings(100 * seed + k, sample).draw(), f"search {k}"))
        for k in range(20)
    ]
    assert np.count_nonzero(found) >= 5


@pytest.fixture(scope="module")
def ball(cluster):
    """Three runs of events that fill a cube. The last run's numbers have gaps, and come out of order."""
    rng, size = np.random.default_rng(0), 100_000
    rows = np.arange(3 * size)
    uneven = np.cumsum(rng.integers(1, 4, size)).reshape(-1, 4)[:, ::-1].ravel()
    columns = {"time": EPOCH + rows * MS, "run": 100 + rows // size}
    columns["event"] = np.r_[rows[:size], rows[:size], uneven]
    columns |= {axis: rng.uniform(-9000, 9000, len(rows)).astype(np.float32) for axis in "xyz"}
    columns["energy"] = rng.exponential(1, len(rows)).astype(np.float32)
    columns["passed"] = np.where(rng.random(len(rows)) < 0.02, 0xFD, 0xFF).astype(np.uint8)
    columns["applied"] = np.where(rng.random(len(rows)) < 0.02, 0xF0, 0xFF).astype(np.uint8)
    table = pa.table(columns)
    return cluster.connect("ball").load(table), table


@pytest.mark.parametrize(
    "cut",
    [
        "e > 4",
        "(energy / 1 MeV)**1.02 * scale / (1 + 0.03 * (r / 9 m)**2) > 4",
        "energy / (1 - 0.1 * (r / 9 m)**3) > 4 and r < 9 m",
        "exp(-energy) < 0.02",
        "(applied & ~passed & 2) != 0",
    ],
)
def test_a_rare_cut_finds_a_skim_in_any_wording(ball, cut):
    snapshot, table = ball
    leaves = snapshot.explain(prompt=cut, **NAMES)["roles"][0]["leaves"]
    assert 0 < snapshot.count(prompt=cut, **NAMES) <= leaves < len(table) / 4


def test_where_limits_the_members(ball):
    snapshot, table = ball
    spec = {"window": [0, "50 ms"], "where": "delayed.energy > 4 and distance < 2 m"}
    assert snapshot.explain(**spec)["roles"][1]["leaves"] < len(table) / 10


def test_picks_read_few_rows_in_any_wording(ball):
    snapshot, table = ball
    for run, first in (101, 100_000), (102, 200_000):
        events = sorted(table["event"].take([first + row for row in (7, 8200, 50_001, 99_999)]).to_pylist())
        listed = ", ".join(map(str, events))
        searches = [
            {"events": {run: events}},
            {"prompt": f"run == {run} and event in ({listed})"},
            {"prompt": " or ".join(f"{event} <= event < {event + 1}" for event in events), "runs": [run]},
            {"prompt": " or ".join(f"not (run != {run} or event - {event} != 0)" for event in events)},
        ]
        for search in searches:
            before = total(snapshot.db, "exact_rows_searched")
            result = snapshot.search(**search)
            assert sorted(result.table["prompt_event"].to_pylist()) == events
            assert total(snapshot.db, "exact_rows_searched") - before < 4000, search
        assert result.report["entries"] == len(table)


def test_slips_with_in_are_refused(ball):
    snapshot, _ = ball
    for cut, message in ("energy in [1, 2]", "like a range.*LOW"), ("passed & 3 in (1, 2)", "parentheses"):
        with pytest.raises(corrow.InputError, match=message):
            snapshot.count(prompt=cut)
