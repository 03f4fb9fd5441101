"""What stored format 6 added. If a test here fails, mend the code, never the fixture."""

from pathlib import Path

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests import reference
from tests.counters import total
from tests.declarations import scanned
from tests.extents import fragments
from tests.formats.stored import Stored, check_rows_and_records
from tests.waiting import eventually

DETECTORS, OWNERS = (Path(__file__).with_name(f"{name}-6.tar.xz") for name in ("format", "owners"))
PAIRS = {"prompt": "energy > 3", "delayed": "energy > 2", "window": [0, "1 ms"]}
MUON = "(flags & 1) != 0"


@pytest.fixture(scope="module")
def converted(tmp_path_factory):
    with Stored(DETECTORS, tmp_path_factory.mktemp("stored")).running() as stored:
        db = stored.cluster.connect()
        db.snapshot()  # It waits for the recovery.
        db.action("finalise", release=corrow.__version__)
        eventually(lambda: db.status()["upgrade"]["to_convert"]["segments"] == 0)
        yield stored


def latest(stored, dataset):
    *_, (snapshot, _, events) = stored.snapshots(dataset)
    return snapshot, events


@pytest.mark.parametrize("has_backup", [True, False])
def test_friends_deletions_and_late_batches_remain(tmp_path, has_backup):
    with Stored(OWNERS, tmp_path).running(has_backup, converts=False) as stored:
        connect = stored.cluster.connect
        connect().snapshot()  # It waits for the recovery.
        stored.check_snapshots()
        assert any(name.startswith("daq.late-") for name in stored.contents["datasets"])

        snapshot, events = latest(stored, "main")
        added, friends = pq.read_table(tmp_path / "friends.parquet"), ["ana.reco", "ana.psd@paper"]
        assert len(events["time"].unique()) < len(events)  # So its reprocessing needs a key.
        with pytest.raises(corrow.InputError, match="corrow vouch 1 --key"):
            snapshot.search(friends=friends)
        assert connect().vouch(1, key=["x", "y", "z"]) == []
        rows = snapshot.search(friends=friends).table
        for name in added.column_names:
            assert np.array_equal(rows[f"prompt_{name}"], added[name], equal_nan=True)
        moved = events.select(["time", "run", "event", "energy"])
        for axis in "xyz":
            moved = moved.append_column(axis, added[f"{axis}2"])
        close = PAIRS | {"where": "distance < 0.7 m"}
        found = snapshot.search(**close, friends=friends, position=["x2", "y2", "z2"]).table["prompt_event"]
        assert found.to_pylist() == reference.search(moved, close)["prompt_event"].to_pylist()
        assert len(found) > snapshot.count(**close)

        own, gone = connect("ana.own"), connect("ana.gone")
        assert own.tags() == stored.contents["datasets"]["ana.own"]["tags"]
        eventually(lambda: stored.contents["usage"].items() <= own.usage().items())
        for db, expired in zip([own, own, gone], stored.contents["expired"], strict=True):
            with pytest.raises(corrow.InputError, match="expired"):
                db.snapshot(expired).count()
        with pytest.raises(corrow.InputError, match="expired"):
            own.revert(3, 1)
        with pytest.raises(corrow.ConflictError):
            own.snapshot().tag("draft")
        with pytest.raises(corrow.InputError):
            gone.snapshot()
        assert connect().expire(0)["snapshots"] == 0  # The friend's tag holds the first.
        assert connect("ana.psd").expire(0)["snapshots"] == 2


def test_an_owner_keeps_her_rights_and_her_quota(tmp_path):
    with Stored(OWNERS, tmp_path).running(converts=False) as stored:
        own, table = stored.connect_as("ana", "ana.own"), stored.version("ana.own", 1, 1)
        assert own.load(table).runs == {1: 1, 3: 2}
        usage = own.usage()
        assert usage["index_bytes"] < usage["owned_bytes"] < usage["quota"] == 200_000
        large = table.drop_columns("raw").append_column("raw", pa.array([bytes(3000)] * len(table)))
        with pytest.raises(corrow.ConflictError, match="quota"):
            own.reprocess(large)
        with pytest.raises(corrow.DeniedError):
            stored.connect_as("ana", "other").load(table)


def test_a_pack_of_tiny_records_names_their_events(tmp_path):
    stored = Stored(DETECTORS, tmp_path)
    for each in fragments(tmp_path):
        if [each.volume, each.object] == stored.contents["datasets"]["burst"]["segment"]:
            each.erase()
    assert any(b"\xff" * 4 in each.read()[32:48] for each in fragments(tmp_path) if each.is_raw)  # Spread.
    with stored.running(converts=False):
        db, events = stored.cluster.connect("burst"), stored.version("burst", 1, 1)
        snapshot = db.snapshot()
        eventually(lambda: db.status()["redundancy"]["degraded_volumes"] == 1)
        db.action("write_off")
        assert list(snapshot.losses()) == [{"run": 1, "events": len(events), "records": 0}]
        check_rows_and_records(db.reprocess(events.drop_columns("raw"), trust_numbers=True), events)


def test_converted_segments_have_skims_again(converted):
    (snapshot, events), search = latest(converted, "burst"), {"prompt": MUON}
    expected = reference.search(events.drop_columns("raw"), search)
    assert len(expected) > 5
    before = total(snapshot.db, "skim_rows_searched")

    def is_served_by_a_skim():  # A node's layout may lag for a moment.
        reference.assert_same(snapshot.search(**search).table, expected)
        return total(snapshot.db, "skim_rows_searched") > before

    eventually(is_served_by_a_skim)


@pytest.fixture
def finalised(tmp_path):
    with Stored(DETECTORS, tmp_path).running() as stored:
        db = stored.cluster.connect()
        db.snapshot()  # It waits for the recovery.
        db.action("finalise", release=corrow.__version__)
        yield stored


def test_stored_presences_show_a_silent_module(finalised):
    snapshot, events = latest(finalised, "modules")
    times = events["time"].to_numpy()[events["module"].to_numpy() == 3]
    silence = max(times[1:] - times[:-1])
    quality = {"longest_gap": "0.5 s", "parts": {"module": [3]}}
    with pytest.raises(corrow.InputError, match="has no event for"):
        snapshot.live_time(prompt="module == 3", quality=quality)
    (row,) = snapshot.live_time(prompt="module == 3", quality=scanned(snapshot, quality)).to_pylist()
    assert row["recorded"] - row["live"] == pytest.approx(silence + 1, abs=0)
