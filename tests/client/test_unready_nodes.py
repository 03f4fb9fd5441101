"""The status, and the commands that wait on it, go round a node that answers but is of no use."""

import pytest
from corrow.cli.waiting import await_status
from corrow.config import Config
from corrow.database import Database
from corrow.deploy.authority import new_authority
from corrow.gateways import Gateways

STARTING = {"ready": False, "kept_out": [], "catalog": {"quorum": True}}
READY = STARTING | {"ready": True, "nodes": []}
CUT_OFF = READY | {"catalog": {"quorum": False}}
WITHOUT_VOTE = READY | {"ready": False}


@pytest.fixture
def answering(monkeypatch):
    """A connection whose nodes give these statuses, in the order in which it would choose them."""

    def connect(*statuses):
        addresses = [f"127.0.0.1:{port}" for port in range(1, len(statuses) + 1)]
        db = Database(Config(addresses, "token", new_authority("test").certificate), "main", 5)
        answers = {db.gateways.pick([], at): status | {"node": at} for at, status in enumerate(statuses)}
        monkeypatch.setattr(Gateways, "read", lambda self, *_, **__: answers[self.pick([])])
        return db

    return connect


def test_the_status_is_that_of_a_ready_node(answering):
    assert answering(STARTING, WITHOUT_VOTE, READY).status()["node"] == 2


def test_if_none_is_ready_it_is_the_fullest(answering):
    assert answering(STARTING, WITHOUT_VOTE, STARTING).status()["node"] == 1


@pytest.mark.parametrize("useless", [[STARTING] * 4, [CUT_OFF]], ids=["starting", "cut off"])
def test_waiting_turns_to_another_node(answering, useless):
    assert await_status(answering(*useless, READY), lambda _: None, timeout=5)["node"] == len(useless)
