"""Every output is hidden with each of its inputs."""

import json
from itertools import count

import corrow
import pytest
from corrow import DeniedError, cli

from tests.friends.events import PAIRS, scores

BY_RUN = {"prompt": "run == {run}", "sweep": {"run": [1, 2, 3]}}


@pytest.fixture
def blind(db, snapshot):
    """A friend."""
    friend = db._for_dataset(f"{db.dataset}.psd")
    friend.add_columns(scores(1, range(10), psd=0.5), of=snapshot)
    return friend


@pytest.fixture
def output(cluster, dataset, tmp_path, monkeypatch):
    """Runs a command, and gives the file that it saves."""
    monkeypatch.chdir(tmp_path)
    numbers = count()

    def run(*words, suffix=".parquet"):
        path = tmp_path / f"out{next(numbers)}{suffix}"
        shared = ["--config", cluster.config, "--dataset", dataset]
        assert cli.run([str(word) for word in (*shared, *words, "-o", path)]) == 0
        return path

    return run


@pytest.fixture
def assert_hidden_with(db, user):
    def check(source, things):
        names, bob = [db.publish(f"{db.dataset}.made", each) for each in things], user()
        assert all(bob.published(name) for name in names)
        db._for_dataset(source).restrict([])
        assert bob.published(db.publish(f"{db.dataset}.control", db.snapshot().search(**PAIRS)))
        for name in names:
            with pytest.raises(DeniedError):
                print(name, "is open:", bob.published(name))

    return check


@pytest.mark.parametrize("form", ["result", "table", "file", "url", "copy"])
def test_events(db, snapshot, blind, output, file, tmp_path, assert_hidden_with, form):
    events = chosen = snapshot.search(prompt="psd > 0", friends=[blind.dataset])
    source = blind.dataset
    if form == "table":
        events = chosen.table
    elif form == "file":
        chosen.save(events := tmp_path / "chosen.csv")
    elif form != "result":
        events = f"corrow://{db.publish(source := f'{db.dataset}.sample', snapshot.search(**PAIRS))}"
        events = output("published", events) if form == "copy" else events
    first = snapshot.search(events=events)
    things = [first, snapshot.search(**first.search), first.part(0, 2)]
    saves = [
        lambda path: snapshot.save(path, events=events),
        lambda path: snapshot.save(path, "cut_flow", events=events),
        lambda path: snapshot.save(path, "count", events=events, sweep=[{"prompt": "true"}, {"runs": [1]}]),
        lambda path: snapshot.save(path, "count", sweep=[{"events": events}, {"runs": [1]}]),
        lambda path: snapshot.save_records(path, events),
        lambda path: snapshot.save_records(path, [chosen.table if form == "result" else events]),
        lambda path: snapshot.save_records(path, snapshot.stream(events=events)),
        lambda path: snapshot.save_records(path, first.fetch()),
        first.save_records,
        snapshot.compare(snapshot, events=events).save,
        first.compare(snapshot.search()).save,
        lambda path: snapshot.save(path, events=snapshot.search().compare(first).lost),
    ]
    for number, save in enumerate(saves):
        things.append(tmp_path / f"{number}.parquet")
        save(things[-1])
    if form in ("file", "url", "copy"):
        things += [events, output("why", file("all.toml", 'prompt = "true"'), events)]
        things += [output("fetch", events, "--snapshot", snapshot.id), output("fetch", events)]
        things += [output("search", events), output("compare", events, events)]
    assert_hidden_with(source, things)


def test_a_table_that_was_saved_from_a_search(db, snapshot, blind, file, tmp_path, assert_hidden_with):
    snapshot.save(path := tmp_path / "counts.parquet", "count", friends=[blind.dataset], **BY_RUN)
    search = {"prompt": "n > 0", "tables": {"n": {"file": str(path), "by": ["run"], "column": "count"}}}
    first, named = snapshot.search(**search), file("named.json", json.dumps(search))
    things = [first, snapshot.search(**first.search), named, snapshot.search(include=named)]
    assert_hidden_with(blind.dataset, things)


@pytest.mark.parametrize(
    ("name", "text", "keys"),
    [
        ("scale.csv", "run,scale\n1,2\n2,2\n3,2\n", lambda copy: {"tables": {"scale": copy}}),
        ("good.txt", "1-2\n", lambda copy: {"good_runs": copy}),
        ("dq.toml", 'longest_gap = "2 s"\n', lambda copy: {"quality": copy}),
        ("cuts.toml", '[classes]\nhigh = "energy > 1"\n', lambda copy: {"include": copy}),
        ("whole.toml", 'prompt = "energy > 1"\n', corrow.read_search),
    ],
)
def test_a_saved_copy(snapshot, url, output, assert_hidden_with, name, text, keys):
    copy = output("published", source := url(name, text), suffix=name[name.index(".") :])
    assert copy.read_text() == text
    assert_hidden_with(source.removeprefix("corrow://"), [copy, snapshot.search(**keys(copy))])


def test_a_scan_for_silences(db, snapshot, output, user):
    scanned = output("quality", "scan", "--longest-gap", "2 s", suffix=".toml")
    name, bob = db.publish(f"{db.dataset}.dq", scanned), user()
    assert bob.published(name)
    db.restrict([])
    with pytest.raises(DeniedError):
        bob.published(name)


def test_a_second_version_of_a_name_does_not_open_the_first(
    db, snapshot, blind, tmp_path, assert_hidden_with
):
    def counts(**keys):
        snapshot.save(tmp_path / "counts.parquet", "count", **BY_RUN, **keys)
        name = db.publish(f"{db.dataset}.counts", tmp_path / "counts.parquet")
        return {"file": f"corrow://{name}", "by": ["run"], "column": "count"}

    old, new = counts(friends=[blind.dataset]), counts()
    first = snapshot.search(prompt="old > 0", tables={"old": old}).search
    both = snapshot.search(**first | {"tables": first["tables"] | {"new": new}})
    assert both.search["published"] == [old["file"], new["file"]]
    assert snapshot.search(**first | {"tables": {"old": new}}).search["published"] == [new["file"]]
    assert_hidden_with(blind.dataset, [both])


def test_a_published_sweep_whose_searches_read_other_versions(db, snapshot, url, output, assert_hidden_with):
    lists = [url(f"{name}.txt", f"{run}\n") for name, run in [("one", 1), ("two", 2)]]
    sweep = url("sweep.json", json.dumps({"sweep": [{"good_runs": each} for each in lists]}))
    assert_hidden_with(sweep.removeprefix("corrow://"), [output("sweep", sweep)])
