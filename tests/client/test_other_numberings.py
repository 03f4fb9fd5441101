"""Numbers that reach another numbering in a comparison, a repeated search, or a joined table."""

import corrow
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corrow import InputError

from tests.formats.make_numberings import ALL, APART, PAIRED, expire, version

NUMBERS = ["prompt_run", "prompt_event"]
SLIPPED = version(APART, ALL[1:], raw=40)


def ids(result):
    return result.table["prompt_energy"].to_pylist()


def test_a_comparison_matches_no_numbers_of_two_numberings_unasked(db):
    old = db.load(version(APART, raw=40))
    new = db.reprocess(version(APART + 5, raw=40))
    mine, theirs = (each.search(prompt="energy == 24") for each in (old, new))
    for ask in lambda: old.compare(new, prompt="energy == 24"), lambda: mine.compare(theirs):
        with pytest.raises(corrow.InputError, match=r"renumbered.*corrow vouch 1 --since 1.*trust_numbers"):
            ask()
    assert len(mine.compare(theirs, trust_numbers=True).changed) == 1
    db.vouch(1, since=1)
    assert old.compare(new, prompt="energy == 24").counts == "0 gained, 0 lost, 1 changed, 0 unchanged"


def test_a_repeated_search_picks_the_same_events(db, cli, tmp_path):
    old = db.load(version(APART, raw=40))
    result = old.search(events=old.search(prompt="energy == 24"))
    result.save(tmp_path / "a.parquet")
    fitted = db.reprocess(version(APART, fit=1))
    assert ids(fitted.search(**result.search)) == [24]
    assert cli("search", "a.parquet", "--snapshot", "latest", "--count").stdout == "1\n"

    slipped = db.reprocess(SLIPPED)
    for search in result.search, corrow.read_result(tmp_path / "a.parquet", db).search:
        for ask in slipped.search, slipped.count, lambda **search: slipped.sweep(iter([search])):
            with pytest.raises(InputError, match="run 1 may have been renumbered"):
                ask(**search)
        assert ids(old.search(**search)) == [24]
    assert "renumbered" in cli("search", "a.parquet", "--snapshot", "latest", status=2).stderr
    assert cli("search", "a.parquet", "--count").stdout == "1\n"


@pytest.mark.parametrize("columns", [None, NUMBERS, [*NUMBERS, "prompt_time", "prompt_address"]])
def test_a_joined_table_does_not_pass_for_its_first_part(db, tmp_path, columns):
    old = db.load(version(PAIRED, raw=40)).search(prompt="energy == 24", columns=columns)
    traded = db.reprocess(version(PAIRED, ALL ^ 1, raw=40))
    new = traded.search(prompt="energy == 7 or energy == 9", columns=columns)
    pq.write_table(joined := pa.concat_tables([new.table, old.table]), tmp_path / "joined.parquet")
    for table in joined, tmp_path / "joined.parquet":
        for ask in traded.why, traded.fetch, lambda events: traded.count(events=events):
            with pytest.raises(InputError, match="joined"):
                ask(table)
    files = [tmp_path / f"own.{suffix}" for suffix in ["parquet", "arrow", "root", "csv"]]
    for file in files:
        new.save(file)
    for table in new, new.table.take([1, 0]), *files:
        assert ids(traded.search(events=table)) == [7, 9]
    assert ids(traded.search(events=new.part(1, 2))) == [9]


@pytest.mark.parametrize("has_expired", [False, True])
def test_a_joined_table_does_not_pass_though_no_value_can_show_it(db, has_expired):
    """Twins are equal in these columns, and an expired snapshot has no values to compare."""
    columns = [*NUMBERS, "prompt_time", *["prompt_energy"] * has_expired]
    old = db.load(version(PAIRED)).search(prompt="energy == 24", columns=columns)
    traded = db.reprocess(version(PAIRED, ALL ^ 1), trust_numbers=True, key="module")
    new = traded.search(prompt="energy == 7", columns=columns)
    if has_expired:
        traded = db.reprocess(version(PAIRED, ALL ^ 1, fit=1))
        expire(db)
    with pytest.raises(InputError, match="joined"):
        traded.search(events=pa.concat_tables([new.table, old.table]))
    assert ids(traded.search(events=new.table)) == [7]


@pytest.mark.parametrize("records", [{}, {"raw": [b"alike"] * 40}], ids=["inherited", "alike"])
def test_a_joined_table_does_not_pass_by_its_addresses(db, records):
    old = db.load(version(PAIRED, raw=40) | records).search(prompt="energy == 24")
    traded = db.reprocess(version(PAIRED, ALL ^ 1) | records, trust_numbers=True, key="module")
    joined = pa.concat_tables([traded.search(prompt="energy == 7").table, old.table])
    with pytest.raises(InputError, match="joined"):
        traded.search(events=joined)


@pytest.fixture
def traded(db):
    db.load(version(PAIRED, raw=40))
    return db.reprocess(version(PAIRED, ALL ^ 1, raw=40))


def test_a_result_with_only_its_prompts_passes(traded):
    pairs = traded.search(prompt="energy == 7", window=["0 ns", "10 ms"], columns=NUMBERS)
    assert ids(traded.search(events=pairs)) == [7]


@pytest.mark.parametrize("suffix", ["parquet", "arrow", "root"])
def test_a_file_of_records_passes_unless_its_result_was_joined(db, traded, tmp_path, suffix):
    new, file = traded.search(prompt="energy == 7"), tmp_path / f"records.{suffix}"
    for save in new.save_records, lambda path: traded.save_records(path, new):
        save(file)
        assert ids(traded.search(events=file)) == [7]

    old = db.snapshot(db.log()[0]["snapshot"]).search(prompt="energy == 24")
    pq.write_table(pa.concat_tables([new.table, old.table]), tmp_path / "joined.parquet")
    corrow.read_result(tmp_path / "joined.parquet", db).save_records(file)
    with pytest.raises(InputError, match="joined"):
        traded.search(events=file)


def test_a_joined_result_without_addresses_fetches_no_twin(db, traded, tmp_path):
    old, columns = db.snapshot(db.log()[0]["snapshot"]), [*NUMBERS, "prompt_time"]
    new = traded.search(prompt="energy == 7", columns=columns)
    joined = pa.concat_tables([new.table, old.search(prompt="energy == 24", columns=columns).table])
    pq.write_table(joined, tmp_path / "joined.parquet")
    with pytest.raises(InputError, match="joined"):
        corrow.read_result(tmp_path / "joined.parquet", db).fetch()
    assert pa.table(new.fetch())["raw"].to_pylist() == [b"7"]


def test_a_saved_why_passes(traded, cli, tmp_path):
    traded.search(prompt="energy == 7").save(tmp_path / "a.parquet")
    cli("why", "a.parquet", "a.parquet", "-o", "why.parquet")
    assert ids(traded.search(events=tmp_path / "why.parquet")) == [7]
