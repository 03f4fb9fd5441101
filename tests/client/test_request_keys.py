"""A key that an operation would ignore is refused, whatever client sends it."""

import corrow
import pytest
from corrow.wire import Call, encode

from tests.declarations import STEADY
from tests.ingest.events import make_run, time_at

EVENTS = make_run(1, 100)


def search(db, **keys):
    """The metadata of each batch."""
    request = {"op": "search", "dataset": db.dataset, "search": {}, **keys}
    return [note for _, note in Call(db.gateways.responsive()).download(encode(request))]


def upload(db, events, **keys):
    request = encode({"dataset": db.dataset, **keys})
    return list(Call(db.gateways.responsive()).upload(request, events.schema, events.to_batches()))[-1]


def test_a_misspelt_dry_run_saves_nothing(db):
    with pytest.raises(corrow.InputError, match="'load' takes no key `dryrun`"):
        upload(db, EVENTS, op="load", dryrun=True)
    assert db.load(make_run(2, 10)).count() == 10


def test_a_misspelt_snapshot_is_not_the_latest(db):
    first = db.load(EVENTS).id
    with pytest.raises(corrow.InputError, match="Did you mean `snapshot`"):
        search(db, snapshto=first)
    for action, keys in {"snapshot": {}, "runs": {}, "losses": {"run": 1}, "tag": {"name": "t"}}.items():
        with pytest.raises(corrow.InputError, match="Did you mean `snapshot`"):
            db.action(action, snapshto=first, **keys)
    assert db.tags() == {}


def test_the_key_of_another_operation_is_refused(db):
    first = db.load(EVENTS).id
    with pytest.raises(corrow.InputError, match="'trim' takes no key `dry_run`"):
        db.action("trim", run=1, until=time_at(EVENTS, 50), dry_run=True)
    with pytest.raises(corrow.InputError, match="'write_off' takes no key `node`"):
        db.action("write_off", node=1, undo=True)
    assert db.snapshot().id == first

    events, writer = make_run(2, 10), {"run": 2, "writer": "daq"}
    db.action("open_run", **writer)
    with pytest.raises(corrow.InputError, match="'append' takes no key `dry_run`"):
        upload(db, events, op="append", until=time_at(events, -1) + 1, dry_run=True, **writer)
    assert db.snapshot().count() == 100


def test_a_later_client_can_name_the_keys_that_may_be_ignored(db):
    db.load(EVENTS)
    assert db.action("snapshot", hint=1, ignorable=["hint"])["rows"] == 100
    with pytest.raises(corrow.InputError, match="no key `other`"):
        db.action("snapshot", hint=1, other=1, ignorable=["hint"])


@pytest.mark.parametrize("output", ["count", "cut_flow", "live_time", "rates"])
def test_only_rows_can_be_split_and_other_outputs_start_over(db, output):
    whole = {"snapshot": db.load(make_run(1, 200)).id, "output": output, "search": {"quality": STEADY}}
    for key, value in {"until": 50, "cursor": "50.0"}.items():
        with pytest.raises(corrow.InputError, match=f"{key}: only rows can be split"):
            search(db, **whole, **{key: value})
    notes = search(db, **whole)
    for cursor in {note["cursor"] for note in notes}:
        assert search(db, **whole, cursor=cursor)[-1]["report"] == notes[-1]["report"]


@pytest.mark.parametrize(
    ("output", "key", "value"),
    [("count", "weight", "2"), ("rates", "weight", "2"), ("count", "volume", "r < 1 m"), ("rows", "dt", 0)],
)
def test_the_option_of_another_output_is_refused(db, output, key, value):
    db.load(EVENTS)
    with pytest.raises(corrow.InputError, match=f"options.{key}: this goes only with"):
        search(db, output=output, options={key: value})
