"""A restore numbers the catalog's records anew, while a write may be between two tries."""

import corrow
import pytest

from tests.catalog.test_recovery import back_up, lose_the_catalog, restore
from tests.ingest.events import assert_holds, time_at
from tests.ingest.test_late_tries import VERSIONS, first_try_fails


@pytest.fixture
def own(make_cluster):
    return make_cluster(5)


@pytest.fixture
def db(own):
    with own.connect(timeout=600) as database:  # One call spans a whole restore.
        yield database


@pytest.mark.parametrize(
    "write",
    [lambda db: db.reprocess(VERSIONS[2]), lambda db: db.trim(1, time_at(VERSIONS[1], 15))],
    ids=["reprocess", "trim"],
)
def test_a_run_that_nobody_changed_is_replaced(own, db, write):
    back_up(own)()
    db.load(VERSIONS[1])

    def meanwhile():
        lose_the_catalog(own)
        restore(own)

    with first_try_fails(meanwhile, after_its_commit=False):
        assert write(db).runs == {1: 2}


def test_a_version_that_was_saved_after_the_restore_stays(own, db):
    db.load(VERSIONS[1])
    for number in range(200):  # Takes the catalog's revision beyond any that the restored one reaches.
        db.add_user(f"user{number}")

    def meanwhile():
        lose_the_catalog(own)
        restore(own, has_backup=False)
        db.reprocess(VERSIONS[2])

    with (
        first_try_fails(meanwhile, after_its_commit=False),
        pytest.raises(corrow.ConflictError, match="became version 2"),
    ):
        db.reprocess(VERSIONS[3])
    assert_holds(db.snapshot(), VERSIONS[2])


@pytest.mark.parametrize("version", [1, 2], ids=["an earlier version", "the current one"])
def test_a_revert_whose_answer_was_lost_is_not_carried_out_again(own, db, version):
    db.load(VERSIONS[1])
    db.reprocess(VERSIONS[2])

    def meanwhile():
        db.reprocess(VERSIONS[3])
        lose_the_catalog(own)
        restore(own, has_backup=False)

    with first_try_fails(meanwhile, after_its_commit=True):
        assert_holds(db.revert(1, version), VERSIONS[version])
    assert_holds(db.snapshot(), VERSIONS[3])


def test_a_run_is_closed_again_only_by_the_writer_that_closed_it(own, db):
    db.action("open_run", run=1, writer="first")
    run = db.open_run(1)
    run.append(VERSIONS[1], until=time_at(VERSIONS[1], -1) + 1)
    closed = db.action("close_run", **run._names)
    db.reprocess(VERSIONS[2])
    lose_the_catalog(own)
    restore(own, has_backup=False)
    assert db.action("close_run", **run._names) == closed
    with pytest.raises(corrow.ConflictError, match="closed"):
        db.action("close_run", run=1, writer="first")
