"""What is running, what has run, and what Prometheus is told of it."""

import io
import json
import re
import sys
import time
import urllib.error
import urllib.request
import uuid
from contextlib import ExitStack, closing
from pathlib import Path

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow import catalog, progress
from corrow.cli.status_report import report
from corrow.local import ports
from corrow.wire import Call, encode

from tests.conftest import running_cluster
from tests.declarations import STEADY
from tests.ingest.events import make_run, time_at
from tests.node.test_daemon import edit_config
from tests.waiting import eventually

DEPLOY = Path(__file__).parents[2] / "deploy"
HOSTILE = "\x1b[2J\n\x9b31m\u202e"


def new_user(db, role="read"):
    name = uuid.uuid4().hex
    return name, corrow.Database(db.add_user(name, role), db.dataset, 60)


def last_ok(db, operation):
    """A client may race a slow gateway, so a request may have several entries."""
    return [each for each in db.requests() if (each["operation"], each["outcome"]) == (operation, "ok")][-1]


def test_a_search_and_a_fetch_are_listed_with_their_cost(db):
    events = make_run(1, 100)
    db.load(events, live=[[time_at(events, 0), time_at(events, -1) + 1]])
    name, user = new_user(db)
    before = time.time_ns()
    result = user.snapshot().search(prompt="energy >= 0 MeV")
    search = last_ok(user, "search")
    assert (search["user"], search["dataset"], search["error"]) == (name, db.dataset, None)
    assert search["request"]["search"] == {"prompt": "energy >= 0 MeV"}
    assert before < search["time"] < time.time_ns()
    assert 0 < search["slowest_seconds"] <= search["seconds"] < (time.time_ns() - before) / 1e9
    assert search["slowest_node"] in range(5) and search["cpu_seconds"] > 0 and search["bytes"] > 100 * 32

    addresses = result.table["prompt_address"]
    size = sum(len(record) for batch in user.fetch(addresses) for record in batch["raw"].to_pylist())
    fetch = eventually(lambda: [each for each in user.requests() if each["bytes"] == size + 100 * 32])[0]
    assert (fetch["operation"], fetch["request"]) == ("fetch", {"bulk": False, "records": 100})

    user.snapshot().live_time(quality=STEADY)
    inquiry = last_ok(user, "search")
    assert inquiry["request"]["output"] == "live_time" and inquiry["cpu_seconds"] > 0
    assert user.requests(since=time.time_ns() + 10**12) == []


def test_a_user_sees_only_their_own(db):
    db.load(make_run(1, 10)).count()
    (name, user), (other_name, other) = new_user(db), new_user(db)
    user.snapshot().count()
    assert {each["user"] for each in user.requests()} == {name}
    assert {each["user"] for each in db.requests(user=name)} == {name}
    assert other.requests() == db.requests(user=name[:-1]) == []
    with pytest.raises(corrow.DeniedError, match=f"'{other_name}' may see only their own"):
        other.requests(user=name)


def test_a_new_account_sees_no_requests_of_an_earlier_one_of_its_name(db):
    db.load({"run": [1], "event": [0], "time": [1_700_000_000 * 10**9]})
    for _ in range(2):
        with corrow.Database(db.add_user(db.dataset), db.dataset, 60) as student:
            assert student.requests() == []
            student.snapshot().count()
            eventually(student.requests)
        db.remove_user(db.dataset)
    assert len(db.requests(user=db.dataset)) == 2


def test_requests_in_a_dataset_are_hidden_while_it_is_restricted(db):
    db.load(make_run(1, 10))
    name, user = new_user(db)
    user.snapshot().count()
    with pytest.raises(corrow.InputError):
        list(Call(user.gateways.responsive()).download(encode({"op": "search", "dataset": HOSTILE})))
    db.restrict([new_user(db)[0]])
    assert {each["dataset"] for each in user.requests()} == {HOSTILE}
    assert {each["dataset"] for each in db.requests(name)} == {HOSTILE, db.dataset}
    db.restrict(None)
    assert {each["dataset"] for each in user.requests()} == {HOSTILE, db.dataset}


