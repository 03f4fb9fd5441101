"""A reprocessing without `raw` gives each event its own record, or is refused."""

from collections import Counter

import corrow
import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv

from tests.catalog.test_recovery import lose_the_catalog, restore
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
        options["key"] = ["charge"] if self.keeps_charge else []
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
        return self.correction != "unstated" and (self.keeps_charge or len(set(self.times)) == ROWS)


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
            causes = [
                each
                for each in ("saved_time", "tell them apart", "in the dataset's key")
                if each in str(error)
            ]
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


def test_the_columns_of_a_key_count_together_and_in_any_type(db):
    times = {"time": np.full(6, EPOCH)}
    crate, gain = np.array([0, 0, 0, 1, 1, 1]) + 2**62, np.array([0.5, 0.25, np.nan] * 2)
    db.load(times | {"crate": crate, "gain": gain, "raw": RAW}, set=BY_ROW)
    retyped = times | {"crate": crate.astype(np.uint64), "gain": gain.astype(np.float32)}
    for key in [], "crate", "gain":
        with pytest.raises(corrow.InputError, match="does not tell them apart"):
            db.reprocess(retyped, set=BY_ROW, key=key)
    assert records(db.reprocess(retyped, set=BY_ROW, key=["crate", "gain"])) == OWN


@pytest.mark.parametrize("unchanged", [[0, 1] * 3, [1000, 0] * 3, [0.3, 0.9, 0.1, 0.7, 0.2, 0.8]])
def test_no_column_tells_tied_events_apart_unless_it_is_declared(db, unchanged):
    kept = {"time": PAIRS, "place": unchanged}
    db.load(kept | {"module": [1, 2] * 3, "raw": RAW}, set=BY_ROW)
    traded = kept | {"module": [1, 2, 2, 1, 1, 2]}
    with pytest.raises(corrow.InputError, match="--key module"):
        db.reprocess(traded, set=BY_ROW)
    with pytest.raises(corrow.InputError, match="event 2 is saved with another 'module'"):
        db.reprocess(traded, set=BY_ROW, key="module")


def with_fit(fit):
    return {"time": PAIRS, "module": [1, 2] * 3, "fit": [fit] * 6}


@pytest.mark.parametrize("declared_by", ["load", "the same load again", "reprocess"])
def test_the_dataset_remembers_its_key(db, cli, tmp_path, declared_by):
    first = with_fit(1) | {"raw": RAW}
    saved = db.load(first, set=BY_ROW, key="module" if declared_by == "load" else None)
    if declared_by == "the same load again":
        assert db.load(first, set=BY_ROW, key="module") == saved
    if declared_by == "reprocess":
        csv.write_csv(pa.table(with_fit(2)), tmp_path / "new.csv")
        cli("reprocess", "new.csv", "--set", BY_ROW[0], "--set", BY_ROW[1], "--key", "module")
        db.revert(1, 1)
    db.expire(0, yes=True)
    assert records(db.reprocess(with_fit(3), set=BY_ROW)) == OWN
    db.delete(all=True, yes=True)
    db.load(first, set=BY_ROW)
    with pytest.raises(corrow.InputError, match="--key module"):
        db.reprocess(with_fit(3), set=BY_ROW)


def test_a_restore_from_the_disks_alone_keeps_the_key(make_cluster):
    cluster = make_cluster()
    for key in "fit", "module":  # The second call changes nothing else.
        cluster.connect().load(with_fit(1) | {"raw": RAW}, set=BY_ROW, key=key)
    lose_the_catalog(cluster)
    restore(cluster, has_backup=False)
    assert records(cluster.connect().reprocess(with_fit(2), set=BY_ROW)) == OWN


@pytest.mark.parametrize(
    ("key", "steps", "cause"),
    [
        ("event", BY_ROW, "'event', which here comes from `row`"),
        ("event", ["run = 1", "n = row + 1", "event = 2 * n"], "comes from `row`"),
        ("slot", [*BY_ROW, "slot = row % 2"], "comes from `row`"),
        ("modul", BY_ROW, "no column"),
        ("time", BY_ROW, "leave out 'time'"),
    ],
)
def test_a_key_that_can_tell_nothing_is_refused(db, key, steps, cause):
    first = db.load(with_fit(1) | {"raw": RAW}, set=BY_ROW)
    for write in db.load, db.reprocess:
        with pytest.raises(corrow.InputError, match=cause):
            write(with_fit(2), set=steps, key=key)
    assert db.snapshot() == first


def test_an_event_with_a_new_number_does_not_lose_its_record_unasked(db):
    db.load({"time": PULSES, "raw": RAW}, set=BY_ROW)
    with pytest.raises(corrow.InputError, match="event 9 has the same time as the saved event 5"):
        db.reprocess({"time": PULSES, "event": [0, 1, 2, 3, 4, 9]}, set="run = 1")


def test_a_trim_needs_no_column_to_tell_events_apart(db):
    db.load({"time": PAIRS, "raw": RAW}, set=BY_ROW)
    assert records(db.trim(1, int(PAIRS[-1]))) == dict(enumerate(RAW[:4]))


@pytest.mark.parametrize(
    "old", ["t * 1 s", "1700000000 s + ticks * 2.5 ns", "1700000000 s + ticks / 62.5 MHz"]
)
def test_the_step_that_made_the_times_makes_the_saved_times(db, tmp_path, old):
    (path := tmp_path / "a.csv").write_text("t,ticks\n1700000000.000000001,1\n1700000000.5,3\n")
    times = db.load(path, set=[*BY_ROW, f"time = {old}"], time_step=1).search().table["prompt_time"]
    db.reprocess({"time": times, "raw": RAW[:2]}, set=BY_ROW, drop_columns=["t", "ticks"])
    steps = [*BY_ROW, f"time = {old} + 18 s"]
    with pytest.raises(corrow.InputError, match="saved_time"):
        db.reprocess(path, set=steps, time_step=1)
    assert records(db.reprocess(path, set=[*steps, f"saved_time = {old}"], time_step=1)) == {0: b"0", 1: b"1"}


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
