"""A published name works wherever its file does, and leads to no other file."""

import json
import pickle
from dataclasses import replace

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import uproot
from corrow import InputError, published, publishing, saved

from tests.friends.events import PAIRS, events

QUALITY = 'longest_gap = "2 s"\n[[off]]\nruns = [{}]\n'
SCALE = "run,scale\n1,1.0\n2,0.5\n3,1.0\n"
SCALED = PAIRS | {"prompt": "energy * scale > 3"}


def runs_of(result):
    return sorted(set(result.table["prompt_run"].to_pylist()))


def test_a_result_records_the_version_that_was_the_latest(snapshot, url):
    dq = url("dq.toml", QUALITY.format(1))
    first = snapshot.search(**PAIRS, quality=dq)
    url("dq.toml", QUALITY.format(2))
    second = snapshot.search(**first.search | {"quality": dq})
    assert (runs_of(first), first.search["published"]) == ([2, 3], [f"{dq}@1"])
    assert (runs_of(second), second.search["published"]) == ([1, 3], [f"{dq}@2"])
    assert snapshot.search(**PAIRS, quality=f"{dq}@1").table == first.table

    snapshot.db.unpublish(f"{dq}@1")
    again = snapshot.search(**first.search)
    assert again.table == first.table and again.search == first.search
    with pytest.raises(InputError, match="dq@1 has been unpublished"):
        snapshot.count(quality=f"{dq}@1")


def test_each_kind_of_file_gives_what_it_gives_from_the_disk(snapshot, url, tmp_path):
    pq.write_table(pa.table({"run": [1, 2, 3], "scale": [1.0, 0.5, 1.0]}), tmp_path / "binary.parquet")
    snapshot.db.publish(name := f"{snapshot.db.dataset}.binary", tmp_path / "binary.parquet")
    assert runs_of(snapshot.search(**SCALED, tables={"scale": f"corrow://{name}"})) == [1, 3]
    for kind, name, text, use in [
        ("quality", "a.json", '{"off": [{"runs": [2]}]}', lambda it: PAIRS | {"quality": it}),
        ("good_runs", "b.txt", "1\n3\n", lambda it: PAIRS | {"good_runs": it}),
        ("good_runs", "c.json", '{"1": null, "3": null}', lambda it: PAIRS | {"good_runs": [it]}),
        ("good_runs", "d.list", "1 # fine\n3\n", lambda it: {"good_runs": it, "ignore_remarks": True}),
        ("good_runs", "e.csv", "run\n1\n3\n", lambda it: {"good_runs": it}),
        ("table", "f.csv", SCALE, lambda it: SCALED | {"tables": {"scale": it}}),
        ("table", "g.txt", SCALE.replace(",", " "), lambda it: SCALED | {"tables": {"scale": {"file": it}}}),
        ("table", "h.csv", "run,event\n1,0\n3,10\n", lambda it: PAIRS | {"events": it}),
    ]:
        shared = url(name, text)
        result = snapshot.search(**use(shared))
        assert result.table == snapshot.search(**use(tmp_path / name)).table and runs_of(result) == [1, 3]
        assert snapshot.db.published(shared)[0]["kind"] == kind, name


def test_a_table_may_be_loaded_and_added(db, snapshot, url):
    own, friend = (db._for_dataset(f"{db.dataset}.{name}") for name in ("own", "friend"))
    assert own.load(url("events.csv", "run,event,time\n1,0,1700000000000000001\n")).count() == 1
    friend.add_columns([url("psd.csv", "run,event,psd\n1,0,0.5\n")], of=snapshot)
    assert snapshot.count(prompt="psd > 0", friends=[friend.dataset]) == 1


@pytest.mark.parametrize("suffix", [None, "parquet", "arrow", "root", "csv"])
def test_a_result_stays_a_result(db, snapshot, dataset, tmp_path, suffix):
    what = part = snapshot.search(**PAIRS).part(1, 3)
    if suffix:
        part.save(what := tmp_path / f"pairs.{suffix}")
    cited = "corrow://" + db.publish(f"{dataset}.pairs", what)
    read = pickle.loads(pickle.dumps(corrow.read_result(cited, db)))
    assert read.table == part.table and read.snapshot == snapshot and read.origin.steps == ["part 1/3"]
    assert list(read.fetch()) == list(part.fetch()) == list(snapshot.fetch(cited))
    assert snapshot.search(**PAIRS, events=cited).table == part.table
    assert snapshot.why(cited, **PAIRS)["selected"].to_pylist() == [True] * 10


def test_a_result_of_many_pieces_comes_back_whole(db, dataset):
    noise = np.random.default_rng(0).random(500_000)
    result = db.load(events(1, len(noise)).append_column("noise", pa.array(noise))).search()
    cited = "corrow://" + db.publish(f"{dataset}.all", result)
    assert db.published(f"{dataset}.all")[0]["bytes"] > 2 * publishing._PIECE_BYTES
    assert corrow.read_result(cited, db).table == result.table


def test_a_published_search_keeps_what_its_files_held(db, snapshot, url, file, tmp_path):
    dq, picked = url("dq.toml", QUALITY.format(1)), url("picked.csv", "run,event\n1,0\n2,0\n3,0\n")
    file("scale.csv", SCALE), file("good.txt", "1-3\n"), file("cuts.toml", '[define]\ne = "energy * scale"\n')
    keys = {
        "quality": dq,
        "good_runs": "good.txt",
        "tables": {"scale": "scale.csv"},
        "include": ["cuts.toml"],
    }
    ibd = url("ibd.json", json.dumps(PAIRS | keys | {"prompt": "e > 3", "events": picked}))
    for path in tmp_path.iterdir():
        path.unlink()
    url("dq.toml", QUALITY.format(3)), url("picked.csv", "run,event\n2,0\n")
    db.unpublish(f"{dq}@1")
    result = snapshot.search(**corrow.read_search(ibd, db))
    assert (len(result), runs_of(result)) == (1, [3])
    assert sorted(result.search["published"]) == [f"{dq}@1", f"{ibd}@1", f"{picked}@1"]


