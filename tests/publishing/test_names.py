"""Versions, rights, quotas, and what a published result holds."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow import ConflictError, DeniedError, InputError, publishing
from corrow.wire import Call, encode

from tests.friends.events import CALIBRATE, PAIRS, events, scores
from tests.waiting import eventually


def versions(db, name):
    return [each["version"] for each in db.published(name)]


def records(result):
    return pa.Table.from_batches(result.fetch())


def test_a_number_is_never_used_again(db, dataset, file):
    name, runs = f"{dataset}.good", file("good.txt", "1\n")
    before = time.time_ns()
    assert db.publish(name, runs, message="first\x1b[2J") == f"{name}@1"
    (listed,) = db.published(f"{dataset}.*")
    assert before <= listed.pop("time") <= time.time_ns()
    assert listed == {
        "name": name,
        "version": 1,
        "kind": "good_runs",
        "user": "admin",
        "message": "first\x1b[2J",
        "bytes": 2,
    }
    assert db.publish(name, runs) == f"{name}@2"
    db.unpublish(f"{name}@2")
    assert db.publish(name, runs) == f"{name}@3"
    assert versions(db, name) == [1, 3]
    db.unpublish(f"corrow://{name}@1")
    db.unpublish(f"{name}@3")
    assert db.publish(name, runs) == f"{name}@4"
    db._for_dataset(name).delete(all=True, yes=True)
    assert versions(db, name) == []
    assert db.publish(name, runs) == f"{name}@5"
    assert name not in [each["name"] for each in db.status(counters=False)["datasets"]]


def test_those_who_publish_at_once_get_different_numbers(db, snapshot, dataset, file):
    def publish(index):
        with db.through(index % 5) as one:
            return one.publish(f"{dataset}.good", file(f"{index}.txt", f"1-{index + 1}\n"))

    with ThreadPoolExecutor(10) as pool:
        names = list(pool.map(publish, range(10)))
    assert sorted(int(name.partition("@")[2]) for name in names) == [*range(1, 11)]
    for index, name in enumerate(names):
        listed = snapshot.search(good_runs=f"corrow://{name}").search["good_runs"]
        assert listed == {f"1-{index + 1}": None}


def test_a_result_holds_its_snapshot_and_its_friends_until_it_is_unpublished(db, snapshot, dataset, user):
    ana, name = user(write=f"{dataset}.ana.*"), f"{dataset}.ana.ibd"
    friend = db._for_dataset(f"{dataset}.psd")
    friend.add_columns(scores(1, range(0, 50), psd=1.0), of=snapshot)
    snapshot = db.load(events(4, raw=True))
    result = ana.snapshot().search(**PAIRS, where="prompt.psd > 0", friends=[friend.dataset])
    expected = records(result)
    assert len(result) == 5 and ana.publish(name, result) == f"{name}@1"

    friend.add_columns(scores(1, range(0, 50), psd=0.0), of=snapshot, replace=True)
    db.reprocess(events(1, raw=True), **CALIBRATE)
    db.delete(2, yes=True)
    holder = f"the published result {name}@1 of user '{db.published(name)[0]['user']}'"
    for each in db, friend:
        assert each.expire(0, yes=True)["held_by"] == [holder]
        with pytest.raises(ConflictError, match=name):
            each.delete(all=True, yes=True)

    cited = corrow.read_result(f"corrow://{name}@1", friend)
    assert cited.table == cited.snapshot.search(**cited.search).table == result.table
    assert records(cited) == expected

    ana.unpublish(f"{name}@1")
    assert [each.expire(0, yes=True)["snapshots"] for each in (db, friend)] == [1, 1]
    with pytest.raises(InputError, match="has been unpublished"):
        corrow.read_result(f"corrow://{name}@1", db)
    with pytest.raises(InputError, match="has expired"):
        ana.publish(name, result)
    assert db.published(name) == []


def test_a_snapshot_that_expires_during_the_upload_is_refused(db, snapshot, dataset):
    db.reprocess(events(1), **CALIBRATE)
    piece = pa.record_batch({"raw": [np.random.default_rng(0).bytes(4 << 20)]})

    def pieces():
        yield from [piece] * 8  # More than the gateway takes before it has looked at the request.
        db.expire(0, yes=True)

    request = {"op": "publish", "dataset": f"{dataset}.ibd", "kind": "result", "suffix": ".arrow"}
    request["holds"] = [f"{dataset}@{snapshot.id}"]
    with pytest.raises(InputError, match="has expired"):
        list(Call(db.gateways.responsive()).upload(encode(request), piece.schema, pieces()))
    assert db.published(f"{dataset}.ibd") == []


def test_rights_and_quotas_are_those_of_datasets(db, dataset, file, user):
    ana, bob = user(write=f"{dataset}.ana.*", quota="100 kB"), user(write=f"{dataset}.bob.*")
    name, runs = f"{dataset}.ana.good", file("good.txt", "".join(f"{run}\n" for run in range(10_000)))
    ana.publish(name, runs)
    for trespass in lambda: bob.publish(name, runs), lambda: bob.unpublish(f"{name}@1"):
        with pytest.raises(DeniedError, match="none of their own"):
            trespass()
    with pytest.raises(DeniedError, match="needs the role"):
        user().publish(name, runs)
    ana.publish(name, file("small.txt", "1\n"))
    with pytest.raises(ConflictError, match="quota"):
        ana.publish(
            name, file("large.txt", runs.read_text() + "".join(f"{run}\n" for run in range(10**4, 11000)))
        )
    assert versions(bob, name) == [1, 2]

    db.unpublish(f"{name}@1")
    assert ana.publish(name, runs) == f"{name}@3"
    eventually(lambda: not db._for_dataset(name).usage()["to_free"])


def test_a_name_is_either_published_or_a_dataset(db, snapshot, dataset, file):
    runs, named = file("good.txt", "1\n"), db._for_dataset(f"{dataset}.good")
    with pytest.raises(InputError, match="is a dataset"):
        db.publish(dataset, runs)
    with pytest.raises(InputError, match="is a dataset"):
        snapshot.count(good_runs=f"corrow://{dataset}")
    db.publish(named.dataset, runs)
    before = named.log()
    for write in [
        lambda: named.load(events(1)),
        lambda: named.reprocess(events(1)),
        lambda: named.open_run(1),
        lambda: named.add_columns(scores(1, [0], psd=1.0), of=snapshot),
        lambda: named.trim(1, 0),
    ]:
        with pytest.raises(corrow.Error):
            write()
    assert named.log() == before and db.snapshot() == snapshot
    db.unpublish(f"{named.dataset}@1")
    assert named.load(events(1)).count() == 100


def test_nothing_can_hold_or_read_a_published_name_as_a_dataset(db, snapshot, dataset, file):
    named = db._for_dataset(f"{dataset}.good")
    db.publish(named.dataset, file("good.txt", "1\n"))
    (logged,) = (each["snapshot"] for each in named.read("log")["log"])
    for name in "latest", logged:
        cited = publishing.Content("result", ".arrow", b"1", holds=(f"{named.dataset}@{name}",))
        for call in [
            lambda name=name: named.snapshot(name),
            lambda name=name: named.action("tag", snapshot=name, name="kept"),
            lambda name=name: snapshot.count(friends=[f"{named.dataset}@{name}"]),
            lambda cited=cited: publishing.upload(db, f"{dataset}.citing", cited, {}),
        ]:
            with pytest.raises(InputError, match="is a published name, and no dataset"):
                call()


def test_a_comparison_holds_both_its_snapshots(db, snapshot, dataset, tmp_path):
    before = snapshot.search(**PAIRS)
    later = db.reprocess(events(1, 50, raw=True), drop_events=True)
    before.compare(later.search(**PAIRS)).save(path := tmp_path / "both.parquet")
    name = db.publish(f"{dataset}.both", path)
    assert name in db.expire(0, yes=True)["held_by"][0]
    assert db.snapshot(snapshot.id).count() == 300


@pytest.mark.parametrize(
    ("call", "cause"),
    [
        (lambda db, name, path: db.publish("a b", path), "letters, digits"),
        (lambda db, name, path: db.publish("a" * 200, path), "1 to 128"),
        (lambda db, name, path: db.publish(f"{name}@2", path), "next number by itself"),
        (lambda db, name, path: db.publish(name, path, message="x" * 2000), "at most 1000 bytes"),
        (lambda db, name, path: db.publish(name, path, message=3), "must be text"),
        (lambda db, name, path: db.publish(name, path.with_name("none.txt")), "there is no file"),
        (lambda db, name, path: db.publish(name, {"longest_gap": "2 s"}), "not a dict"),
        (lambda db, name, path: db.unpublish(name), "name the version"),
        (lambda db, name, path: db.unpublish(f"{name}@2"), "has no version 2; its latest is 1"),
        (lambda db, name, path: db.unpublish(f"{name}@0"), "has no version 0"),
        (lambda db, name, path: db.unpublish(f"{name}x@1"), "nothing is published as"),
        (lambda db, name, path: db.published("[a"), r"\* stands for any text"),
        (lambda db, name, path: corrow.read_result(f"corrow://{name}", db), "is a good-run list"),
        (lambda db, name, path: corrow.read_search(f"corrow://{name}@one", db), "letters, digits"),
    ],
)
def test_a_mistake_gets_a_clear_error_and_changes_nothing(db, dataset, file, call, cause):
    path = file("good.txt", "1\n")
    db.publish(dataset, path)
    with pytest.raises(InputError, match=cause):
        call(db, dataset, path)
    assert db.publish(dataset, path) == f"{dataset}@2"
    assert versions(db, dataset) == [1, 2]


def test_the_commands(cli, db, snapshot, dataset, file, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(scratch := tmp_path / "scratch"))
    scratch.mkdir()
    search = file("ibd.json", json.dumps(PAIRS))
    file("dq.toml", '# Ours.\nlongest_gap = "2 s"\n[[off]]\nruns = [2]\n')
    assert cli("publish", f"{dataset}.dq", "dq.toml", "-m", "tripped\x1b[2J").stdout == f"{dataset}.dq@1\n"
    db.publish(f"{dataset}.ibd", search)
    cli("search", f"corrow://{dataset}.ibd", "--quality", f"corrow://{dataset}.dq", "-o", "pairs.csv")
    cli("publish", f"{dataset}.pairs", "pairs.csv")
    cited = f"corrow://{dataset}.pairs@1"
    recorded = corrow.read_result(cited, db).search["published"]
    assert recorded == [f"corrow://{dataset}.ibd@1", f"corrow://{dataset}.dq@1", cited]

    db.load(events(4, raw=True))
    assert cli("search", cited, "--count").stdout == "20\n"
    assert "40 records" in cli("fetch", cited, "-o", "raw.parquet").stderr
    db.publish(f"{dataset}.good", file("good.txt", "1-2\n"))
    db.publish(f"{dataset}.scale", file("scale.csv", "run,scale\n1,1\n3,1\n"))
    lists = ["--good-runs", f"corrow://{dataset}.good", "--table", f"scale=corrow://{dataset}.scale"]
    assert cli("search", cited, "--count", *lists).stdout == "10\n"
    assert cli("why", cited, cited).stdout.count("True") == 20
    assert "20 unchanged" in cli("compare", cited, cited).stdout
    assert "tripped?[2J" in cli("published", f"{dataset}.*").stdout
    cli("published", f"{dataset}.dq", "-o", "copy.toml")
    cli("quality", "scan", "--quality", f"corrow://{dataset}.dq", "-o", "scanned.toml")
    assert (tmp_path / "copy.toml").read_text() == (tmp_path / "dq.toml").read_text()
    assert (tmp_path / "scanned.toml").read_text().startswith("# Ours.")
    assert f"{dataset}.pairs@1" in cli("expire", "--older-than", "0 s").stdout
    cli("unpublish", f"{dataset}.pairs@1")
    assert "unpublished" in cli("search", cited, status=2).stderr
    assert not list(scratch.iterdir())
