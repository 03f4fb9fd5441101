"""A reprocessing without `raw` gives each event its own record, or is refused."""

from collections import Counter

import corrow
import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv

from tests.counters import total
from tests.ingest.events import EPOCH, SECOND, make_run, shuffled

ROWS = 120
BY_ROW = ["run = 1", "event = row"]
CLOCKS = {
    "random": lambda rng: np.cumsum(rng.integers(1, 10**6, ROWS)),
    "pulsed": lambda rng: np.arange(ROWS) * 1000,
    "a few ties": lambda rng: np.cumsum(rng.integers(1, 10**6, ROWS) * (rng.random(ROWS) > 0.05)),
    "in threes": lambda rng: np.arange(ROWS) // 3 * 1000,
    "crowds": lambda rng: np.arange(ROWS) // 50 * SECOND,
}


def records(snapshot, run=1):
    """By event number."""
    batches = snapshot.search(runs=[run]).fetch()
    return {row["event"]: row["raw"] for batch in batches for row in batch.to_pylist()}


class Draw:
    """A detector's events, known by their places in `times`. The saved and the new version each have some."""

    def __init__(self, run):
        self.run = run
        self.rng = rng = np.random.default_rng(run)
        self.times = EPOCH + run * 10 * SECOND + CLOCKS[rng.choice(list(CLOCKS))](rng)
        self.saved = np.delete(np.arange(ROWS), self.some())
        self.new = np.delete(np.arange(ROWS), self.some()) if rng.random() < 0.5 else self.saved.copy()
        for place in np.argsort(np.diff(self.times[self.new]) + rng.random(len(self.new) - 1))[
            : rng.choice([0, 0, 1, 5])
        ]:
            self.new[[place, place + 1]] = self.new[[place + 1, place]]
        self.by_row, self.keeps_charge = rng.random(2) < 0.6
        self.charge = rng.random(ROWS)
        self.correction = rng.choice(["none", "set", "saved_time", "unstated"])

    def some(self):
        return self.rng.choice(np.r_[[0, ROWS - 1] * 20, :ROWS], self.rng.choice([0, 1, 1, 10]))

    def numbers(self, who):
        return np.arange(len(who)) if self.by_row else who

    def table(self, who, **more):
        """`entry` is the same in both versions, whichever events they have. Each fit gives other values."""
        fit = self.rng.random((2, len(who)))
        columns = {"run": np.full(len(who), self.run), "event": self.numbers(who), "time": self.times[who]}
        columns |= {"entry": np.arange(len(who)) + 7, "energy": fit[0]}
        return pa.table(columns | {"charge": self.charge[who] if self.keeps_charge else fit[1]} | more)

    def reprocess(self, db, **options):
        times, more = self.times[self.new], {}
        if self.correction == "set":
            options["set"] = f"time = time + {self.rng.choice([-1000, 1000, 77])} ns"
        if self.correction in ("saved_time", "unstated"):
            more["time"] = times + self.rng.integers(-2000, 2000, len(times))
        if self.correction == "saved_time":
            more["saved_time"] = times
        table = self.table(self.new, **more)
        return db.reprocess((shuffled(table) if self.run % 2 else table).to_batches(10), **options)

    def by_number(self):
        """Whether the numbers alone give each event its own record."""
        saved = dict(zip(self.numbers(self.saved), self.saved, strict=True))
        return all(
            saved.get(number) == (who if who in self.saved else None)
            for number, who in zip(self.numbers(self.new), self.new, strict=True)
        )

    def shows_it(self):
        """If the events keep their own numbers, `entry` may move between them and so contradict `charge`."""
        tells = self.keeps_charge and (self.by_row or np.array_equal(self.saved, self.new))
        return self.correction != "unstated" and (tells or len(set(self.times)) == ROWS)


