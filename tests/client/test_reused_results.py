"""Results that are joined, compared, filtered, saved and repeated."""

import corrow
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.client.samples import MS, SEARCH, T0, events, load_declared, record, with_column
from tests.declarations import (
    Declared,
)

NUMBERS = ["prompt_run", "prompt_event", "delayed_run", "delayed_event"]
AXIS = {"of": "prompt.energy", "edges": [0, 10]}


@pytest.fixture
def snapshot(db):
    return load_declared(db, events(1), events(2))


@pytest.mark.parametrize("more", [[], ["prompt_time", "delayed_time"], ["prompt_address", "delayed_address"]])
def test_columns_that_one_side_lacks_are_not_fetched_as_nulls(db, snapshot, tmp_path, more):
    tight, loose = snapshot.search(**SEARCH, runs=[1]), snapshot.search(**SEARCH, columns=NUMBERS + more)
    tight.compare(loose).save(tmp_path / "diff.parquet")
    saved = corrow.read_result(tmp_path / "diff.parquet", db)
    with pytest.raises(corrow.InputError, match="different `columns`"):
        saved.fetch()
    fetched = pa.Table.from_batches(saved.snapshot.fetch(saved))
    assert fetched["raw"].to_pylist() == [record(2, event) for event in range(30) if event % 3 < 2]


@pytest.mark.parametrize("order", [1, -1])
def test_joined_singles_and_pairs_are_not_fetched(db, snapshot, tmp_path, order):
    tables = [snapshot.search(prompt="event < 5").table, snapshot.search(**SEARCH).table][::order]
    pq.write_table(pa.concat_tables(tables, promote_options="default"), tmp_path / "joined.parquet")
    with pytest.raises(corrow.InputError, match="different members"):
        corrow.read_result(tmp_path / "joined.parquet", db).fetch()


def test_an_index_without_a_name_must_fit_the_rows(snapshot):
    result = snapshot.search(**SEARCH | {"window": ["0 ns", "45 ms"]})
    frame = result.to_pandas()

    def mask(member):
        timed = frame.set_index(pd.to_datetime(frame[f"{member}_time"].to_numpy()))
        return timed.sort_index()[f"{member}_event"] < 9

    assert result.filter(mask("prompt")).table == result.filter(frame["prompt_event"] < 9).table
    with pytest.raises(corrow.InputError, match="no sure order"):
        result.filter(mask("delayed"))


def test_changing_the_search_leaves_the_result_alone(snapshot):
    tight = snapshot.search(**SEARCH, where="distance < 0.1 m")
    search = tight.search
    search["where"] = "distance < 5 m"
    assert set(tight.compare(snapshot.search(**search)).gained["step"].to_pylist()) == {"where"}
    assert len(snapshot.search(**tight.search)) == len(tight)


def test_a_saved_sweep_repeats_with_its_own_weights(snapshot, cli, tmp_path):
    for i in 1, 2:
        (tmp_path / f"k{i}.csv").write_text(f"run,k\n1,{i}.5\n2,1\n")
    for search in [
        {"weight": "prompt.energy", "sweep": [{"weight": "2"}, {"weight": "2", "prompt": "energy > 3"}]},
        {"weight": "prompt.k * {i}", "tables": {"k": str(tmp_path / "k{i}.csv")}, "sweep": {"i": [1, 2]}},
    ]:
        snapshot.save(tmp_path / "a.parquet", "histogram", axes=AXIS, **search)
        cli("sweep", "a.parquet", "-o", "b.parquet", "--histogram", "prompt.energy", 1, 0, 10)
        assert pq.read_table(tmp_path / "b.parquet")["sum"] == pq.read_table(tmp_path / "a.parquet")["sum"]


def test_a_second_list_hides_no_missing_run(snapshot, cli, tmp_path):
    assert snapshot.count(runs=["1-99"], good_runs={"1": None, "50-60": None}) == 30
    for runs, listed in ([1, 99], {"1": None}), ([1], {"1": None, "99": None}):
        with pytest.raises(corrow.InputError, match="run 99 is not in"):
            snapshot.count(runs=runs, good_runs=listed)
    (tmp_path / "q.toml").write_text("runs = [1, 99]\n")
    assert "run 99 is not in" in cli("search", "q.toml", "--runs", "1-2", status=2).stderr