def test_a_sweep_may_go_through_versions(db, snapshot, url, file, tmp_path):
    for runs in "1", "1, 2":
        dq = url("dq.toml", QUALITY.format(runs))
    search = PAIRS | {"quality": dq + "@{v}", "sweep": {"v": [1, 2]}}
    assert snapshot.sweep(search) == [20, 10]
    assert snapshot.sweep([{"quality": f"{dq}@1"}, {"quality": dq}], **PAIRS) == [20, 10]
    assert snapshot.sweep(corrow.read_search(url("sweep.json", json.dumps(search)), db)) == [20, 10]
    snapshot.save(tmp_path / "counts.parquet", "count", **search)
    assert snapshot.sweep(saved.read_origin(tmp_path / "counts.parquet").search) == [20, 10]


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("empty.txt", "", "no good-run list|lists no runs|empty"),
        ("words.csv", "a,b\nc,d\n", "no table"),
        ("broken.toml", "prompt = ", "not valid TOML"),
        ("broken.parquet", "PAR1", "can't read"),
        ("client.toml", 'token = "secret"\n', "none of the keys"),
        ("dq.toml", 'longest_gap = "2 s"\n[[of]]\nruns = [1]\n', "unknown key 'of'"),
        ("lacks.toml", 'prompt = "true"\nquality = "none.toml"\n', "can't read"),
        ("picks.toml", 'prompt = "true"\nevents = "picks.toml"\n', "publish that file too"),
        ("script.py", "import os\n", "lists no runs"),
    ],
)
def test_a_wrong_file_is_refused(db, dataset, file, name, text, cause):
    with pytest.raises(InputError, match=cause):
        db.publish(dataset, file(name, text))
    assert db.published(dataset) == []


def test_a_table_in_root_is_published_only_within_a_search(db, snapshot, url, tmp_path):
    with uproot.recreate(tmp_path / "scale.root") as made:
        made["scale"] = {"run": np.array([1, 2, 3]), "scale": np.array([1.0, 0.5, 1.0])}
    with pytest.raises(InputError, match="as Parquet or CSV"):
        db.publish(f"{db.dataset}.scale", tmp_path / "scale.root")
    tables = url("tables.toml", '[tables]\nscale = "scale.root"\n')
    assert runs_of(snapshot.search(**SCALED, include=tables)) == [1, 3]


def naming(path):
    """Searches that would read that file."""
    return [
        {"quality": path},
        {"Good_Runs": path},
        {"prompt_good_runs": path},
        {"events": path},
        {"include": [path]},
        {"tables": {"t": path}},
        {"tables": {"t": {"file": path}}},
        {"tables": {"t": {"values": path}}},
        {"sweep": [{"quality": path}]},
        {"quality": "{x}", "sweep": {"x": [path]}},
        {"tables": "{x}", "sweep": {"x": [{"t": path}]}},
    ]


@pytest.mark.parametrize("key", ["good_runs", "prompt_good_runs"])
@pytest.mark.parametrize("narrowing", [["--runs", "1"], ["--good-runs", "good.txt"]])
def test_no_value_of_a_published_sweep_makes_a_file_of_a_url(db, snapshot, file, cli, key, narrowing):
    private, options = (
        file("private.txt", "1\n"),
        [file(each, "1\n") if "." in each else each for each in narrowing],
    )
    search = {"prompt": "true", key: "corrow://{x}", "sweep": {"x": [str(private)]}}
    content = publishing.Content("search", ".json", json.dumps(search).encode())
    name = publishing.upload(db, f"{db.dataset}.scan", content, {})
    assert "a published name has letters" in cli("sweep", f"corrow://{name}", *options, status=2).stderr


def test_what_another_client_has_stored_leads_to_no_local_file(db, snapshot, dataset, file, monkeypatch):
    def store(*content):
        monkeypatch.setattr(publishing, "_content_of", lambda *_: publishing.Content(*content))
        return "corrow://" + db.publish(f"{dataset}.other", "")

    result, path = snapshot.search(**PAIRS), file("result.arrow", "")
    for search in naming(str(file("private.txt", "1\n"))):
        stored = store("search", ".json", json.dumps(search).encode())
        for use in lambda url: corrow.read_search(url, db), lambda url: snapshot.count(include=[url]):
            with pytest.raises(InputError, match="which nothing published may do"):
                use(stored)
        lowered = {key.lower(): value for key, value in search.items()}
        saved.save_table(path, result.table, replace(result.origin, search=lowered))
        with pytest.raises(InputError, match="which nothing published may do"):
            corrow.read_result(store("result", ".arrow", path.read_bytes()), db)
    for kind, suffix in ("table", ".h5"), ("table", ".root"), ("result", ".csv"), ("script", ".py"):
        with pytest.raises(InputError, match="won't read"):
            snapshot.count(tables={"t": store(kind, suffix, b"1")})
    with pytest.raises(InputError, match="is a quality, and here it takes a search"):
        snapshot.count(include=store("quality", ".json", json.dumps(naming("private.txt")[0]).encode()))

    # Taken for a search, it would be published with what the reader's file holds.
    disguised = store(
        "quality", ".json", json.dumps({"good_runs": str(file("private.txt", "4711\n"))}).encode()
    )
    monkeypatch.undo()
    with published.brief_copy_of(db, db.publish(f"{dataset}.copy", disguised)) as copy:
        assert copy.kind == "quality" and "4711" not in copy.path.read_text()
