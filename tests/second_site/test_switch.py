"""An import is all or nothing: the copy equals exactly one export, and never goes back to an older one."""

import itertools
import json
import os
import re
import shutil
from contextlib import contextmanager, suppress
from functools import partial, partialmethod

import corrow
import pyarrow as pa
import pytest
from corrow import catalog
from corrow.cli.restore_review import agree_to, report
from corrow.connection import Connection
from corrow.second_site import importing, pieces

from tests.conftest import running_cluster
from tests.second_site.test_second_site import (  # noqa: F401
    SPAN,
    T0,
    Story,
    assert_same,
    copy,
    events,
    plain,
    second,
    stored,
)


def seen(db, kind="events"):
    """All that a reader gets of a dataset, a friend or a published name."""
    if kind == "published":
        return [(each["version"], each["message"]) for each in db.published(db.dataset)]
    if db.dataset not in [each["name"] for each in db.datasets()]:
        return []
    found = []
    for tag in [None, *sorted(db.tags())]:
        snapshot = db.snapshot(tag)
        runs = [run for run in snapshot.describe_runs() if run["recorded"] or kind == "friend"]
        for run in sorted(runs, key=lambda run: run["run"]):
            if kind == "friend":
                schema = pieces.schema_of(run["columns"])
                tables = list(pieces.stored_values(db, snapshot.id, schema, run["run"]))
            else:
                tables = [snapshot.search(runs=[run["run"]]).table] if run["rows"] else []
            found.append((tag, run["run"], run["version"], run["recorded"], [*map(plain, tables)]))
        found.append(tag)
    return found


class Killed(BaseException):
    pass


@contextmanager
def killed_at(monkeypatch, step):
    """The client dies once that many of its writes have been answered."""
    steps = itertools.count(1)

    def dying(write, *arguments, **request):
        answer = write(*arguments, **request)
        if next(steps) >= step:
            raise Killed
        return answer

    with monkeypatch.context() as patch, suppress(Killed):
        patch.setattr(Connection, "action", partialmethod(partial(dying, Connection.action)))
        patch.setattr(corrow.loading, "send", partial(dying, corrow.loading.send))
        patch.setattr(importing, "for_each", lambda shares, work: [*map(work, shares)])
        yield


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("seed", json.loads(os.environ.get("CORROW_SITE_SEEDS", "[4, 5]")))
def test_the_copy_always_equals_one_export(cluster, db, copy, tmp_path, monkeypatch, seed):  # noqa: F811
    story = Story(cluster, db, seed)
    draw, kinds = story.draw, {db.dataset: "events", story.friend.dataset: "friend", story.name: "published"}
    story.publish()
    copy.add_user(f"owner-{db.dataset}", write=f"{db.dataset}*").write(tmp_path / "owner.toml")
    exports = {name: [[]] for name in kinds}  # What each showed. The first is nothing.
    for number in range(1, 5):
        for _ in range(draw.randint(1, 9)):
            story.go_on()
        for name, kind in kinds.items():
            db._for_dataset(name).export(tmp_path / "out")
            exports[name].append(seen(db._for_dataset(name), kind))
        shutil.copytree(tmp_path / "out", tmp_path / str(number))

    reached = dict.fromkeys(kinds, 0)
    with corrow.connect(tmp_path / "owner.toml") as owner:
        for _ in range(30):
            name = draw.choice([*kinds])
            number = max(min(reached[name] + draw.choice([-1, 0, 1, 1, 2]), 4), 1)
            there, has_ended = draw.choice([copy, owner])._for_dataset(name), False
            with killed_at(monkeypatch, draw.choice([2, 3, 4, 5, 99])), suppress(corrow.Error):
                has_ended = there.import_from(tmp_path / str(number), name=name)["complete"]
            if draw.random() < 0.4 and name != story.name:
                with suppress(corrow.InputError):
                    there.expire("0 s", yes=True)
            now, later = seen(there, kinds[name]), max(number, reached[name])
            if has_ended or now != exports[name][reached[name]]:
                reached[name] = later
            assert now == exports[name][reached[name]]
    for name, kind in kinds.items():
        copy._for_dataset(name).import_from(tmp_path / "4", name=name)
        assert seen(copy._for_dataset(name), kind) == exports[name][4]
    assert_same(db, copy)


def test_a_killed_import_shows_nothing_and_stops_no_writer(db, copy, tmp_path, monkeypatch):  # noqa: F811
    db.load([events(1), events(3)])
    db.export(tmp_path)
    with killed_at(monkeypatch, 2):
        copy.import_from(tmp_path)
    assert seen(copy) == []
    copy.import_from(tmp_path)
    before, log, first = seen(copy), copy.log(), copy.snapshot()
    db.reprocess(stored(db, 1), set="energy = 1.0")
    db.load(events(5)).tag("five")
    db.delete(3, yes=True)
    db.export(tmp_path)
    with killed_at(monkeypatch, 3):
        copy.import_from(tmp_path)
    assert copy.read("changes")["changes"][-1]["unseen"]
    assert (copy.snapshot(), copy.log()) == (first, log)
    copy.expire("0 s", yes=True)
    assert seen(copy) == before
    assert copy.load(events(0)).runs == {0: 1, 1: 1, 3: 1}
    with pytest.raises(corrow.InputError, match="expired"):
        copy.revert(1, 2)
    copy.delete(0, yes=True)
    copy.import_from(tmp_path)
    assert_same(db, copy)