def test_names_that_an_export_needs_are_refused(db, tmp_path):
    snapshot = db.load(events(), set=["sum = flags"])
    with pytest.raises(corrow.InputError, match="`sum` of its own"):
        snapshot.histogram_table(AXIS, by="sum", weight="1")
    for name in "step", "change":
        result = snapshot.search(**SEARCH, define={name: "delayed.z - prompt.z"})
        with pytest.raises(corrow.InputError, match=f"`{name}` of its own"):
            result.compare(result).save(tmp_path / "diff.parquet")


def test_a_histogram_without_rows_is_saved(snapshot, tmp_path):
    assert snapshot.save(tmp_path / "bins.root", "histogram", prompt="energy > 9", by="flags", axes=AXIS) == 0


def test_rates_on_time_and_shifted_make_one_table(snapshot):
    snapshot, changes = Declared(snapshot), [{}, {"shifts": ["10 ms"]}]
    table = snapshot.sweep_table(SEARCH | {"sweep": changes}, "rates")
    alone = [live for own in changes for live in snapshot.rates(**SEARCH, **own)["live"].to_pylist()]
    assert table["live"].to_pylist() == alone


def test_events_without_records_stay_null_after_the_snapshot_has_expired(db):
    raw = [record(1, event) if event % 2 else None for event in range(30)]
    result = db.load(events(raw_bytes=0).append_column("raw", [raw])).search()
    db.reprocess(events(raw_bytes=0), set="time = time + 18 s")
    db.expire("0 s", yes=True)
    assert pa.Table.from_batches(result.fetch())["raw"].to_pylist() == raw


def test_missing_addresses_are_noticed_after_the_snapshot_has_expired(db, snapshot, tmp_path):
    few = snapshot.search(**SEARCH, runs=[2], columns=[*NUMBERS, "prompt_time", "delayed_time"])
    tables = [snapshot.search(**SEARCH, runs=[1]).table, few.table]
    pq.write_table(pa.concat_tables(tables, promote_options="default"), tmp_path / "joined.parquet")
    db.reprocess(events(1, pairs=9))
    db.expire("0 s", yes=True)
    with pytest.raises(corrow.InputError):
        corrow.read_result(tmp_path / "joined.parquet", db).fetch()


@pytest.mark.parametrize("first", [1, 1000])
@pytest.mark.parametrize("form", ["result", "numbers", "file", "frame"])
def test_a_result_picks_no_other_events_after_a_renumbering(db, snapshot, tmp_path, form, first):
    result = snapshot.search(**SEARCH, columns=NUMBERS if form == "numbers" else None)
    result.save(tmp_path / "pairs.parquet")
    picks = {"file": tmp_path / "pairs.parquet", "frame": result.to_pandas()}.get(form, result)
    assert db.reprocess(events(1), set=["time = time + 18 s"]).count(events=picks) == 40
    later = db.reprocess(events(2), set=[f"event = event + {first}"])
    for ask in (
        lambda: later.count(events=picks),
        lambda: later.why(picks, **SEARCH),
        lambda: later.sweep([{"events": picks}, {}]),
        lambda: snapshot.count(events=later.search(**SEARCH)),
    ):
        with pytest.raises(corrow.InputError, match="Name the snapshot that the table came from"):
            ask()
    assert snapshot.count(events=picks) == 40


@pytest.mark.parametrize("raw_bytes", [0, 20])
def test_a_result_picks_its_events_where_they_kept_their_numbers(db, raw_bytes):
    runs = [events(run, raw_bytes=raw_bytes) for run in (1, 2, 3, 4)]
    result = db.load(runs).search(**SEARCH)
    db.reprocess(runs[0], set=["time = time + 7 ms"])
    db.reprocess(events(2, raw_bytes=0)[3:], trust_numbers=True)
    db.delete(3, yes=True)
    for picks in result, result.to_pandas():
        assert db.snapshot().count(events=picks) == 58
    assert db.snapshot().count(events=[[99, 0], [4, 0]]) == 1