def test_text_stays_text_and_no_token_is_kept(cluster, db, cli):
    db.load(make_run(1, 10))
    name, user = new_user(db, "admin")
    token = user.add_user(uuid.uuid4().hex).token
    for key in "tokn", "hint":
        with pytest.raises(corrow.InputError):
            user.action("add_user", name="", role="read", token=token, ignorable=["hint"], **{key: token})
    for cut in HOSTILE, "\N{GREEK SMALL LETTER MU}" * 100_000:
        with pytest.raises(corrow.InputError):
            user.snapshot().count(prompt=cut, runs=list(range(1, 20_000, 2)))
    with pytest.raises(corrow.InputError):
        corrow.Database(user._config, HOSTILE, 60).action("untag", name="last")

    entries = user.requests(user=name)
    assert last_ok(user.through(0), "add_user")["request"]["role"] == "read"
    assert any(each["request"].get("search", {}).get("prompt") == HOSTILE for each in entries)
    assert (entries[-1]["dataset"], entries[-1]["outcome"]) == (HOSTILE, "input") and entries[-1]["error"]
    shown = cli("requests", "--user", name, "--since", "1 h").stdout.splitlines()
    assert len(shown) > len(entries) and all(
        line.isprintable() and line.startswith("2") for line in shown[1:]
    )

    def kept():
        return [
            line
            for node in cluster.nodes
            for path in node.data.glob("requests/*.jsonl")
            for line in path.read_bytes().split(b"\n")[:-1]
            if name.encode() in line
        ]

    eventually(lambda: len(kept()) > len(entries))  # Its own `add_user` names it too.
    for line in kept():
        assert line.isascii() and line.decode().isprintable() and len(line) < 10_000 and json.loads(line)
        assert token.encode() not in line


def test_a_long_list_comes_whole_or_says_what_it_lacks(db):
    name, user = new_user(db)
    for index in range(1100):
        with pytest.raises(corrow.InputError):
            list(Call(user.gateways.responsive()).download(encode({"op": "fetch", "snapshot": index})))
    with pytest.warns(UserWarning, match="need `since`"):
        assert [each["request"]["snapshot"] for each in user.requests()] == list(range(100, 1100))
    assert [each["request"]["snapshot"] for each in db.requests(name, since=0)] == list(range(1100))


def test_the_status_shows_a_running_search_to_its_user_and_administrators(db):
    rows = np.arange(20_000)
    db.load(pa.table({"time": rows, "run": rows * 0 + 1, "event": rows}), set="time = time * 1 ns")
    (name, user), (_, other) = new_user(db), new_user(db)
    search = {"prompt": "event >= 0", "delayed": "event >= 0", "window": ["1 ns", "1 s"]}
    ticket = encode({"op": "search", "dataset": db.dataset, "search": search})
    call = Call(user.gateways.responsive())
    with closing(call.download(ticket)) as stream:  # Far more pairs than a gateway holds for a reader.
        next(batch for batch, _ in stream if batch.num_rows)
        for viewer in user, db, other:
            status = viewer.status()
            (shown,) = (each for each in status["searches"] if each["user"] == name)
            assert 0 < shown["progress"] < 1 and shown["cpu_seconds"] > 0
            expected = (None, None) if viewer is other else (db.dataset, {"search": search})
            assert (shown["dataset"], shown["request"]) == expected
            assert ('search (rows) prompt="event >= 0"' in report(status)) == (viewer is not other)
        call.cancel()
    assert eventually(user.requests)[0]["outcome"] == "abandoned"


def test_the_status_counts_what_is_published(db, tmp_path):
    (path := tmp_path / "cut.toml").write_text('prompt = "energy > 1 MeV"\n')
    before = db.status()["published"]
    db.publish(db.dataset, path)
    (version,) = db.published(db.dataset)
    assert db.status()["published"]["bytes"] == before["bytes"] + version["bytes"] > before["bytes"]
    assert f"Published: {before['versions'] + 1:,} version(s)" in report(db.status())


