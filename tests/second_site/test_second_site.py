"""Export and import: a second cluster gives the first one's answers, whatever the dataset's history."""

import hashlib
import itertools
import json
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial, partialmethod

import corrow
import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from corrow.connection import Connection
from corrow.second_site import pieces
from corrow.second_site.folder import Folder
from corrow.wire import encode

from tests.conftest import running_cluster

T0, SPAN = 1_700_000_000 * 10**9, 10**6
PAIRS = {"prompt": "energy > 0.3", "window": ["0 ns", "20 us"]}
QUALITY = {"longest_gap": "1 s"}
DEEDS = """load load grow grow grow close calibrate shift renumber vouch trim revert delete tag tag untag
tag_earlier add add tag_friend publish unpublish expire"""


@pytest.fixture(scope="module")
def second(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("second"), 5, {}) as other:
        yield other


@pytest.fixture
def copy(second, dataset):
    with second.connect(dataset) as database:
        yield database


@pytest.fixture(autouse=True)
def small_files(monkeypatch):
    monkeypatch.setattr(pieces, "PIECE_BYTES", 4000)
    monkeypatch.setattr(pieces, "RECORD_FILE_BYTES", 1500)


def events(run, count=60, start=None, length=SPAN, first=0, seed=0, size=40):
    """With ties, null and empty records, and for some runs other types and scattered numbers."""
    draw = np.random.default_rng([run, seed])
    start = T0 + run * SPAN if start is None else start
    numbers = np.arange(first, first + count, dtype=np.uint64)
    return pa.table(
        {
            "time": start + np.sort(draw.integers(0, length // 1000, count)) * 1000,
            "run": np.full(count, run, np.uint32),
            "event": numbers * np.uint64(0x9E3779B97F4A7C15) if run % 3 == 0 else numbers,
            "energy": draw.random(count).astype([np.float32, np.float64][run % 2]),
            "hits": draw.integers(0, 100, count).astype(["i1", "u2", "i8", "f4"][run % 4]),
            "psd": np.where(draw.random(count) < 0.2, np.nan, 1.5),
            "good": draw.random(count) < 0.5,
            "raw": [None if draw.random() < 0.1 else draw.bytes(draw.integers(size)) for _ in numbers],
        }
    )


def stored(db, run):
    table = db.snapshot().search(runs=[run]).table.drop_columns("prompt_address")
    return table.rename_columns([name.removeprefix("prompt_") for name in table.column_names])


def plain(table):
    """NaN equals NaN, and addresses are each cluster's own."""
    table = table.drop_columns([name for name in table.column_names if name.endswith("address")])
    return table.schema.remove_metadata(), repr(table.to_pydict())


def answers(snapshot, **more):
    def tried(ask):
        try:
            return plain(ask())
        except corrow.InputError:
            return "refused"

    runs = [run for run in snapshot.describe_runs() if run["recorded"]]
    found = {"pairs": tried(lambda: snapshot.search(**PAIRS, **more).table)}
    for run in runs if more else ():
        found[run["run"]] = tried(lambda run=run: snapshot.search(runs=[run["run"]], **more).table)
    if not more:
        found["runs"] = [
            [run[key] for key in ("run", "version", "rows", "recorded")] + [run["rows"] and run["columns"]]
            for run in runs
        ]
        found["records"] = tried(lambda: pa.table(snapshot.search().fetch()))
        for run in runs:
            scope = {"runs": [run["run"]], "quality": QUALITY}
            found[run["run"]] = tried(lambda scope=scope: snapshot.live_time(**PAIRS, **scope))
    return found


def assert_same(db, copy):
    assert db.tags().keys() == copy.tags().keys()
    for tag in [None, *db.tags()]:
        assert answers(copy.snapshot(tag)) == answers(db.snapshot(tag)), tag


class Story:
    """Each method is something that may happen to the dataset."""

    def __init__(self, cluster, db, seed):
        self.db, self.draw = db, random.Random(seed)
        self.friend, self.name = cluster.connect(f"{db.dataset}.f"), f"{db.dataset}.p"
        self.next_run, self.live, self.step = 1, None, 0
        self.seen = [self.load()]
        self.friend.add_columns(self.values(1), of=self.seen[0])

    def go_on(self):
        self.step += 1
        deed = self.draw.choice(DEEDS.split())
        with suppress(corrow.InputError, corrow.ConflictError, IndexError):
            getattr(self, deed)()
            print(deed)
        self.seen.append(self.db.snapshot())

    def closed(self):
        return self.draw.choice([run for run in self.db.runs() if run["rows"] and not run["live"]])

    def load(self):
        self.close()
        run, self.next_run = self.next_run, self.next_run + 1
        start = T0 + run * SPAN
        live = self.draw.choice([None, [[start, start + SPAN]]])
        return self.db.load(events(run, self.draw.choice([40, 220])), live=live, key=["event"])

    def grow(self):
        if not self.live:
            self.live, self.next_run = self.db.open_run(self.next_run), self.next_run + 1
        run = self.live.run
        since = (self.live.watermark or T0 + run * SPAN) + self.draw.choice([0, 0, 7000])
        rows = (
            events(run, 70, since, 50_000, self.step * 100, self.step) if self.draw.random() < 0.7 else None
        )
        self.live.append(rows, since + 50_000, since=since)

    def close(self):
        if self.live:
            self.live.close()
        self.live = None

    def calibrate(self):
        table = stored(self.db, self.closed()["run"])
        table = table.set_column(table.column_names.index("energy"), "energy", pc.sqrt(table["energy"]))
        self.db.reprocess(table[self.draw.randrange(2) :])

    def shift(self):
        """Each run then overlaps its neighbour's old version."""
        runs = [run["run"] for run in self.db.runs() if run["rows"] and not run["live"]]
        tables = pa.concat_tables(
            [stored(self.db, run) for run in runs] or [events(0)], promote_options="permissive"
        )
        self.db.reprocess(tables, set="time = time - 300 us")

    def renumber(self):
        run = self.closed()
        table = events(run["run"], 50, run["start"], max(run["end"] - run["start"], 1000), seed=self.step)
        self.db.reprocess(table, drop_events=True, drop_columns=["raw"])

    def vouch(self):
        self.db.vouch(self.closed()["run"], since=1)

    def trim(self):
        run = self.closed()
        self.db.trim(run["run"], (run["start"] + run["end"]) // 2)

    def revert(self):
        run = self.closed()
        self.db.revert(run["run"], self.draw.randint(1, run["versions"]))

    def delete(self):
        self.db.delete(self.closed()["run"], yes=True)

    def expire(self):
        self.db.expire("0 s", yes=True)

    def tag(self):
        self.db.snapshot().tag(f"t/{self.step}")

    def tag_earlier(self):
        self.draw.choice(self.seen).tag(f"t{self.step}")

    def untag(self):
        self.db.untag(self.draw.choice(sorted(self.db.tags())))

    def values(self, run):
        numbers = stored(self.db, run).select(["run", "event"])[:: self.draw.randint(1, 3)]
        label = [self.draw.choice([None, 2**62 + self.step]) for _ in range(len(numbers))]
        score = [self.draw.choice([None, float("nan"), 0.5]) for _ in label]
        return numbers.append_column("label", pa.array(label, "i8")).append_column(
            "score", pa.array(score, "f4")
        )

    def add(self):
        run = self.draw.choice([run["run"] for run in self.db.runs() if run["rows"]])
        self.friend.add_columns(self.values(run), of=self.db.snapshot(), replace=True)

    def tag_friend(self):
        self.friend.snapshot().tag(f"f{self.step}")

    def publish(self):
        friends = [self.friend.dataset][: self.draw.randrange(2)]
        self.db.publish(self.name, self.db.snapshot().search(**PAIRS, friends=friends), f"step {self.step}")

    def unpublish(self):
        self.db.unpublish(f"{self.name}@{self.draw.choice(self.db.published(self.name))['version']}")


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("seed", json.loads(os.environ.get("CORROW_SITE_SEEDS", "[1, 2, 3]")))
def test_drawn_histories_give_the_same_answers_at_both_sites(cluster, second, db, copy, tmp_path, seed):
    story = Story(cluster, db, seed)
    for _ in range(3):
        for _ in range(story.draw.randint(3, 14)):
            story.go_on()
        jobs = story.draw.choice([1, 1, 3])
        is_published = any(entry["action"] == "publish" for entry in log_of(cluster, story.name))
        for name in [db.dataset, story.friend.dataset, *[story.name][:is_published]]:
            with cluster.connect(name) as here, second.connect(name) as there:
                for call in here.export, there.import_from:
                    assert [call(tmp_path, part=(job, jobs)) for job in range(jobs)][-1]["complete"]
                    log = there.log() if call == there.import_from else None
                    assert call(tmp_path) == {"files": 0, "bytes": 0, "complete": True}
                assert there.log() == log

        assert_same(db, copy)
        for tag in [None, *db.tags()]:
            for own in ["latest", *story.friend.tags()]:
                friends = [f"{story.friend.dataset}@{own}"]
                assert answers(copy.snapshot(tag), friends=friends) == answers(
                    db.snapshot(tag), friends=friends
                )
        listed = [
            [(each["version"], each["message"]) for each in site.published(story.name)] for site in (db, copy)
        ]
        assert listed[0] == listed[1]
        for version, _ in listed[0]:
            first, again = (
                corrow.read_result(f"corrow://{story.name}@{version}", site) for site in (db, copy)
            )
            assert plain(again.table) == plain(first.table)
            assert (
                again.snapshot.search(**again.search).table["prompt_address"] == again.table["prompt_address"]
            )
            assert plain(again.snapshot.search(**again.search).table) == plain(first.table)
            assert plain(pa.table(again.fetch())) == plain(pa.table(first.fetch()))
    assert copy.read("changes")["key"] == ["event"]


def log_of(cluster, name):
    with cluster.connect(name) as db, suppress(corrow.InputError):
        return db.log()
    return []


def record_bytes(folder):
    return sum(path.stat().st_size for path in folder.rglob("records-*"))


def test_records_move_once(db, copy, tmp_path, monkeypatch):
    monkeypatch.undo()

    def new_records():
        """Their bytes in the folder, and then in the second cluster. The old files are out of its reach."""
        before, old = record_bytes(tmp_path), list(tmp_path.rglob("records-*"))
        db.export(tmp_path)
        written, used = record_bytes(tmp_path) - before, copy.usage()["raw_bytes"] if old else 0
        for path in old:
            path.rename(path.with_name(f"_{path.name}"))
        copy.import_from(tmp_path)
        for path in old:
            path.with_name(f"_{path.name}").rename(path)
        assert_same(db, copy)
        return written, copy.usage()["raw_bytes"] - used

    db.load(events(1, size=5000)).tag("first")
    assert min(new_records()) > 100_000
    db.reprocess(stored(db, 1), set=["time = time + 5 ns", "energy = energy * 2"])
    assert new_records() == (0, 0)
    db.trim(1, T0 + SPAN + SPAN // 2)
    assert new_records() == (0, 0)
    db.revert(1, 1)
    assert new_records() == (0, 0)
    live = db.open_run(2)
    live.append(events(2, length=SPAN // 2, size=5000), T0 + 2 * SPAN + SPAN // 2)
    assert min(new_records()) > 100_000
    live.append(events(2, 5, live.watermark, SPAN // 2, first=100), T0 + 3 * SPAN)
    assert 0 < max(new_records()) < 5000
    live.close()
    assert new_records() == (0, 0)
    db.delete(1, yes=True)
    assert new_records() == (0, 0)
    db.snapshot("first").tag("again")
    assert new_records() == (0, 0)


def test_small_runs_share_uploads_and_jobs_may_race(db, copy, tmp_path):
    db.load([events(run, 5) for run in range(4, 160, 4)]).tag("first")
    db.reprocess(stored(db, 8), set="energy = 1.0")
    with ThreadPoolExecutor() as pool:
        for call in db.export, copy.import_from:
            assert any(each["complete"] for each in pool.map(partial(job, call, tmp_path), range(3)))
    assert_same(db, copy)
    assert len({each["id"] for each in copy.read("changes")["changes"] if each["version"]}) <= 5


def job(call, folder, index):
    return call(folder, part=(index, 3))


def test_any_reader_can_join_the_files(db, cli, tmp_path):
    table = events(3)
    db.load(table)
    assert "complete" in cli("export", "out").stderr
    files = tmp_path / "out" / db.dataset / "runs" / "3"
    found = duckdb.sql(
        f"select {', '.join(table.column_names)} from '{files}/events-*.parquet' "
        f"left join '{files}/records-*.parquet' using (run, event, address) order by time, event"
    )
    assert plain(pa.table(found.arrow())) == plain(
        table.sort_by([("time", "ascending"), ("event", "ascending")])
    )


def test_records_in_place_travel_as_pointers(db, copy, tmp_path):
    place = {"raw_file": "eos/a.dat", "raw_offset": 7, "raw_length": 3, "raw_crc32": 5}
    rows = [
        {"time": T0, "run": 1, "event": 0, "raw": None, **place},
        {"time": T0, "run": 1, "event": 1, "raw": b"own"},
    ]
    db.load(pa.Table.from_pylist(rows))
    db.export(tmp_path / "first")
    copy.import_from(tmp_path / "first")
    copy.export(tmp_path / "second")
    for site in "first", "second":
        files = tmp_path / site / db.dataset / "runs/1/records-*.parquet"
        found = duckdb.sql(f"select raw, {', '.join(place)} from '{files}' order by event")
        assert found.fetchall() == [(None, *place.values()), (b"own", None, None, None, None)]


@pytest.mark.parametrize("pattern", ["events-*", "records-*", "version-*", "manifest.json"])
@pytest.mark.parametrize("harm", ["damaged", "missing"])
def test_a_harmed_file_is_refused_by_name_and_mended(db, copy, tmp_path, pattern, harm):
    db.load(events(1)).tag("paper")
    db.export(tmp_path)
    path = max(tmp_path.rglob(pattern))
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data) if harm == "damaged" else path.unlink()
    with pytest.raises(corrow.InputError, match=f"{path.name} is {harm}"):
        copy.import_from(tmp_path)
    assert db.dataset not in [each["name"] for each in copy.datasets()]
    path.unlink(missing_ok=True)
    db.export(tmp_path)
    copy.import_from(tmp_path)
    assert_same(db, copy)


@pytest.mark.parametrize("outside", ["../../{}", "runs/1/../../../../{}", "{folder}/{}"])
def test_a_manifest_leads_to_no_other_file(db, copy, tmp_path, outside):
    db.load(events(1))
    db.export(tmp_path / "out")
    path = tmp_path / "out" / db.dataset / "manifest.json"
    manifest = json.loads(path.read_text())
    (entry,) = manifest["versions"]["1"].values()
    moved = shutil.copy(path.parent / entry["path"], tmp_path)
    entry["path"] = outside.format(os.path.basename(moved), folder=tmp_path)
    del manifest["sha256"]
    path.write_text(json.dumps(manifest | {"sha256": hashlib.sha256(encode(manifest)).hexdigest()}))
    with pytest.raises(corrow.InputError, match="no file of an export"):
        copy.import_from(tmp_path / "out")


@pytest.mark.parametrize("deed", ["load", "reprocess", "tag", "open"])
def test_what_the_second_site_wrote_stays(db, copy, tmp_path, deed):
    db.load(events(1))
    live = db.open_run(2)
    live.append(events(2), T0 + 3 * SPAN)
    db.export(tmp_path)
    copy.import_from(tmp_path)
    deeds = {
        "load": lambda: copy.load(events(0)),
        "reprocess": lambda: copy.reprocess(stored(copy, 1), set="energy = 1.0"),
        "tag": lambda: copy.snapshot().tag("paper"),
        "open": lambda: copy.open_run(3).append(None, T0 + 3 * SPAN + 5),
    }
    deeds[deed]()
    own = copy.snapshot(), copy.tags()
    live.append(events(2, 5, T0 + 3 * SPAN, first=100), T0 + 4 * SPAN).tag("paper")
    db.export(tmp_path)
    with pytest.raises(corrow.ConflictError):
        copy.import_from(tmp_path)
    assert (copy.snapshot(), copy.tags()) == own


def test_neither_an_older_export_nor_another_dataset_is_mixed_in(cluster, second, db, copy, tmp_path):
    db.load(events(1))
    db.export(tmp_path / "old")
    db.load(events(2))
    db.export(tmp_path / "new")
    copy.import_from(tmp_path / "new")
    with pytest.raises(corrow.ConflictError, match="older export"):
        copy.import_from(tmp_path / "old")
    with pytest.raises(corrow.ConflictError, match="another dataset"):
        copy.export(tmp_path / "new")
    with pytest.raises(corrow.ConflictError, match="not from"):
        db.import_from(tmp_path / "new")
    with second.connect(f"{db.dataset}.renamed") as renamed:
        renamed.import_from(tmp_path / "old")
        assert renamed.snapshot().runs == {1: 1}


def test_both_resume_wherever_they_are_cut_off(db, copy, tmp_path, monkeypatch):
    db.load(events(1)).tag("first")
    db.reprocess(stored(db, 1), set="energy = 1.0")
    db.open_run(2).append(events(2), T0 + 3 * SPAN).tag("live")

    def cut_off(call, owner, method):
        """Each try gets one step further."""
        real, tries = getattr(owner, method), 0

        def failing(*arguments, **options):
            answer = real(*arguments, **options)
            if repr(answer) in done and owner is Folder:
                return answer
            done.add(repr(answer))
            raise KeyboardInterrupt

        done = set()
        with monkeypatch.context() as patch:
            patch.setattr(owner, method, failing)
            while tries := tries + 1:
                with suppress(KeyboardInterrupt):
                    call(tmp_path)
                    return tries

    monkeypatch.setattr("corrow.second_site.shares._RUNS_AT_ONCE", 1)
    assert cut_off(db.export, Folder, "write") > 5
    assert cut_off(copy.import_from, corrow.loading, "send") > 3
    assert_same(db, copy)
    assert copy.usage()["raw_bytes"] == db.usage()["raw_bytes"]


@pytest.mark.parametrize("history", ["live", "tagged while live", "no runs"])
def test_another_job_may_take_any_step_first_and_die(second, db, tmp_path, monkeypatch, history):
    live = db.open_run(1)
    if history == "no runs":
        live.close()
    else:
        first = live.append(events(1, 5), T0 + 2 * SPAN)
    if history == "tagged while live":
        first.tag("first")
        live.close()
        db.open_run(2).append(events(2, 5), T0 + 3 * SPAN)
    db.export(tmp_path)

    def stepwise(write, target, *arguments, **request):
        if target is rival:
            write(target, *arguments, **request)
            raise KeyboardInterrupt
        if next(steps) == overtaken:
            with suppress(KeyboardInterrupt):
                rival.import_from(tmp_path)
        return write(target, *arguments, **request)

    monkeypatch.setattr(Connection, "action", partialmethod(partial(stepwise, Connection.action)))
    monkeypatch.setattr(corrow.loading, "send", partial(stepwise, corrow.loading.send))
    for overtaken in itertools.count():
        steps, name = itertools.count(), f"{db.dataset}-{overtaken}"
        with second.connect(name) as copy, second.connect(name) as rival:
            assert copy.import_from(tmp_path)["complete"]
            has_met = next(steps) > overtaken
            assert_same(db, copy)
            assert copy.import_from(tmp_path)["complete"]
        if not has_met:
            break
    assert overtaken >= 2


def test_a_restricted_dataset_is_not_open_at_the_second_site(second, db, copy, tmp_path):
    reader, absent, stranger = (f"{name}-{db.dataset}" for name in ("reader", "absent", "stranger"))
    db.add_user(reader), db.add_user(absent)
    db.restrict([reader, absent])
    db.load(events(1))
    db.export(tmp_path)
    for name in reader, stranger:
        copy.add_user(name).write(tmp_path / f"{name}.toml")
    copy.import_from(tmp_path)
    with corrow.connect(tmp_path / f"{reader}.toml", db.dataset) as allowed:
        assert allowed.snapshot().count() == 60
    with corrow.connect(tmp_path / f"{stranger}.toml", db.dataset) as other, pytest.raises(corrow.InputError):
        other.snapshot()


def test_a_published_file_keeps_its_number(db, copy, tmp_path):
    for gap in "1 s", "2 s":
        (tmp_path / "dq.toml").write_text(f'longest_gap = "{gap}"')
        db.publish(db.dataset, tmp_path / "dq.toml")
    db.unpublish(f"{db.dataset}@1")
    db.export(url := f"memory://{db.dataset}")
    copy.import_from(url)
    with corrow.published.brief_copy_of(copy, f"{db.dataset}@2") as found:
        assert found.path.read_text() == 'longest_gap = "2 s"'
    for site in db, copy:
        site.publish(db.dataset, tmp_path / "dq.toml")
    db.export(url)
    with pytest.raises(corrow.ConflictError, match="not from"):
        copy.import_from(url)