def test_deleting_frees_a_first_import_that_was_given_up(db, copy, tmp_path, monkeypatch):  # noqa: F811
    db.load(events(1))
    db.export(tmp_path)
    with killed_at(monkeypatch, 2):
        copy.import_from(tmp_path)
    assert copy.usage()["versions"] == 1
    copy.delete(all=True, yes=True)
    assert copy.usage()["versions"] == 0


@pytest.mark.parametrize("deed", ["tag", "delete", "append", "publish"])
def test_an_older_export_is_refused(db, copy, tmp_path, deed):  # noqa: F811
    old = db.load(events(1))
    live = db.open_run(2)
    live.append(events(2), T0 + 3 * SPAN)
    db.export(tmp_path / "monday")
    deeds = {
        "tag": lambda: old.tag("paper"),
        "delete": lambda: db.delete(1, yes=True),
        "append": lambda: live.append(None, T0 + 4 * SPAN),
        "publish": lambda: db.publish(f"{db.dataset}.p", old.search()),
    }
    deeds[deed]()
    db.export(tmp_path / "tuesday")
    copy.import_from(tmp_path / "tuesday")
    with pytest.raises(corrow.ConflictError, match="older export"):
        copy.import_from(tmp_path / "monday")
    assert_same(db, copy)


def test_an_import_that_stalled_undoes_no_later_one(db, copy, tmp_path, monkeypatch):  # noqa: F811
    db.load(events(1))
    db.export(tmp_path)

    def overtaken(*arguments, **more):
        monkeypatch.undo()
        db.snapshot().tag("paper")
        db.export(tmp_path)
        copy.import_from(tmp_path)
        importing.Switch.make(*arguments, **more)

    monkeypatch.setattr(importing.Switch, "make", overtaken)
    with pytest.raises(corrow.ConflictError, match="older export"):
        copy.import_from(tmp_path)
    assert_same(db, copy)


def test_a_writer_neither_imports_nor_passes_for_an_import(db, copy, tmp_path):  # noqa: F811
    db.load(events(1))
    db.export(tmp_path)
    origin = json.loads((tmp_path / db.dataset / "manifest.json").read_text())["origin"]
    copy.add_user(f"writer-{db.dataset}", "write").write(tmp_path / "writer.toml")
    with corrow.connect(tmp_path / "writer.toml", db.dataset) as writer:
        with pytest.raises(corrow.DeniedError):
            writer.import_from(tmp_path)
        assert copy.read("changes")["revision"] == 0
        with pytest.raises(corrow.InputError, match="kept for the imports"):
            writer.load(events(1, seed=1), message=f"import of {origin} at revision 1: {origin}_0")


@pytest.mark.parametrize("is_tagged", [False, True])
def test_a_revert_gives_no_deleted_run(db, copy, tmp_path, is_tagged):  # noqa: F811
    wrong = db.load(events(1, seed=1))
    db.export(tmp_path)
    copy.import_from(tmp_path)
    db.delete(1, yes=True)
    right = db.load(events(1))
    for tag, snapshot in {"right": right, "wrong": wrong}.items() if is_tagged else ():
        snapshot.tag(tag)
    db.reprocess(stored(db, 1), set="energy = 1.0")
    db.export(tmp_path)
    copy.import_from(tmp_path)
    if is_tagged:
        assert plain(copy.revert(1, 1).search().table) == plain(right.search().table)
    else:
        with pytest.raises(corrow.InputError, match="expired"):
            copy.revert(1, 1)


def test_more_tags_than_one_commit_takes(db, copy, tmp_path):  # noqa: F811
    snapshot = db.load(events(1, 5))
    db.export(tmp_path)
    folder = importing.Folder(tmp_path, db.dataset, corrow.progress.Progress("", ""))
    folder.write_manifest(folder.manifest() | {"tags": {f"t{number}": snapshot.id for number in range(4200)}})
    copy.import_from(tmp_path)
    assert len(copy.tags()) == 4200


@pytest.mark.filterwarnings("ignore:the tag 'draft' was removed here")
def test_a_restore_keeps_all_that_imports_have_said(db, tmp_path, monkeypatch):
    def numbered(which):
        times, raw = [T0 + each for each in which], [b"%d" % each for each in which]
        return {"run": [0] * len(which), "event": [*range(len(which))], "time": times, "raw": raw}

    db.load(numbered([0, 1, 2, 3])).tag("draft")
    db.reprocess(numbered([1, 2, 3]))
    db.revert(0, 1)
    db.load(events(1)).tag("paper")
    db.export(tmp_path / "out")
    with running_cluster(tmp_path / "second", 5, {}) as site:
        copy = site.connect(db.dataset)
        catalog.backup(copy, tmp_path / "backup")
        copy.import_from(tmp_path / "out")
        copy.untag("draft")
        db.reprocess(stored(db, 1), set="energy = 1.0")
        shutil.copytree(tmp_path / "out", tmp_path / "older")
        db.export(tmp_path / "out")
        before = seen(copy)
        with killed_at(monkeypatch, 2):
            copy.import_from(tmp_path / "out")

        site.down()
        catalog.restore(site, tmp_path / "backup")
        agree_to(copy, re.search(r"agree (\w+)$", report(copy, 60))[1], False, 60)
        assert seen(copy) == before
        with pytest.raises(corrow.InputError, match="renumbered"):
            pa.table(copy.snapshot().fetch({"run": [0], "event": [1]}))
        assert copy.import_from(tmp_path / "out")["files"] == 0
        with pytest.raises(corrow.ConflictError, match="older export"):
            copy.import_from(tmp_path / "older")
        db.untag("draft")
        assert_same(db, copy)
        copy.close()
