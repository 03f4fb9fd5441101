"""Each operation that the server has is refused to those without the right, unless it is listed here."""

import json
import re

import pyarrow as pa
import pytest
from corrow import DeniedError, InputError
from corrow.wire import Call, encode

# These leave out what is hidden, or name no dataset.
FOR_THE_BARRED = {"revision", "datasets", "requests", "status", "cancel", "fetch", "holders"}
FOR_READERS = FOR_THE_BARRED | {"snapshot", "runs", "losses", "tags", "renumbered", "ranges"}
FOR_READERS |= {"log", "changes", "readers", "usage", "published", "search", "stored_values"}


def act(db, name):
    return db.action(name)


def upload(db, name):
    request = encode({"op": name, "dataset": db.dataset})
    return list(Call(db.gateways.responsive()).upload(request, pa.schema([]), []))


def download(db, name):
    return list(Call(db.gateways.responsive()).download(encode({"op": name, "dataset": db.dataset})))


def all_calls(db):
    for send in act, upload, download:
        with pytest.raises(InputError, match="there are") as error:
            send(db, "?")
        yield from ((send, name) for name in re.findall(r'"(\w+)"', str(error.value)))


def not_denied(calls, db):
    """With each one's answer or error."""
    said = {}
    for send, name in calls:
        try:
            said[name] = json.dumps(send(db, name), default=str)
        except InputError as error:
            if not isinstance(error, DeniedError):
                said[name] = str(error)
    return said


def test_each_call_needs_its_right(db, snapshot, user):
    calls = list(all_calls(db))
    assert {"untag", "load", "search"} < {name for _, name in calls}
    reader, owner, writer, leaver = user(), user(write=db.dataset), user("write"), user("admin")
    assert not_denied(calls, reader).keys() == FOR_READERS

    db.remove_user(leaver.name)
    assert not_denied(calls, leaver) == {}

    db.restrict([])
    for barred in reader, owner, writer:
        said = not_denied(calls, barred)
        assert said.keys() <= FOR_THE_BARRED
        assert db.dataset not in str(said)
