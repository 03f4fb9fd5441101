"""What a reprocessing may change unasked, and what it must be told to."""

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.ingest.events import EPOCH, SECOND, assert_holds, make_run, shuffled

ROWS = 3000
ROW = np.arange(ROWS)
RANDOM = EPOCH + np.cumsum(np.random.default_rng(1).exponential(10**6, ROWS).astype(np.int64) + 1)
PULSED = EPOCH + ROW * 10**6
JITTER = np.random.default_rng(2).integers(-200, 200, ROWS)


def events(times, numbers=None, *, raw=False):
    numbers = np.arange(len(times)) if numbers is None else numbers
    columns = {"time": times, "run": np.ones(len(times), np.uint32), "event": numbers.astype(np.uint64)}
    if raw:
        columns["raw"] = [str(number).encode() for number in numbers]
    return pa.table(columns).sort_by([("time", "ascending"), ("event", "ascending")])


def with_saved(table, times):
    return table.append_column("saved_time", [times[table["event"].to_numpy()]])


def swapped(times, row):
    return times[np.r_[:row, row + 1, row, row + 2 : ROWS]]


def closest_pair(times, least):
    gaps = np.diff(times)
    return int(np.argmin(np.where(gaps >= least, gaps, SECOND)))


CORRECTIONS = {
    "shift": lambda times: times + 18 * SECOND,
    "shift by one pulse": lambda times: times - 10**6,
    "drift": lambda times: times + (times - EPOCH) // 1000,
    "jitter": lambda times: times + JITTER,
    "jitter that reorders": lambda times: times + JITTER * 200,
    "a few events": lambda times: times + (ROW % 100 == 0) * 5000,
    "a clock's jump": lambda times: times + (ROW > 1000) * SECOND,
    "all three": lambda times: times + 12345 + (times - EPOCH) // 10**5 + JITTER,
}


@pytest.mark.parametrize("times", [RANDOM, PULSED], ids=["random", "pulsed"])
@pytest.mark.parametrize("correction", CORRECTIONS)
def test_events_keep_their_records_through_a_correction_of_time(db, times, correction):
    db.load(events(times, raw=True))
    corrected = CORRECTIONS[correction](times)
    new = shuffled(events(corrected))
    with pytest.raises(corrow.InputError, match="give the saved ones in a column 'saved_time'"):
        db.reprocess(new)
    assert_holds(db.reprocess(with_saved(new, times)), events(corrected, raw=True))


MISTAKES = {
    "reversed": (RANDOM, events(RANDOM[::-1])),
    "counted from 1": (RANDOM, events(RANDOM, ROW + 1)),
    "counted from 1, and corrected": (RANDOM, events(RANDOM + SECOND + JITTER, ROW + 1)),
    "pulses counted from 1": (PULSED, events(PULSED, ROW + 1)),
    "a late row left out": (RANDOM, events(np.delete(RANDOM, -3))),
    "a row left out, and corrected": (RANDOM, events(np.delete(RANDOM + JITTER, 2900))),
    "a pulse left out": (PULSED, events(np.delete(PULSED, 1500))),
    "the closest two swapped": (RANDOM, events(swapped(RANDOM, closest_pair(RANDOM, 0)))),
    "a pair swapped, and shifted": (RANDOM, events(swapped(RANDOM, closest_pair(RANDOM, 10**4)) + 77)),
    "two pulses swapped, and corrected": (PULSED, events(swapped(PULSED, 5) + JITTER)),
}


@pytest.mark.parametrize("mistake", MISTAKES)
def test_events_with_other_numbers_are_refused(db, mistake):
    times, wrong = MISTAKES[mistake]
    first = db.load(events(times, raw=True))
    for order, dry_run in [(wrong, True), (wrong, False), (shuffled(wrong), False)]:
        with pytest.raises(corrow.InputError, match="other events' raw records"):
            db.reprocess(order, dry_run=dry_run)
    assert db.snapshot() == first
    assert db.reprocess(wrong, trust_numbers=True).runs == {1: 2}


def test_events_that_are_numbered_afresh_do_not_lose_their_records_unasked(db):
    db.load(events(RANDOM, raw=True))
    for shift, cause in (0, "the same time as the saved event 0"), (1, "only 0 of its 3000 events"):
        with pytest.raises(corrow.InputError, match=cause):
            db.reprocess(events(RANDOM + shift, ROW + 10**6))


def test_events_that_come_back_are_compared_with_the_version_that_had_them(db):
    db.load(events(RANDOM, raw=True))
    kept = ROW % 3 > 0
    db.reprocess(events(RANDOM[kept], ROW[kept]), set="time = time + 1 s")
    whole = with_saved(events(RANDOM + SECOND), RANDOM + kept * SECOND)
    assert_holds(db.reprocess(whole), events(RANDOM + SECOND, raw=True))


@pytest.mark.parametrize("shift", [SECOND, -SECOND, -8 * 3600 * SECOND])
def test_declared_live_time_moves_with_a_shift_of_the_events(db, shift):
    live = EPOCH + np.array([[0, 1], [2, 3]]) * SECOND
    times = PULSED[(ROW < 1000) | (ROW >= 2000)]
    db.load(events(times), live=live.tolist())
    db.reprocess(events(times + shift), set=f"saved_time = time - {shift} ns")
    assert db.runs()[0]["recorded"] == (live + shift).tolist()


