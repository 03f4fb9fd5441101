"""Events, snapshots and results that are carried to another search or process."""

import pickle

import corrow
import pyarrow as pa
import pyarrow.csv
import pytest
from corrow.config import Config

EPOCH = 1_700_000_000 * 10**9


@pytest.fixture
def snapshot(db):
    events = {"time": [EPOCH + k for k in range(6)], "run": [1, 1, 1, 2, 2, 2], "event": [0, 1, 2] * 2}
    return db.load(events | {"raw": [bytes([k]) for k in range(6)]})


def test_events_come_from_any_table(snapshot, tmp_path):
    def found(events):
        return [time - EPOCH for time in snapshot.search(events=events).table["prompt_time"].to_pylist()]

    table = pa.table({"run": [2, 1, 2], "event": [1, 0, 1]})
    pyarrow.csv.write_csv(table, tmp_path / "picks.csv")
    for events in table, table.to_pydict(), table.to_pandas(), tmp_path / "picks.csv":
        assert found(events) == [0, 4]
    assert found(table[:0]) == []
    assert found(snapshot.search(prompt="run == 1 and event == 2", window=[0, 1])) == [2, 3]
    assert snapshot.search(events=table).search["events"] == {"1": [0], "2": [1]}
    assert snapshot.sweep([{"events": table}, {"events": table[:1]}]) == [2, 1]
    with pytest.raises(corrow.InputError, match="no `run`"):
        found(table.drop_columns("run"))


def test_a_pickle_works_again_and_holds_no_token(snapshot, cluster):
    part = snapshot.search(window=[0, 1]).part(1, 2)
    pickled = pickle.dumps((snapshot, part))
    assert Config.read(cluster.config).token.encode() not in pickled
    same, same_part = pickle.loads(pickled)
    assert same == snapshot == same_part.snapshot
    assert same.count() == 6
    assert same_part.table == part.table
    assert list(same_part.fetch()) == list(part.fetch())
    same.db.close()
    same_part.snapshot.db.close()


def test_a_saved_result_is_pickled_without_a_cluster(snapshot, tmp_path, monkeypatch):
    snapshot.search().save(tmp_path / "all.parquet")
    monkeypatch.delenv("CORROW_CONFIG", raising=False)
    assert len(pickle.loads(pickle.dumps(corrow.read_result(tmp_path / "all.parquet").part(0, 2)))) == 3


def test_pickled_parts_are_about_as_large_as_the_whole(db):
    count = 40_000
    events = {"time": range(EPOCH, EPOCH + 1000 * count, 1000), "raw": [b"%d" % row for row in range(count)]}
    result = db.load(pa.table(events), set=["run = 1", "event = row"]).search(window=["0 ns", "1 us"])
    pickles = [pickle.dumps(result.part(index, 50)) for index in range(50)]
    assert sum(len(batch) for each in pickles for batch in pickle.loads(each).fetch()) == count
    assert sum(map(len, pickles)) < 1.5 * len(pickle.dumps(result))