@pytest.mark.parametrize("sort_rows", [1000, 32], ids=["sorted at once", "merged"])
def test_drawn_slips_trades_ties_losses_and_gains(make_cluster, sort_rows):
    db = make_cluster(segment_rows=32, sort_rows=sort_rows).connect()
    outcomes = Counter()
    draws = {run: Draw(run) for run in range(1, 151)}
    db.load([draw.table(draw.saved, raw=[b"%d" % who for who in draw.saved]) for draw in draws.values()])
    for run, draw in draws.items():
        try:
            snapshot = draw.reprocess(db)
            outcomes["taken"] += 1
        except corrow.InputError as error:
            causes = [each for each in ("saved_time", "tells them", "changed places") if each in str(error)]
            assert causes and "trust_numbers" in str(error), run
            assert not (draw.by_number() and draw.shows_it()), run
            outcomes[causes[-1]] += 1
            if not draw.by_number():
                continue
            snapshot = draw.reprocess(db, trust_numbers=True)
        own = [b"%d" % who if who in draw.saved else None for who in draw.new]
        assert records(snapshot, run) == dict(zip(draw.numbers(draw.new), own, strict=True)), run
    assert len(outcomes) == 4 and min(outcomes.values()) >= 5, outcomes
    assert (total(db, "runs_merged") > 0) == (sort_rows < ROWS)


PULSES = EPOCH + np.arange(6) * 1000
PAIRS = EPOCH + np.arange(6) // 2 * 1000
RAW = [b"%d" % number for number in range(6)]
OWN = dict(enumerate(RAW))


def test_saved_times_are_not_stored_and_the_call_can_be_repeated(db):
    db.load({"time": PULSES, "raw": RAW}, set=BY_ROW)
    new = {"time": [*(PULSES + 5), EPOCH + SECOND], "saved_time": [*PULSES, EPOCH + SECOND]}
    for events in new, new, new | {"raw": [*RAW, None]}:
        snapshot = db.reprocess(events, set=BY_ROW)
        assert snapshot.runs == {1: 2}
    assert "prompt_saved_time" not in snapshot.search().table.column_names
    assert records(snapshot) == OWN | {6: None}


def test_saved_times_may_be_a_files_dates_or_be_made_by_a_step(db, cli, tmp_path):
    db.load({"time": PULSES, "raw": RAW}, set=BY_ROW)
    dates = pa.array(PULSES, pa.timestamp("ns", "UTC"))
    csv.write_csv(pa.table({"time": PULSES + 5, "saved_time": dates}), tmp_path / "new.csv")
    cli("reprocess", "new.csv", "--set", BY_ROW[0], "--set", BY_ROW[1])
    steps = [f"time = {EPOCH + 5} ns + ticks * 2.5 ns", "saved_time = time", "time = time + 1 s"]
    assert records(db.reprocess({"ticks": np.arange(6) * 400}, set=BY_ROW + steps)) == OWN


@pytest.mark.parametrize(
    ("saved", "cause"),
    [
        (PULSES * 1.0, "must hold dates or integer"),
        (pa.array([*PULSES[:5], None], pa.int64()), "'saved_time': row 5 is a null"),
        (PULSES + 1000, "event 0 is saved at"),
    ],
)
def test_saved_times_count_even_if_the_times_would_fit(db, saved, cause):
    db.load({"time": PULSES, "raw": RAW}, set=BY_ROW)
    with pytest.raises(corrow.InputError, match=cause):
        db.reprocess({"time": PULSES, "saved_time": saved, "energy": [1.0] * 6}, set=BY_ROW)