def test_other_numbers_need_records_or_trust(db):
    db.load(events(RANDOM))
    with pytest.raises(corrow.InputError, match="'trust_numbers'"):
        db.reprocess(events(RANDOM[::-1]))
    db.reprocess(events(RANDOM[::-1]), trust_numbers=True)
    assert_holds(db.reprocess(events(RANDOM, ROW + 1, raw=True)), events(RANDOM, ROW + 1, raw=True))


def test_a_run_loses_only_the_columns_that_are_named(db):
    run = make_run(1, 10).append_column("psd", pa.array(range(10)))
    first = db.load(run)
    bare = run.drop_columns(["energy", "psd"])
    no_records = run.set_column(4, "raw", pa.nulls(10, pa.binary()))
    for table, named, lost in [
        (bare, [], "energy, psd;"),
        (bare, "psd", "energy;"),
        (no_records, [], "raw;"),
    ]:
        with pytest.raises(corrow.InputError, match=f"lose the columns {lost}"):
            db.reprocess(table, drop_columns=named, drop_events=True)
    assert db.snapshot() == first
    assert_holds(db.reprocess(bare, drop_columns=["energy", "psd"]), bare)


def test_a_run_loses_most_of_its_events_only_if_that_is_meant(db):
    runs = [make_run(1, 100), make_run(2, 100)]
    first = db.load(runs)
    other_columns = runs[0].append_column("psd", pa.array(range(100)))
    with pytest.raises(corrow.InputError, match=r"run 2 .* 49 events in place of 100"):
        db.reprocess([other_columns, runs[1][:49]])
    assert db.snapshot() == first
    db.reprocess(runs[0][:50])
    assert_holds(db.reprocess(runs[1][:1], drop_events=True), runs[0][:50], runs[1][:1])


def test_a_dry_run_shows_what_would_change(db, cli, tmp_path):
    first = db.load(make_run(1, 100).append_column("psd", pa.array(range(100))))
    times = make_run(1, 3)["time"].to_numpy() + 1
    new = {"time": times, "run": [1] * 3, "event": [0, 1, 500], "energy": [1.0] * 3, "hits": [7] * 3}
    pq.write_table(pa.table(new | {"saved_time": times - [1, 1, 0]}), tmp_path / "new.parquet")
    shown = cli("reprocess", "new.parquet", "--dry-run", status=2)
    assert (
        "replaces 100 events; adds hits; drops psd; energy from float32 to float64; 2 change their time; "
        "1 get no record"
    ) in shown.stdout
    assert "--drop-columns" in shown.stderr and "--drop-events" in shown.stderr
    meant = ["reprocess", "new.parquet", "--drop-columns", "psd", "--drop-events"]
    cli(*meant, "--dry-run")
    assert db.snapshot() == first
    cli(*meant)
    assert db.snapshot().count() == 3


TIED = np.repeat(RANDOM[:100], 3)
BY_ROW = ["run = 1", "event = row"]


def modules(times, order, *, raw=False, **more):
    """Modules that trigger together. Each record names its module."""
    module = np.resize(order, len(times))
    return (
        {"time": times, "module": module} | ({"raw": [b"%d" % each for each in module]} if raw else {}) | more
    )


@pytest.mark.parametrize("steps", [BY_ROW, ["run = 1", "n = row + 1", "event = 2 * n"]])
def test_rows_of_one_time_keep_their_records_only_if_a_column_tells_them_apart(db, steps):
    db.load(modules(TIED, [1, 2, 3], raw=True, energy=np.arange(300.0)), set=steps, key="module")
    new = {"energy": np.arange(300.0) + 0.5}
    for wrong in [
        modules(TIED, [2, 1, 3], **new),
        modules(TIED, [3, 2, 1], **new),
        modules(TIED, [7], **new),
    ]:
        for dry_run in [True, False]:
            with pytest.raises(corrow.InputError, match="other events' raw records"):
                db.reprocess(wrong, set=steps, dry_run=dry_run)
    result = db.reprocess(modules(TIED + 5, [1, 2, 3], saved_time=TIED, **new), set=steps).search(
        prompt="module == 2"
    )
    assert pa.Table.from_batches(result.fetch())["raw"].to_pylist() == [b"2"] * 100


def test_rows_that_are_alike_and_not_next_to_each_other_could_have_changed_places(db):
    db.load(modules(TIED, [1, 2, 1], raw=True), set=BY_ROW, key="module")
    later = modules(TIED + 5, [1, 2, 1], saved_time=TIED)
    with pytest.raises(corrow.InputError, match="event 0 has the same time as the saved event 2"):
        db.reprocess(later, set=BY_ROW)
    assert db.reprocess(later, set=BY_ROW, trust_numbers=True).runs == {1: 2}


@pytest.mark.parametrize("edge", [1100, 900])
@pytest.mark.parametrize("by", ["the edge", "the times"])
def test_events_that_change_their_run_do_not_lose_their_records_unasked(db, edge, by):
    events, records = {"time": RANDOM, "event": ROW}, {"raw": [b"%d" % row for row in ROW]}
    db.load(events | records | {"run": 1 + (ROW >= 1000)})
    moved = events | {"run": 1 + (edge <= ROW)}
    if by == "the times":
        moved |= {"time": RANDOM - (RANDOM[edge] - RANDOM[1000]), "saved_time": RANDOM}
    with pytest.raises(corrow.InputError, match="changes its run loses its raw record"):
        db.reprocess(moved)
    assert db.reprocess(moved, trust_numbers=True, dry_run=True)["runs"]
    assert db.reprocess(moved | records).runs == {1: 2, 2: 2}