def test_a_search_replaces_its_own_file_only_if_that_can_be_made_again(db, snapshot, cli, tmp_path):
    result, path = snapshot.search(**SEARCH), tmp_path / "a.parquet"
    db.load(events(3))
    for save in (
        result.part(0, 2).save,
        result.save_records,
        lambda path: pq.write_table(result.table[:3], path),
        lambda path: pq.write_table(result.table.append_column("mine", result.table["dt"]), path),
    ):
        save(path)
        assert "would replace" in cli("search", path, "-o", path, status=2).stderr
    for name in "a.parquet", "a.root", "a.csv":
        result.save(tmp_path / name)
        assert "30 rows" in cli("search", name, "-o", name, "--snapshot", "latest").stderr


@pytest.mark.parametrize("shift", ["7 ms", "10 ms", "18 s", "-18 s"])
def test_a_result_picks_its_events_after_a_trusted_shift_of_their_run(db, shift):
    run = events(raw_bytes=0)
    run = with_column(run, "time", run["time"].to_numpy() + (np.arange(30) == 8))  # So no pulser's.
    result = db.load(run).search(**SEARCH)
    steps = [f"time = time + {shift}"]
    assert db.reprocess(run, set=steps, trust_numbers=True).count(events=result) == 20
    for numbers in "event + 1", "event + 1000", "29 - event":
        with pytest.raises(corrow.InputError, match="Name the snapshot that the table came from"):
            db.reprocess(run, set=[*steps, f"event = {numbers}"], trust_numbers=True).count(events=result)


@pytest.mark.parametrize("shift", ["1 ms", "18 s"])
def test_a_pulser_may_have_lost_its_first_event_and_gained_a_last(db, shift):
    run = events(raw_bytes=0)
    pulses = "time = 1700000000 s + event * 1 ms"
    result = db.load(run, set=pulses).search(prompt="event < 5")
    with pytest.raises(corrow.InputError, match="Name the snapshot that the table came from"):
        db.reprocess(run, set=f"{pulses} + {shift}", trust_numbers=True).count(events=result)


@pytest.mark.parametrize(
    ("gaps", "lost", "declared"),
    [([1, 2, 7] * 11, 3, False), ([1] * 30, 1, True), ([1] * 9 + [2] + [1] * 20, 1, False)],
    ids=["in a pattern", "declared", "a missed pulse"],
)
def test_so_may_a_pulser_whose_length_does_not_give_it_away(db, gaps, lost, declared):
    def version(ticks, start):
        times = start + (ticks - ticks[0]) * MS
        run = {"time": times, "run": np.ones_like(ticks), "event": np.arange(len(ticks)), "tick": ticks}
        return {"events": run, "live": [[start - 5, start + 10**9]] if declared else None}

    ticks = np.cumsum(gaps)
    result = db.load(**version(ticks[:-lost], T0)).search(prompt="event < 5")
    later = db.reprocess(**version(ticks[lost:], T0 + 18 * 10**9), trust_numbers=True)
    with pytest.raises(corrow.InputError, match="Name the snapshot that the table came from"):
        later.count(events=result)


def test_a_shift_does_not_vouch_for_an_event_with_another_record(db):
    result = db.load(events()).search(**SEARCH)
    with pytest.raises(corrow.InputError, match="Name the snapshot that the table came from"):
        db.reprocess(events(pairs=11)[3:], set=["event = row", "time = time + 18 s"]).count(events=result)


NO_VALUES = pytest.mark.xfail(reason="only times are compared", raises=pytest.fail.Exception, strict=True)


@pytest.mark.parametrize(
    ("shift", "expires"), [("18 s", False), ("0 s", False), pytest.param("0 s", True, marks=NO_VALUES)]
)
def test_tied_events_without_records_may_have_traded_numbers(db, shift, expires):
    run = pa.concat_tables([events(raw_bytes=0), events(raw_bytes=0)[-1:]])
    result = db.load(run, set=["event = row", "energy = row"]).search(prompt="energy == 30")
    steps = ["event = where(row < 29, row, 59 - row)", "energy = row", f"time = time + {shift}"]
    later = db.reprocess(run, set=steps)
    if expires:
        db.expire("0 s", yes=True)
    with pytest.raises(corrow.InputError, match="Name the snapshot that the table came from"):
        later.count(events=result)


