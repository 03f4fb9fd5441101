"""Which snapshots a comparison takes, and what it makes of data that only one of them has."""

from contextlib import nullcontext

import corrow
import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.client.samples import MS, SEARCH, SEARCH_TOML, T0, events, pairs_of, record, with_column


def test_a_saved_result_is_compared_from_its_own_snapshot(db, cli, tmp_path):
    old = db.load(events())
    old.save(tmp_path / "old.parquet", **SEARCH)
    dim = db.reprocess(with_column(events(raw_bytes=0), "energy", events()["energy"].to_numpy() / 2))
    dim.tag("dim")
    latest = db.load(events(run=2, pairs=3))
    lost = "0 gained, 10 lost, 0 changed, 0 unchanged"
    new = ", 3 in data that only the new snapshot has"
    for names, first, second, counts in [
        (["dim"], old, dim, lost),
        ([], old, latest, lost + new),
        ([old.id], old, latest, lost + new),
        (["dim", old.id], dim, old, "10 gained, 0 lost, 0 changed, 0 unchanged"),
    ]:
        done = cli("compare", "old.parquet", *names)
        assert done.stdout == counts + "\n"
        assert f"from snapshot {first.id} to snapshot {second.id}" in done.stderr
    (tmp_path / "search.toml").write_text(SEARCH_TOML)
    assert "to start from" in cli("compare", "search.toml", status=2).stderr


def test_new_runs_and_appends_are_neither_gained_nor_lost(db, tmp_path):
    live = events(run=3)
    db.load(events(run=2))
    writer = db.open_run(3)
    old = writer.append(live.slice(0, 22), until=live["time"][22].as_py())  # Ends inside the eighth pair.
    writer.append(live.slice(22), until=live["time"][-1].as_py() + 1)
    new = db.load(events(run=1, pairs=2))
    ids = ["prompt_run", "prompt_event", "delayed_run", "delayed_event"]
    for columns in [None, ids]:
        forward = old.compare(new, **SEARCH, columns=columns)
        back = new.compare(old, **SEARCH, columns=columns)
        assert pairs_of(forward.only_later) == [(0, 1), (3, 4), (21, 22), (24, 25), (27, 28)]
        assert back.only_earlier.equals(forward.only_later)
        assert (len(forward.gained), len(back.lost), forward.unchanged) == (0, 0, 17)
    assert forward.only_later.column_names == forward.changed.column_names == ids
    assert old.id in repr(forward) and new.id in repr(forward)
    forward.save(tmp_path / "changes.parquet")
    assert pq.read_table(tmp_path / "changes.parquet").column_names == [*ids, "change"]


def corrected(table, shift, gain):
    moved = with_column(table, "time", table["time"].to_numpy() + shift)
    return with_column(moved, "energy", table["energy"].to_numpy() * gain)


def test_a_corrected_clock_makes_no_data_new(db):
    old = db.load(corrected(events(), 0, 0.5))
    found = old.compare(db.reprocess(corrected(events(), 55 * MS, 1)), trust_numbers=True, **SEARCH)
    assert (len(found.gained), len(found.only_later)) == (10, 0)


@pytest.mark.parametrize("shift", [-35 * MS, 35 * MS])
def test_a_live_run_is_compared_by_its_events_once_their_times_are_corrected(db, shift):
    dim = corrected(events(), 0, 0.5)
    with db.open_run(1) as run:
        old = run.append(dim[:15], until=T0 + 50 * MS)
        run.append(dim[15:], until=T0 + 100 * MS)
    found = old.compare(db.reprocess(corrected(events(), shift, 1)), trust_numbers=True, **SEARCH)
    assert (found.gained["prompt_event"].to_pylist(), len(found.only_later)) == ([0, 3, 6, 9, 12], 5)


def test_integers_that_were_rounded_to_floats_have_changed(db):
    clock = 2**60 + 128 * np.arange(30)
    old = db.load(events().append_column("clock", [clock]))
    found = old.compare(db.reprocess(events().append_column("clock", [clock.astype(float)])))
    assert (found.changed["prompt_event"].to_pylist(), found.unchanged) == ([*range(1, 30, 2)], 15)


@pytest.mark.parametrize("around", [None, "1 us"])
def test_a_saved_comparison_fetches_its_lost_pairs_or_says_why_not(db, tmp_path, around):
    def fetched(later):
        old.compare(db.reprocess(later), trust_numbers=True, **SEARCH).save(tmp_path / "a.parquet")
        batches = corrow.read_result(tmp_path / "a.parquet", db).fetch(around)
        return [raw for batch in batches for raw in batch["raw"].to_pylist()]

    old = db.load(events())
    lost = [record(1, event) for event in range(30) if event % 3 < 2]
    later = corrected(events(), 2 * MS, 0.5).append_column("saved_time", events()["time"])
    assert fetched(later.drop_columns("raw")) == lost
    with pytest.raises(corrow.InputError, match="pairs of two snapshots") if around else nullcontext():
        assert fetched(corrected(events(), 10 * MS, 0.5)) == lost  # Its records are stored anew.


@pytest.mark.parametrize("cut", ["energy > 3", "energy < 3", "energy > 1000"])
def test_a_comparison_with_none_lost_or_none_gained_has_each_row_once_in_csv(db, tmp_path, cut):
    old = db.load(events())
    found = old.compare(db.reprocess(corrected(events(), 0, 2)), prompt=cut)
    for name in ("a.csv", "a.parquet"):
        found.save(tmp_path / name)
    from_csv, from_parquet = (
        corrow.read_result(tmp_path / name, db).table for name in ("a.csv", "a.parquet")
    )
    assert from_csv.to_pydict() == from_parquet.to_pydict()


@pytest.mark.parametrize("scope", [{"runs": iter([1])}, {"times": iter([[T0, T0 + 10**12]])}])
def test_an_iterator_is_refused_beside_a_good_run_list_as_it_is_alone(db, tmp_path, scope):
    snapshot = db.load(events())
    (tmp_path / "good.json").write_text(f'{{"1": [[{T0}, {T0 + 10**12}]]}}')
    with pytest.raises(corrow.InputError, match="iterator"):
        snapshot.compare(snapshot, **SEARCH, **scope, good_runs=tmp_path / "good.json")
