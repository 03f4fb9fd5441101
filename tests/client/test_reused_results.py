"""Results that are joined, compared, filtered, saved and repeated."""

import corrow
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.client.samples import SEARCH, T0, events, load_declared, record
from tests.declarations import Declared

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
    assert db.reprocess(events(1), set=["energy = energy * 2"]).count(events=picks) == 40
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
    frame = result.to_pandas()
    with pytest.raises(corrow.InputError, match="has another time there"):
        db.snapshot().count(events=frame)
    for picks in result, frame[NUMBERS]:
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


@pytest.mark.parametrize("expires", [False, True])
def test_a_result_picks_its_events_after_a_shift_of_their_run(db, expires):
    result = db.load(run := events(raw_bytes=0)).search(**SEARCH)
    later = db.reprocess(run, set=["time = time + 18 s"])
    if expires:
        db.expire("0 s", yes=True)
    assert later.count(events=result) == 20


def bare_run(times, **columns):
    return {"time": T0 + np.array(times), "run": [1] * len(times), "event": np.arange(len(times))} | columns


def check_refused(snapshot, table):
    for ask in snapshot.why, snapshot.fetch, lambda events: snapshot.count(events=events):
        with pytest.raises(corrow.InputError, match="Name the snapshot that the table came from"):
            ask(table)


@pytest.mark.parametrize("expires", [False, True])
@pytest.mark.parametrize("modules", [[1, 2, 1, 1], [1, 2, 1]], ids=["traded", "dropped"])
def test_tied_events_may_have_other_numbers_at_the_same_times(db, modules, expires):
    result = db.load(bare_run([0, 3, 3, 7], module=[1, 1, 2, 1])).search(events=[[1, 1]])
    later = db.reprocess(
        bare_run([0, 3, 3, 7] if len(modules) == 4 else [0, 3, 7], module=modules), trust_numbers=True
    )
    if expires:
        db.expire("0 s", yes=True)
    for table in result, result.to_pandas(), {"run": [1], "event": [1]}:
        check_refused(later, table)
    assert later.count(events=[[1, 1]]) == later.count(events=later.search(events=[[1, 1]])) == 1


def test_tied_events_with_a_key_are_picked_after_a_new_fit(db):
    def version(fit):
        return bare_run([0, 3, 3, 7], module=[1, 1, 2, 1], fit=fit)

    result = db.load(version([1, 2, 3, 4]), key="module").search(prompt="module == 2")
    later = db.reprocess(version([2, 4, 3, 5]))
    for table in result, result.to_pandas(), {"run": [1], "event": [2]}:
        assert later.search(events=table).table["prompt_module"].to_pylist() == [2]


def test_times_show_which_numbering_a_table_goes_by(db):
    old = db.load(bare_run([0, 3, 5, 7])).search(events=[[1, 2]]).to_pandas()
    later = db.reprocess(bare_run([3, 5, 7]), trust_numbers=True)
    new = later.search(events=[[1, 2]]).to_pandas()
    assert later.count(events=new) == 1
    for table in old, new[["prompt_run", "prompt_event"]]:
        check_refused(later, table)


def test_a_result_of_another_dataset_must_have_the_events_own_times(cluster, db):
    times, search = [0, 3, 5, 7, 7], {"events": [[1, 1]]}
    own = db.load(bare_run(times))
    with cluster.connect(f"{db.dataset}.copy") as copy, cluster.connect(f"{db.dataset}.other") as other:
        same = copy.load(bare_run(times))
        assert same.count(events=own.search(**search)) == 1
        check_refused(same, own.search(**search, columns=["prompt_run", "prompt_event"]))
        check_refused(same, own.search(events=[[1, 3]]))
        check_refused(other.load(bare_run(times[1:])), own.search(**search))
        check_refused(
            other.reprocess(bare_run(times), set="event = event + 100", trust_numbers=True),
            own.search(**search),
        )
