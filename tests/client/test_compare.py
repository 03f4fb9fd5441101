"""Which snapshots a comparison takes, and what it makes of data that only one of them has."""

import pyarrow.parquet as pq

from tests.client.samples import SEARCH, SEARCH_TOML, events, pairs_of, with_column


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
