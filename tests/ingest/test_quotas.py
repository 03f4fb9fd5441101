"""What counts toward a quota, and that no way of writing gets past it."""

import random
import uuid
from concurrent.futures import ThreadPoolExecutor

import corrow
import pyarrow as pa
import pytest
from corrow.database import Database

from .events import make_run, shuffled, time_at
from .test_removal import heavy_run

EVENTS = 40


def owner(db, quota):
    """Gives a function that connects a new user to a dataset of hers."""
    name = uuid.uuid4().hex
    config = db.add_user(name, write=f"{name}.*", quota=quota)
    return lambda suffix="a": Database(config, f"{name}.{suffix}", 60)


class Model:
    """A record is its number and size, a version maps events to records, and a snapshot runs to versions."""

    def __init__(self, db, draw):
        self.db, self.draw = db, draw
        self.snapshots = [{}]
        self.tags = {}
        self.history = {}  # By run: its versions since its load, the current one last.
        self.steps = 0

    def bytes_of(self, snapshots):
        versions = [version for snapshot in snapshots for version in snapshot.values()]
        return sum(size for _, size in {record for version in versions for record in version.values()})

    def change(self, run, version):
        self.snapshots.append(self.snapshots[-1] | {run: version})

    def write(self, run, with_raw):
        history = self.history.get(run, [])
        numbers = sorted(self.draw.sample(range(EVENTS), self.draw.choice([10, 20, 30, EVENTS])))
        if history and self.draw.random() < 0.2:
            numbers = sorted(history[-1][1])
        events = make_run(run, EVENTS, calibration=self.steps, raw=False).take(numbers)
        if with_raw:
            version = {number: ((self.steps, number), self.draw.randint(1, 20_000)) for number in numbers}
            events = events.append_column("raw", pa.array([bytes(size) for _, size in version.values()]))
        else:
            known = {number: record for _, earlier in history for number, record in earlier.items()}
            version = {number: known.get(number, (None, 0)) for number in numbers}
        usage = self.db.usage()
        least = usage["index_bytes"] + self.bytes_of([*self.snapshots, {run: version}])
        try:
            if history:
                saved = self.db.reprocess(events, drop_events=True, trust_numbers=True)
            else:
                saved = self.db.load(events)
        except corrow.ConflictError:
            assert least + 10_000 > usage["quota"]  # Its index takes less.
            return
        self.history[run] = [*history, (saved.written[0]["version"], version)]
        self.change(run, version)

    def expire(self):
        kept = [*self.tags.values(), self.snapshots[-1]]
        assert self.db.expire(0)["raw_bytes"] == self.bytes_of(self.snapshots) - self.bytes_of(kept)
        self.db.action("expire", older_than=0, yes=True)
        self.snapshots = kept
        for run, history in self.history.items():
            history[:] = [each for each in history if any(each[1] is snapshot.get(run) for snapshot in kept)]

    def step(self):
        self.steps += 1
        run = self.draw.choice([1, 1, 2])
        weights = {"inherit": 8, "store": 3, "tag": 3, "untag": 2, "expire": 3, "revert": 1, "delete": 0.5}
        (kind,) = self.draw.choices(list(weights), list(weights.values()))
        if run not in self.history or kind in ("inherit", "store"):
            self.write(run, with_raw=kind != "inherit" or run not in self.history)
        elif kind == "tag":
            self.db.snapshot().tag(f"t{self.steps}")
            self.tags[f"t{self.steps}"] = self.snapshots[-1]
        elif kind == "untag" and self.tags:
            self.db.untag(name := self.draw.choice(list(self.tags)))
            del self.tags[name]
        elif kind == "expire":
            self.expire()
        elif kind == "revert":
            number, version = self.draw.choice(self.history[run])
            self.db.revert(run, number)
            self.history[run].append((number, version))
            self.change(run, version)
        elif kind == "delete":
            assert self.db.delete(run, yes=True)["raw_bytes"] == self.bytes_of(
                [dict(self.history.pop(run)[-1:])]
            )
            self.change(run, {})