def test_the_steps_of_the_first_load_give_an_unchanged_time(db):
    steps = [*BY_ROW, "time = time * 1 us"]
    db.load({"time": PULSES // 1000, "raw": RAW}, set=steps)
    assert records(db.reprocess({"time": PULSES // 1000, "energy": [1.0] * 6}, set=steps)) == OWN


def test_a_step_does_not_hide_a_slip_by_shifting_it_onto_the_saved_times(db):
    db.load({"time": PULSES, "raw": RAW}, set=BY_ROW)
    for lost in 0, 3:
        with pytest.raises(corrow.InputError, match="saved_time"):
            db.reprocess({"time": np.delete(PULSES, lost)}, set=[*BY_ROW, "time = time - 1 us"])


def test_columns_tell_events_apart_together_and_in_any_type(db):
    times = {"time": np.full(6, EPOCH)}
    crate, gain = np.array([0, 0, 0, 1, 1, 1]), np.array([0.1, 0.2, np.nan] * 2)
    db.load(times | {"crate": crate, "gain": gain, "raw": RAW}, set=BY_ROW)
    retyped = {"crate": crate.astype(np.uint8), "gain": gain.astype(np.float32)}
    assert records(db.reprocess(times | retyped, set=BY_ROW)) == OWN


def test_a_column_that_follows_the_position_does_not_outvote_one_that_moved(db):
    kept = {"time": PAIRS, "since_last": [1000, 0] * 3}
    db.load(kept | {"module": [1, 2] * 3, "raw": RAW}, set=BY_ROW)
    with pytest.raises(corrow.InputError, match="event 2 has the 'module' of event 3"):
        db.reprocess(kept | {"module": [1, 2, 2, 1, 1, 2]}, set=BY_ROW)


def test_a_refitted_flag_may_take_the_value_of_a_tied_event(db):
    kept = {"time": PAIRS, "module": [1, 2] * 3}
    db.load(kept | {"good": [0, 1, 1, 1, 0, 0], "raw": RAW}, set=BY_ROW)
    assert records(db.reprocess(kept | {"good": [1, 0, 0, 1, 0, 0]}, set=BY_ROW)) == OWN


def test_an_event_with_a_new_number_does_not_lose_its_record_unasked(db):
    db.load({"time": PULSES, "raw": RAW}, set=BY_ROW)
    with pytest.raises(corrow.InputError, match="event 9 has the same time as the saved event 5"):
        db.reprocess({"time": PULSES, "event": [0, 1, 2, 3, 4, 9]}, set="run = 1")


def test_a_trim_needs_no_column_to_tell_events_apart(db):
    db.load({"time": PAIRS, "raw": RAW}, set=BY_ROW)
    assert records(db.trim(1, int(PAIRS[-1]))) == dict(enumerate(RAW[:4]))


@pytest.mark.filterwarnings("ignore:`time` was rounded")
@pytest.mark.parametrize(
    "old", ["t * 1 s", "1700000000 s + ticks * 2.5 ns", "1700000000 s + ticks / 62.5 MHz"]
)
def test_the_step_that_made_the_times_makes_the_saved_times(db, tmp_path, old):
    (path := tmp_path / "a.csv").write_text("t,ticks\n1700000000.000000001,1\n1700000000.5,3\n")
    times = db.load(path, set=[*BY_ROW, f"time = {old}"]).search().table["prompt_time"]
    db.reprocess({"time": times, "raw": RAW[:2]}, set=BY_ROW, drop_columns=["t", "ticks"])
    steps = [*BY_ROW, f"time = {old} + 18 s"]
    with pytest.raises(corrow.InputError, match="saved_time"):
        db.reprocess(path, set=steps)
    assert records(db.reprocess(path, set=[*steps, f"saved_time = {old}"])) == {0: b"0", 1: b"1"}


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"set": "time = time + 1 us"},
        {"dry_run": True},
    ],
)
def test_a_shuffled_run_is_not_read_again_for_each_buffer(make_cluster, options):
    db = make_cluster(segment_rows=50_000, sort_rows=50_000, cache_bytes=0).connect()  # None is read ahead.

    def bytes_read_for_each_of(rows, run):
        def addresses():
            return db.snapshot().search(runs=[run]).table["prompt_address"]

        db.load(make_run(run, rows))
        saved, before = addresses(), total(db, "index_bytes_read")
        db.reprocess(shuffled(make_run(run, rows, calibration=2, raw=False)).to_batches(5000), **options)
        read = total(db, "index_bytes_read") - before
        assert addresses() == saved
        return read / rows

    assert bytes_read_for_each_of(960_000, run=1) < 2 * bytes_read_for_each_of(240_000, run=2)
