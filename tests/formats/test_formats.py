"""This release opens all that earlier ones stored. If a test here fails, mend the code, never the fixture."""

from pathlib import Path

import corrow
import pytest
from cryptography import x509

from tests import reference
from tests.extents import volume_of
from tests.formats.make_fixture import total
from tests.formats.stored import Stored, check_rows_and_records
from tests.waiting import eventually

pytestmark = pytest.mark.early
ARCHIVES = sorted(Path(__file__).parent.glob("format-*.tar.xz"))
BY_080 = Path(__file__).with_name("by_0.8.0-6.tar.xz")
ON_TIME = {
    "window": [0, "1 ms"],
    "vetoes": [{"events": "(flags & 1) != 0", "window": ["prompt - 50 ms", "prompt"]}],
}
ENERGETIC = {"prompt": "energy > 1", "delayed": "energy > 1"}
# Formats 1 and 2 have copies of rows for these, which must not be counted twice.
SEARCH_BY_SKIM = {
    "neighbours": ON_TIME | {"where": "distance < 3 m"},
    "high-band neighbours": ON_TIME | ENERGETIC | {"where": "distance < 3 m"},
    "close neighbours": ON_TIME | ENERGETIC | {"where": "distance < 1.5 m"},
    "flagged": {"prompt": "(flags & 1) != 0"},
    "core": {"prompt": "energy > 1 and r < 8 m"},
}


@pytest.fixture(scope="module", params=[*ARCHIVES, BY_080], ids=lambda path: path.name)
def stored(request, tmp_path_factory):
    with Stored(request.param, tmp_path_factory.mktemp("stored")).running(converts=False) as opened:
        yield opened


def test_there_is_a_fixture_for_each_format():
    assert [archive.name for archive in ARCHIVES] == [f"format-{number}.tar.xz" for number in range(1, 9)]


def test_every_snapshot_has_its_runs_rows_and_records(stored):
    stored.check_snapshots()


@pytest.mark.parametrize("skim", SEARCH_BY_SKIM)
def test_old_segments_are_searched_rightly(stored, skim):
    search = SEARCH_BY_SKIM[skim]
    for snapshot, _, events in stored.snapshots("main"):
        expected = reference.search(events.drop_columns("raw"), search)
        assert len(expected) > 5
        reference.assert_same(snapshot.search(**search).table, expected)


def test_tags_and_users_remain(stored):
    for dataset, contents in stored.contents["datasets"].items():
        db = stored.cluster.connect(dataset)
        assert db.tags() == contents["tags"] == {tag: db.snapshot(tag).id for tag in contents["tags"]}
    users = stored.contents["users"]
    assert db.users() == {"admin": "admin"} | {
        name: user["role"] for name, user in users.items() if user["role"]
    }
    for name, user in users.items():
        if user["role"]:
            assert stored.connect_as(name).tags()
        else:
            with pytest.raises(corrow.DeniedError):
                stored.connect_as(name).tags()


@pytest.mark.parametrize("suffix", ["parquet", "arrow", "root", "csv"])
def test_a_saved_result_is_found_again_with_the_same_addresses(stored, suffix):
    saved = corrow.read_result(stored.folder / "results" / f"pairs.{suffix}", stored.cluster.connect())
    assert len(saved) > 5
    reference.assert_same(saved.snapshot.search(**saved.search).table, saved.table)