@pytest.mark.parametrize("seed", range(6))
def test_usage_reports_and_refusals_agree_with_a_model(db, seed):
    with owner(db, ["1.5 MB", "1 GB"][seed % 2])() as own:
        model = Model(own, random.Random(seed))
        for _ in range(80):
            model.step()
            usage = own.through(model.steps % 5).usage()
            assert usage["raw_bytes"] == model.bytes_of(model.snapshots)
            assert usage["raw_bytes"] + usage["index_bytes"] == usage["owned_bytes"] <= usage["quota"]


def test_a_run_that_is_recorded_again_is_held_to_the_quota(db):
    events = heavy_run(1)
    with owner(db, "500 kB")() as own:
        with own.open_run(1) as live:
            live.append(events, until=time_at(events, -1) + 1)
        own.delete(1, yes=True)
        with pytest.raises(corrow.ConflictError, match="quota"):
            own.open_run(1).append(events, until=time_at(events, -1) + 1)


def submit_until_refused(own):
    """Batches of 100 kB."""
    events = heavy_run(1, 2001)
    live = own.open_run(1)
    with pytest.raises(corrow.ConflictError, match="quota"):
        for end in range(100, 2001, 100):
            live.submit(events[end - 100 : end], until=time_at(events, end))
        live.flush()
    return own.usage()["raw_bytes"]


@pytest.mark.parametrize("writers", [1, 6])
def test_batches_in_flight_stop_with_the_one_that_passes_the_quota(db, writers):
    connect = owner(db, "390 kB")

    def write(suffix):
        with connect(suffix) as own:
            return submit_until_refused(own)

    with ThreadPoolExecutor(writers) as pool:
        assert sum(pool.map(write, range(writers))) == 400_000


def test_rows_that_must_be_sorted_take_no_more_of_the_quota(make_cluster):
    db = make_cluster(segment_rows=10_000, sort_rows=10_000).connect()
    events = make_run(1, 100_000, raw=False)
    db.load(events)
    with owner(db, db.usage()["index_bytes"] * 3 // 2)() as own:
        assert own.load(shuffled(events).to_reader(10_000)).count() == len(events)


def test_a_trim_beyond_the_quota_leaves_the_run_live(db):
    mine, events = owner(db, 1)(), make_run(1, EVENTS)
    mine.open_run(1).append(events, until=time_at(events, -1) + 1)
    with pytest.raises(corrow.ConflictError, match="quota"):
        mine.trim(1, time_at(events, 10))
    assert mine.runs()[0]["live"]


def recorded(db, events):
    db.open_run(1).append(events, until=time_at(events, -1) + 1)
    return db


def test_a_trim_closes_the_live_run_only_if_its_index_fits(db):
    events = make_run(1, EVENTS)
    recorded(db, events).trim(1, time_at(events, 30))
    needed = db.usage()["index_bytes"] + db.usage()["raw_bytes"]
    mine = recorded(owner(db, needed - 100)(), events)
    with pytest.raises(corrow.ConflictError, match="quota"):
        mine.trim(1, time_at(events, 30))
    assert mine.runs()[0]["live"]
    assert recorded(owner(db, needed + 100)(), events).trim(1, time_at(events, 30)).count() == 30


def test_a_trim_that_is_refused_once_it_has_closed_the_run_says_so(db, monkeypatch):
    events, connect = make_run(1, EVENTS), owner(db, 10**6)
    mine, other = recorded(connect(), events), connect("b").open_run(1)
    run = mine.open_run(1)

    def use_up_the_quota(_run):
        heavy = make_run(1, EVENTS, raw=False).append_column("raw", [[bytes(10**5)] * EVENTS])
        other.append(heavy, until=time_at(heavy, -1) + 1)
        return run

    monkeypatch.setattr(mine, "open_run", use_up_the_quota)
    with pytest.raises(corrow.ConflictError, match=r"run 1 is now closed, but not trimmed: .* quota"):
        mine.trim(1, time_at(events, -1))


def test_all_tries_of_the_batch_that_passes_the_quota_are_acknowledged(db):
    events = shuffled(make_run(1, 200_000, raw=False)).select(["event"])
    events = events.append_column("time", make_run(1, len(events), raw=False)["time"])
    for _ in range(8):
        run = owner(db, 1)().open_run(1)
        with ThreadPoolExecutor(12) as pool:
            tries = [pool.submit(run.append, events, until=time_at(events, -1) + 1) for _ in range(12)]
        assert [each.exception() for each in tries] == [None] * 12
