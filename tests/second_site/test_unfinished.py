"""What an import that has not ended, or a copy that was emptied, must not cause."""

import time
from contextlib import suppress

import corrow
import pytest

T0 = 1_700_000_000 * 10**9


def events(run, energy=1.0):
    return {"run": [run], "event": [0], "time": [T0 + run], "energy": [energy], "raw": [b"abc"]}


@pytest.fixture
def copy(db):
    return db._for_dataset(f"{db.dataset}.copy")


def test_a_snapshot_ages_from_the_switch(db, copy, tmp_path):
    db.load([events(1), events(2)])
    db.export(tmp_path)
    copy.import_from(tmp_path, name=db.dataset)
    db.reprocess([events(1, 2.0), events(2, 2.0)])
    db.export(tmp_path)
    assert not copy.import_from(tmp_path, name=db.dataset, part=(0, 2))["complete"]
    used = copy.snapshot()
    time.sleep(20)  # The unseen changes grow older than the age below.
    began = time.time_ns()
    assert copy.import_from(tmp_path, name=db.dataset)["complete"]
    copy.expire(f"{time.time_ns() - began + 15 * 10**9} ns", yes=True)
    assert used.count(prompt="energy == 1") == 2


def test_a_restricted_dataset_is_hidden_from_its_first_import_on(db, copy, tmp_path):
    db.restrict([])
    db.load([events(1), events(2)])
    db.export(tmp_path)
    assert not copy.import_from(tmp_path, name=db.dataset, part=(0, 2))["complete"]
    with (
        corrow.Database(db.add_user(db.dataset), copy.dataset, 60) as other,
        pytest.raises(corrow.DeniedError),
    ):
        other.usage()


def test_an_older_export_brings_back_no_unpublished_version(db, copy, tmp_path):
    (table := tmp_path / "cal.csv").write_text("run,scale\n1,1.5\n")
    for _ in range(2):
        db.publish(db.dataset, table)
    db.export(tmp_path / "monday")
    db.unpublish(f"{db.dataset}@1")
    db.export(tmp_path / "tuesday")
    for day in "monday", "tuesday":
        copy.import_from(tmp_path / day, name=db.dataset)
    copy.unpublish(f"{copy.dataset}@2")
    with suppress(corrow.ConflictError):
        copy.import_from(tmp_path / "monday", name=db.dataset)
    assert copy.published(copy.dataset) == []


def test_an_empty_copy_can_be_exported(db, copy, tmp_path):
    db.load(events(1))
    db.delete(1, yes=True)
    for source, target in (db, copy), (copy, db._for_dataset(f"{db.dataset}.third")):
        source.export(tmp_path)
        target.import_from(tmp_path, name=source.dataset)
    assert target.snapshot().runs == {}
    db.load(events(2))
    for source, each in (db, copy), (copy, target):
        source.export(tmp_path)
        each.import_from(tmp_path, name=source.dataset)
    assert target.snapshot().count() == 1