def test_scrubbing_finds_every_fragment_sound(stored):
    db = stored.cluster.connect()
    if "stranded" in stored.contents["datasets"]:  # Its former holder is back, and gives up the last copy.
        eventually(lambda: db.status()["redundancy"]["degraded_volumes"] == 0)

    def has_reread_its_disk(node):
        if not (counters := node["counters"]):
            return False
        held = counters["index_bytes_stored"] + counters["raw_bytes_stored"]
        return not node["volumes"] or counters.get("scrub_bytes_read", 0) > held

    eventually(lambda: all(map(has_reread_its_disk, db.status()["nodes"])))
    assert total(db, "fragments_lost") == db.status()["redundancy"]["degraded_volumes"] == 0


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_parity_rebuilds_the_records_and_writing_goes_on(archive, tmp_path):
    stored = Stored(archive, tmp_path)
    # Formats 1 and 2 have a folder for each volume, and later ones an extent for each slot.
    coded = {path.parent.name for path in tmp_path.glob("node-*/data/objects/*/*/*.9")}
    lost = [path for volume in coded for path in tmp_path.glob(f"node-*/data/objects/*/{volume}/*.[012]")]
    for last in tmp_path.glob("node-*/data/objects/*/extents/*.9.extent"):
        lost += tmp_path.glob(f"node-*/data/objects/*/extents/{volume_of(last):016x}.[012].*")
    assert lost
    for path in lost:
        path.unlink()

    with stored.running(converts=False):
        for dataset in ("types", "main"):
            snapshots = list(stored.snapshots(dataset))
            for snapshot, _, events in snapshots:
                check_rows_and_records(snapshot, events)

        db = snapshot.db
        *closed, live = snapshot.describe_runs()
        for run in closed:  # The stored digests still recognise the same content.
            assert db.load(stored.version("main", run["run"], run["version"])) == snapshot
        assert db.revert(2, 3).runs[2] == 3
        with db.open_run(live["run"]) as writer:
            assert writer.watermark == snapshot.watermark
            writer.append(stored.version("main", live["run"], 1), until=snapshot.watermark + 1)
        check_rows_and_records(db.revert(2, 2), events)

        unfinished = stored.cluster.connect("unfinished")
        with pytest.raises(corrow.InputError):
            unfinished.snapshot()
        assert unfinished.load({"time": [1], "run": [1], "event": [1]}, set="time = time * 1 ns").count() == 1


@pytest.mark.parametrize("archive", [*ARCHIVES, BY_080], ids=lambda path: path.name)
def test_it_reaches_this_release_and_its_segments_are_converted(archive, tmp_path):
    with Stored(archive, tmp_path).running() as stored:
        db = stored.cluster.connect()
        db.snapshot()  # It waits for the recovery.
        if stored.format == 7:  # The release before must still read all.
            assert db.status()["upgrade"]["to_convert"]["segments"] == total(db, "rows_converted") == 0
        if stored.format < 8:
            assert db.status()["upgrade"]["next"] == corrow.__version__
            db.action("finalise", release=corrow.__version__)
        assert db.status()["upgrade"]["finalised"] == corrow.__version__
        eventually(lambda: db.status()["upgrade"]["to_convert"] == {"segments": 0, "rows": 0})
        assert (total(db, "rows_converted") > 0) == (stored.format < 8)

        for dataset in stored.contents["datasets"]:
            for snapshot, _, events in stored.snapshots(dataset):
                check_rows_and_records(snapshot, events)
        saved = corrow.read_result(stored.folder / "results/pairs.parquet", db)
        reference.assert_same(saved.snapshot.search(**saved.search).table, saved.table)


def test_a_write_off_and_the_removal_of_a_user_remain(tmp_path):
    with Stored(Path(__file__).with_name("removals-2.tar.xz"), tmp_path).running() as stored:
        db = stored.cluster.connect()
        with pytest.raises(corrow.ConflictError, match="was removed with this token"):
            db.action("add_user", name="gone", role="admin", token=stored.contents["users"]["gone"]["token"])

        eventually(lambda: db.status()["redundancy"]["degraded_volumes"] == 0)
        assert db.status()["redundancy"]["written_off_objects"] == 2
        eventually(lambda: db.status()["upgrade"]["to_convert"]["segments"] == 0)
        *_, (snapshot, _, events) = stored.snapshots("main")
        assert list(snapshot.losses()) == [
            {"run": 1, "events": 60, "records": 0},
            {"run": 2, "events": 0, "records": 58},
        ]
        with pytest.raises(corrow.ConflictError, match="written off"):
            snapshot.search(runs=[1])
        restored = db.reprocess(events)
        assert restored.runs == {1: 2, 2: 2, 3: 1}
        check_rows_and_records(restored, events)


def test_what_only_the_memos_know_comes_back(tmp_path):
    with Stored(Path(__file__).with_name("memos-5.tar.xz"), tmp_path).running() as stored:
        db = stored.cluster.connect()
        *_, (snapshot, _, events) = stored.snapshots("main")
        assert db.snapshot() == snapshot  # It waits for the recovery.
        check_rows_and_records(snapshot, events)
        assert db.tags() == {"paper": snapshot.id}
        assert set(db.users()) == {"admin", "ana", "daq", "ops"}
        assert [node["id"] for node in db.status()["nodes"]] == list(range(7))

        def refused():
            listed = x509.load_pem_x509_crl((stored.cluster.nodes[0].data / "etcd/revoked.pem").read_bytes())
            return {entry.serial_number for entry in listed}

        eventually(lambda: refused() == {int(serial, 16) for serial in stored.contents["revoked"]})
