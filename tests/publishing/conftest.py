import uuid
from contextlib import ExitStack

import pytest
from corrow import Database

from tests.friends.events import events


@pytest.fixture
def snapshot(db):
    return db.load([events(run, raw=True) for run in (1, 2, 3)])


@pytest.fixture
def file(tmp_path):
    """`file("dq.toml", text)` writes it, and gives its path."""

    def write(name, text):
        (tmp_path / name).write_text(text)
        return tmp_path / name

    return write


@pytest.fixture
def url(db, file):
    """Publishes such a file under a name of this test's own, and gives the URL without a version."""

    def publish(name, text):
        own = f"{db.dataset}.{name.partition('.')[0]}"
        db.publish(own, file(name, text))
        return f"corrow://{own}"

    return publish


@pytest.fixture
def user(db):
    """`user(role, write=...)` connects a new user to the dataset of `db`. It has their `name`."""
    with ExitStack() as connections:

        def add(role="read", name=None, **rights):
            name = name or uuid.uuid4().hex
            own = connections.enter_context(Database(db.add_user(name, role, **rights), db.dataset, 60))
            own.name = name
            return own

        yield add