def test_tied_events_without_records_are_picked_after_a_calibration(db):
    run = pa.concat_tables([events(raw_bytes=0)] * 2)
    result = db.load(run, set=["event = row", "energy = row"]).search(prompt="energy >= 20")
    later = db.reprocess(run, set=["event = row", "energy = row * 1.01"], trust_numbers=True)
    assert later.search(events=result).table["prompt_event"] == result.table["prompt_event"]


def bare_run(times, **columns):
    return {"time": T0 + np.array(times), "run": [1] * len(times), "event": np.arange(len(times))} | columns


def test_a_calibration_may_flip_the_flag_of_a_tied_event(db):
    def version(energy):
        return bare_run([0, 3, 3, 7, 12], energy=energy, high=energy > 5)

    energy = np.array([1, 4.99, 2, 8, 3])
    result = db.load(version(energy)).search(prompt="energy > 4")
    assert db.reprocess(version(energy * 1.01), trust_numbers=True).count(events=result) == 2


@pytest.mark.parametrize("ticks", [200_000, 2000, 20])
def test_chance_matches_after_a_new_fit_are_no_trade(db, ticks):
    draw, n = np.random.default_rng(1), 20_000
    times, true = np.sort(draw.integers(0, ticks, n)) * MS, draw.uniform(0, 10, (2, n))

    def fit():
        energy, x = draw.normal(true, 0.1).astype("f4")
        return bare_run(times, energy=energy, x=x, high=energy > 5.5, nhit=(energy * 10).astype(int))

    result = db.load(fit()).search(prompt="energy > 5")
    assert db.reprocess(fit()).count(events=result) == len(result)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ({"energy": [1.0, 2, 3, 4, 5, 6]}, {"energy": [2, 1, 3.1, 4.1, 5.1, 6.1]}),
        ({"x": np.arange(6.0), "nhit": np.arange(6)}, {"x": np.arange(6) + 0.5, "nhit": [1, 0, 2, 3, 4, 9]}),
        ({"x": [1.5, None] * 3}, {"x": [None, 1.5] * 3}),
        pytest.param(
            {"x": np.arange(6.0), "nhit": [10, 20, 30, 40, 50, 60]},
            {"x": [1.1, 0.1, 2.1, 3.1, 4.1, 5.1], "nhit": [20, 10, 31, 41, 51, 60]},
            marks=pytest.mark.xfail(reason="it looks like chance", raises=pytest.fail.Exception, strict=True),
        ),
    ],
    ids=["beside others' calibration", "beside a new fit", "with a null", "beside a new fit of all columns"],
)
def test_a_trade_is_noticed(db, old, new):
    times = [0, 0, 3, 3, 7, 7]
    result = db.load(bare_run(times, **old)).search()
    with pytest.raises(corrow.InputError, match=r"event [01] fit event [01] better"):
        db.reprocess(bare_run(times, **new), trust_numbers=True).count(events=result)


NO_SHIFT = pytest.mark.xfail(reason="the run's length has changed", raises=corrow.InputError, strict=True)


@pytest.mark.parametrize("corrected", [[500], [20, 400, 700], pytest.param([999], marks=NO_SHIFT)])
def test_a_shift_vouches_for_picks_beside_corrected_times(db, corrected):
    times, number = np.cumsum(np.random.default_rng(1).integers(1000, 10 * MS, 1000)), np.arange(1000)
    result = db.load(bare_run(times, energy=number)).search(prompt="energy < 10")
    later = bare_run(times + 18_000 * MS + np.isin(number, corrected), energy=number)
    assert db.reprocess(later, trust_numbers=True).count(events=result) == 10


def test_a_shift_does_not_vouch_for_a_tie_that_has_parted(db):
    times, number = np.array([0, 10, 30, 70, 120, 180, 180, 250]), np.arange(8)
    result = db.load(bare_run(times, energy=number)).search(prompt="energy == 5")
    later = bare_run(times + 18_000 * MS + (number == 6), energy=[0, 1, 2, 3, 4, 6, 5, 7])
    with pytest.raises(corrow.InputError, match="Name the snapshot that the table came from"):
        db.reprocess(later, trust_numbers=True).count(events=result)
