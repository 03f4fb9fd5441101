"""Runs that release 0.8.0 reprocessed, with friends and saved results from before that."""

from pathlib import Path

import pytest
from corrow import InputError, catalog, cli

from tests.catalog import probes
from tests.formats.stored import Stored
from tests.friends.test_following import copy_energy, followed
from tests.waiting import eventually

ARCHIVE = Path(__file__).with_name("numberings-7.tar.xz")


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    with Stored(ARCHIVE, tmp_path_factory.mktemp("old")).running() as own:
        yield own


def picked(stored, name):
    result = stored.folder / "results" / f"{name}.parquet"
    return stored.cluster.connect(name).snapshot().search(events=result).table["prompt_energy"].to_pylist()


def check_answers(stored, name):
    snapshot = stored.cluster.connect(name).snapshot()
    assert followed(snapshot, f"{name}.mine") == set(range(30 if name == "trimmed" else 40))
    assert picked(stored, name) == [24, 27]
    records = snapshot.fetch(stored.folder / "results" / f"{name}.parquet")
    assert [raw for batch in records for raw in batch["raw"].to_pylist()] == [b"24", b"27"]


def check_refusals(stored, name):
    assert followed(stored.cluster.connect(name).snapshot(), f"{name}.mine") is None
    with pytest.raises(InputError, match=f"`corrow vouch 1 --since 1 --dataset {name}`"):
        picked(stored, name)


@pytest.mark.parametrize("name", ["calibrated", "shifted", "trusted", "grown", "with_records", "trimmed"])
def test_they_give_their_answers_unasked(stored, name):
    check_answers(stored, name)


@pytest.mark.parametrize(
    ("name", "word"),
    [
        ("tied", ["--key", "module"]),
        ("shifted_with_records", ["--since", "1"]),
        ("expired", ["--since", "1"]),
    ],
)
def test_what_the_rule_can_not_show_waits_for_the_owner(stored, name, word):
    check_refusals(stored, name)
    cli.run(["--config", str(stored.cluster.config), "vouch", "1", *word, "--dataset", name])
    check_answers(stored, name)


@pytest.mark.parametrize("name", ["traded", "slipped"])
def test_no_key_makes_other_events_pass(stored, name):
    check_refusals(stored, name)
    assert stored.cluster.connect(name).vouch(1, key="module") == [1]
    check_refusals(stored, name)

    snapshot, mine = stored.cluster.connect(name).snapshot(), stored.cluster.connect(f"{name}.mine")
    with pytest.raises(InputError, match="renumbered"):
        mine.add_columns({"run": [1], "event": [0], "other": [1]}, of=snapshot)
    copy_energy(mine, snapshot, replace=True)
    assert len(followed(snapshot, mine.dataset)) == 40


def test_an_expiry_checks_first_and_a_restore_from_the_disks_alone_keeps_the_outcome(tmp_path):
    with Stored(ARCHIVE, tmp_path).running(has_backup=False) as stored:
        db = stored.cluster.connect("calibrated")
        db.expire(0, yes=True)
        eventually(lambda: db.usage()["to_free"] == 0)
        check_answers(stored, "calibrated")
        stored.cluster.down()
        catalog.restore(stored.cluster, None)
        probes.agree(stored.cluster)
        check_answers(stored, "calibrated")