@pytest.mark.parametrize("is_terminal", [True, False])
def test_a_long_count_shows_a_bar_only_on_a_terminal(db, monkeypatch, is_terminal):
    snapshot, screen = db.load(make_run(1, 100)), io.StringIO()
    screen.isatty = lambda: is_terminal
    monkeypatch.setattr(sys, "stderr", screen)
    monkeypatch.setattr(progress, "_DELAY_SECONDS", 0)
    monkeypatch.setattr("tqdm.tqdm.update", lambda bar, n: (setattr(bar, "n", bar.n + n), bar.refresh()))
    assert snapshot.count() == 100
    assert ("searching: 100%" in screen.getvalue()) == is_terminal


@pytest.fixture(scope="module")
def watched(tmp_path_factory):
    """A cluster, and a function that reads a page of node 0's. A test leaves all nodes running."""
    with running_cluster(tmp_path_factory.mktemp("watched"), 5, {}) as cluster, ExitStack() as claim:
        address = f"{ports.LOOPBACK}:{ports.claim(1, claim, set())[0]}"
        cluster.nodes[0].stop()
        edit_config(cluster.nodes[0].folder, metrics=address)
        cluster.start()

        def page(path):
            try:
                with urllib.request.urlopen(f"http://{address}{path}", timeout=30) as response:
                    return response.status, response.read().decode()
            except urllib.error.HTTPError as error:
                return error.code, error.read().decode()

        yield cluster, page


def metrics(page):
    lines = (line.rsplit(" ", 1) for line in page("/metrics")[1].splitlines() if not line.startswith("#"))
    return {name: float(value) for name, value in lines}


def test_the_rules_and_the_dashboard_name_real_metrics(watched):
    cluster, page = watched
    with cluster.connect("live").through(0) as db:
        events = make_run(1, 10)
        db.open_run(1).append(events, until=time_at(events, -1) + 1)
        list(db.snapshot().search().fetch())
    for operation in "search", "fetch", "append":
        for name in f'request_seconds_sum{{operation="{operation}"}}', "cpu_seconds_total", "catalog_bytes":
            eventually(lambda name=name: metrics(page)[f"corrow_{name}"] > 0)
    real = metrics(page)
    for file in "alerts.yml", "dashboard.json":
        named = re.findall(r"\b(corrow_\w+)(?:\{(.*?)\})?", (DEPLOY / file).read_text().replace('\\"', '"'))
        assert len(named) > 10
        for name, labels in named:
            series = [each for each in real if each.partition("{")[0] == name]
            assert series, name
            for label, values in re.findall(r'(\w+)(?:=|!=|!~)"(.*?)"', labels):
                for value in values.split("|"):
                    assert any(f'{label}="{value}"' in each for each in series), (name, value)


def test_a_node_that_is_away_is_named_and_keeps_its_requests(watched, tmp_path):
    cluster, page = watched
    with cluster.connect() as db:
        before = time.time()
        catalog.backup(db.through(0), tmp_path / "backup")
        backup = last_ok(db, "backup")
        cluster.nodes[0].stop()
        with pytest.warns(UserWarning, match=r"node\(s\) 0\b.* did not answer"):
            assert backup not in db.requests()
        cluster.start()
        eventually(lambda: backup in db.read("requests")["requests"])
    assert before < metrics(page)["corrow_last_backup_timestamp_seconds"] < time.time()


def test_healthz_fails_without_a_quorum(watched):
    cluster, page = watched
    eventually(lambda: page("/healthz") == (200, "ok\n"))
    assert page("/other")[0] == 404
    for node in cluster.nodes[2:]:
        node.pause()
    eventually(lambda: page("/healthz")[0] == 503)
    for node in cluster.nodes[2:]:
        node.resume()
    eventually(lambda: page("/healthz")[0] == 200)
