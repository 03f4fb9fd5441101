"""A table's event numbers fetch the records that it means, or none."""

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.client.samples import MS, T0

BY_ROW = ["run = 1", "event = row"]
NUMBERS = ["prompt_run", "prompt_event"]
TIMES = T0 + np.cumsum(np.random.default_rng(0).integers(MS, 9 * MS, 40))
NAMES = np.arange(40)


def events(times, names, edition=0):
    """Each record has its event's name."""
    return {"time": times, "name": names, "raw": [b"%d;%d" % (name, edition) for name in names]}


def fetched(snapshot, table, **options):
    return [
        int(raw.split(b";")[0])
        for batch in snapshot.fetch(table, **options)
        for raw in batch["raw"].to_pylist()
    ]


@pytest.fixture
def forms(db, tmp_path):
    """Events 10 and 11: in the forms that name their snapshot, and in those that only have their times."""
    search = {"prompt": "name == 10 or name == 11"}
    snapshot = db.load(events(TIMES, NAMES), set=BY_ROW)
    result, bare = snapshot.search(**search), snapshot.search(**search, columns=NUMBERS)
    files = [tmp_path / f"bare.{suffix}" for suffix in ["parquet", "arrow", "root", "csv"]]
    for file in files:
        bare.save(file)
    frame = result.to_pandas()[[*NUMBERS, "prompt_time"]]
    dated = frame.astype({"prompt_time": "datetime64[ns]"})
    dated.to_csv(tmp_path / "dated.csv")
    return [result, result.table, bare, *files], [frame, frame.astype(float), dated, tmp_path / "dated.csv"]


@pytest.mark.parametrize("shift", [0, 7, 18_000 * MS])
@pytest.mark.parametrize("edition", [0, 1])
def test_a_snapshot_with_other_numbers_is_refused(db, forms, shift, edition):
    renumbered = db.reprocess(events(np.r_[T0, TIMES] + shift, np.r_[99, NAMES], edition), set=BY_ROW)
    for table in [*forms[0], *forms[1]]:
        with pytest.raises(corrow.InputError, match="other events in snapshot"):
            renumbered.fetch(table)
        assert fetched(renumbered, table, trust_numbers=True) == [9, 10]


def test_a_table_that_names_its_snapshot_outlasts_a_correction_of_times(db, forms):
    named, timed = forms
    moved = db.reprocess(events(TIMES, NAMES), set=[*BY_ROW, "time = time + 7 ns"])
    for table in named:
        assert fetched(moved, table) == [10, 11]
    for table in timed:
        with pytest.raises(corrow.InputError, match="has another time there"):
            moved.fetch(table)


def test_events_of_one_time_that_changed_places_are_refused(db, cli, tmp_path):
    times = np.repeat(TIMES[:20], 2)
    db.load(events(times, NAMES), set=BY_ROW).save(tmp_path / "pairs.parquet", prompt="name == 10")
    later = db.reprocess(events(times, NAMES), set=[*BY_ROW, "time = time + 1 ns"])
    assert fetched(later, tmp_path / "pairs.parquet") == [10]
    db.reprocess(events(times, NAMES ^ 1), set=BY_ROW)
    command = ["fetch", "pairs.parquet", "--snapshot", "latest", "-o", "raw.parquet"]
    assert "renumbered" in cli(*command, status=2).stderr
    cli(*command, "--trust-numbers")
    assert pq.read_table(tmp_path / "raw.parquet")["raw"].to_pylist() == [b"11;0"]


def test_even_one_rounded_number_is_refused(db):
    snapshot = db.load(events(TIMES, NAMES) | {"event": 2**26 + NAMES}, set="run = 1")

    def table(name, meant=None):
        times = {} if meant is None else {"time": [TIMES[meant]]}
        return {"run": [1], "event": [2**26 + name]} | times

    assert int(np.float32(2**26 + 9)) == 2**26 + 8
    for rounded, cause in [(table(8), "lost digits"), (table(8, meant=9), "other events")]:
        with pytest.raises(corrow.InputError, match=cause):
            snapshot.fetch(rounded)
    assert fetched(snapshot, table(9)) == [9]
    assert fetched(snapshot, table(8, meant=8)) == fetched(snapshot, table(8), trust_numbers=True) == [8]


def test_records_that_are_uploaded_again_have_not_changed(db):
    masks = np.full(40, 2**60)
    before = db.load(events(TIMES, NAMES) | {"mask": masks}, set=BY_ROW)
    again = events(TIMES, NAMES) | {"mask": (masks + (NAMES == 3)).astype(np.uint64)}
    again["raw"][5:8] = [b"5;1", None, b""]
    after = db.reprocess(pa.table(again), set=BY_ROW, drop_columns=["raw"])
    changed = before.compare(after, trust_numbers=True, prompt="true").changed
    assert changed["prompt_name"].to_pylist() == [3, 5, 6, 7]


