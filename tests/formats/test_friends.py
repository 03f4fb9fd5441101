"""Friends and tags that release 0.7.0 stored, without the records of their types, calls and descent."""

import json
import re
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pytest
from corrow import InputError
from corrow.config import Config
from corrow.wire import Node
from pyarrow import flight

from tests.extents import fragments
from tests.formats.test_formats import Stored
from tests.friends.events import START, events, scores, values
from tests.friends.test_following import TIMES, followed
from tests.waiting import eventually

ARCHIVE = Path(__file__).with_name("friends-7.tar.xz")


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    with Stored(ARCHIVE, tmp_path_factory.mktemp("old")).running(converts=False) as own:
        yield own


def test_values_come_back_and_more_can_be_added(stored):
    snapshot, mine = stored.cluster.connect("types").snapshot(), stored.cluster.connect("types.mine")
    with pytest.raises(InputError, match=f"can't hold {2**63}: replace that one"):
        values(snapshot, mine.dataset)
    cuts = {"psd > 0": 4, "(ticks & 1) == 1": 3, "label < 0": 1}
    assert {cut: snapshot.count(prompt=cut, friends=[mine.dataset]) for cut in cuts} == cuts
    with pytest.raises(InputError, match="no type holds"):
        mine.add_columns(scores(2, [1], ticks=0.5), of=snapshot)
    mended = mine.add_columns(scores(1, [0], broken=1), of=snapshot, replace=True)
    expected = {"psd": [0.5, 0.5, 0.5, 0.1], "ticks": [START + 1] * 3, "label": [1, 1, 1, 1, -1]}
    expected["broken"] = expected["label"]
    assert {name: list(values(snapshot, mended, name).values()) for name in expected} == expected


def test_parts_are_converted_and_a_friend_in_use_follows_them(tmp_path):
    stored = Stored(ARCHIVE, tmp_path)
    old = {each for each in fragments(tmp_path) if re.search(b"has\t0.*CRWS", each.read(), re.DOTALL)}
    assert old
    with stored.running(sweep_grace_seconds=1, cache_bytes=1):
        db = stored.cluster.connect("types")
        snapshot = db.snapshot()
        cuts = {"psd > 0": 4, "(ticks & 1) == 1": 3, "label < 0": 1}
        assert {cut: snapshot.count(prompt=cut, friends=["types.mine"]) for cut in cuts} == cuts
        eventually(lambda: db.status()["upgrade"]["to_convert"]["segments"] == 0)
        eventually(lambda: old.isdisjoint(fragments(tmp_path)))
        assert {cut: snapshot.count(prompt=cut, friends=["types.mine"]) for cut in cuts} == cuts


@pytest.mark.parametrize("has_backup", [True, False])
def test_an_old_tag_holds_the_snapshots_from_before_the_upgrade_and_no_others(tmp_path, has_backup):
    with Stored(ARCHIVE, tmp_path).running(has_backup=has_backup) as stored:
        for name, paper in stored.contents["papers"].items():
            db = stored.cluster.connect(name)
            for run in 5, 6:
                db.load(events(run))
            assert db.expire(0, yes=True)["snapshots"] == 1
            assert values(db.snapshot(paper), f"{name}.mine@paper") == {(1, 1): 0.5}


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("reused", None),
        ("sparse", None),
        ("restored", set(TIMES[:35])),
        ("calibrated", set(TIMES)),
        ("trimmed", set(TIMES[:30])),
        ("slipped", None),
        ("forgotten", None),
    ],
)
def test_a_friend_follows_only_its_own_events(stored, name, expected):
    """Each of these runs has gained events after losing some, or has no earlier version left to compare."""
    db = stored.cluster.connect(name)
    assert followed(db.snapshot(), f"{name}.mine") is None
    if expected:
        db.vouch(1, since=1)
        assert followed(db.snapshot(), f"{name}.mine") == expected


def test_a_search_sends_heartbeats_while_old_versions_are_compared_even_if_cancelled(tmp_path):
    with Stored(ARCHIVE, tmp_path).running() as stored:
        cluster, config = stored.cluster, Config.read(stored.cluster.config)
        own, mine = (cluster.connect(name).snapshot().id for name in ("slipped", "slipped.mine"))
        client = Node(cluster.nodes[0].address, config).client
        headers = [(b"authorization", f"Bearer {config.token}".encode())]
        options = flight.FlightCallOptions(headers=headers, timeout=60)

        def search(**scope):
            request = {"op": "search", "dataset": "slipped", "snapshot": own}
            request["search"] = {"friends": [f"slipped.mine@{mine}"], **scope}
            return client.do_get(flight.Ticket(json.dumps(request)), options)

        search(runs=[]).read_all()  # Now it knows the snapshots.
        with ExitStack() as paused:
            for node in cluster.nodes[1:]:  # So the comparison waits.
                node.pause()
                paused.callback(node.resume)
            reader = search()
            first, second = reader.read_chunk(), reader.read_chunk()
            assert first.data.num_rows == second.data.num_rows == 0
            order = json.dumps({"id": json.loads(first.app_metadata.to_pybytes())["id"]})
            list(client.do_action(("cancel", order.encode()), options))
            # Silence would send a client to another node, which would answer.
            assert not any(reader.read_chunk().data.num_rows for _ in range(12))
        with pytest.raises(pa.ArrowException, match="the search was cancelled"):
            reader.read_all()
        assert followed(cluster.connect("slipped").snapshot(), "slipped.mine") is None