@pytest.mark.parametrize("later", ["a new run", "other times", "other records", "the same"])
def test_results_of_two_snapshots_that_were_joined_lose_no_record(db, tmp_path, later):
    first = db.load(events(TIMES, NAMES), set=BY_ROW)
    if later in ("a new run", "the same"):
        second = db.load(events(TIMES + 10**9, NAMES + 40), set=["run = 2", "event = row"])
    else:
        second = db.reprocess(events(TIMES + (later == "other times") * 10**9, NAMES, 1), set=BY_ROW)
    first.save(tmp_path / "a.parquet", prompt="name == 3")
    second.save(tmp_path / "b.parquet", prompt="name == 50" if later == "a new run" else "name == 10")
    pq.write_table(pq.read_table([tmp_path / "a.parquet", tmp_path / "b.parquet"]), tmp_path / "all.parquet")
    joined = corrow.read_result(tmp_path / "all.parquet", db)
    if later == "the same":
        assert pa.Table.from_batches(joined.fetch(around="1 us"))["raw"].to_pylist() == [b"3;0", b"10;0"]
    else:
        with pytest.raises(corrow.InputError, match="joined from the results of several"):
            joined.fetch(around="1 us")


def joined_result(db, path, later, columns=None):
    """Event 10, as one snapshot has it and as the next does."""
    first = db.load(events(TIMES, NAMES), set=BY_ROW)
    second = db.reprocess(later, set=BY_ROW)
    tables = [each.search(prompt="event == 10", columns=columns).table for each in (first, second)]
    pq.write_table(pa.concat_tables(tables), path)
    return corrow.read_result(path, db)


RENUMBERED = events(np.r_[T0, TIMES], np.r_[99, NAMES])


@pytest.mark.parametrize("later", [RENUMBERED, events(TIMES, NAMES, 1)], ids=["renumbered", "other records"])
def test_an_event_of_two_snapshots_does_not_lose_its_second_record(db, tmp_path, later):
    joined = joined_result(db, tmp_path / "all.parquet", later)
    for call in [
        joined.fetch,
        lambda: joined.fetch(around="1 us"),
        lambda: joined.save_records(tmp_path / "raw.parquet"),
        joined.part(1, 2).fetch,
        lambda: joined.part(1, 2).save(tmp_path / "part.parquet"),
    ]:
        with pytest.raises(corrow.InputError, match=r"event 10 two records\. If the table was joined"):
            call()


@pytest.mark.parametrize("column", ["prompt_time", "prompt_address"])
def test_either_times_or_addresses_show_a_row_of_another_snapshot(db, tmp_path, column):
    joined = joined_result(db, tmp_path / "all.parquet", RENUMBERED, [*NUMBERS, column])
    for rows in (joined, joined.part(1, 2)):
        with pytest.raises(corrow.InputError, match="another time or record"):
            rows.fetch()
    assert fetched(joined.part(0, 2), None) == [10]


def test_each_row_of_a_table_must_fit_the_snapshot(db, tmp_path):
    joined = joined_result(db, tmp_path / "all.parquet", RENUMBERED)
    with pytest.raises(corrow.InputError, match="other events in snapshot"):
        joined.snapshot.fetch(joined.to_pandas()[[*NUMBERS, "prompt_time"]])


def test_an_event_whose_time_was_corrected_has_one_record_but_no_one_window(db, tmp_path):
    joined = joined_result(db, tmp_path / "all.parquet", events(TIMES + 7, NAMES) | {"saved_time": TIMES})
    assert fetched(joined, None) == [10]
    with pytest.raises(corrow.InputError, match="another time or record"):
        joined.fetch(around="1 us")


def test_a_joined_result_of_bare_numbers_does_not_lose_a_record(db, tmp_path):
    joined = joined_result(db, tmp_path / "all.parquet", RENUMBERED, NUMBERS)
    joined.part(1, 2).save(tmp_path / "again.parquet")
    for rows in joined, joined.filter([False, True]), corrow.read_result(tmp_path / "again.parquet", db):
        with pytest.raises(corrow.InputError, match="neither times nor addresses"):
            rows.fetch()
    with pytest.raises(corrow.InputError, match="joined from several results"):
        joined.snapshot.fetch(joined)
    assert fetched(joined.snapshot, joined, trust_numbers=True) == [10]


def test_a_joined_result_that_has_lost_its_times_and_addresses_is_refused(db, tmp_path):
    joined = joined_result(db, tmp_path / "all.parquet", RENUMBERED)
    pq.write_table(joined.table.select(NUMBERS), tmp_path / "bare.parquet")
    with pytest.raises(corrow.InputError, match="neither times nor addresses"):
        corrow.read_result(tmp_path / "bare.parquet", db).fetch()


def test_the_bare_numbers_of_lost_pairs_are_not_fetched_from_the_later_snapshot(db, tmp_path):
    first = db.load(events(TIMES, NAMES), set=BY_ROW)
    second = db.reprocess(RENUMBERED, set=BY_ROW)
    first.compare(second, trust_numbers=True, prompt="name == 10", columns=NUMBERS).save(
        tmp_path / "changes.parquet"
    )
    with pytest.raises(corrow.InputError, match="pairs of two snapshots"):
        corrow.read_result(tmp_path / "changes.parquet", db).fetch()


@pytest.mark.parametrize("suffix", ["parquet", "arrow", "root", "csv"])
def test_one_result_of_bare_numbers_is_fetched_however_it_was_saved(db, tmp_path, suffix):
    snapshot, path = db.load(events(TIMES, NAMES), set=BY_ROW), tmp_path / f"bare.{suffix}"
    snapshot.save(path, prompt="name < 4", columns=NUMBERS)
    assert fetched(corrow.read_result(path, db), None) == [0, 1, 2, 3]
    corrow.read_result(path, db).part(1, 2).save(path)
    assert fetched(corrow.read_result(path, db), None) == [2, 3]
