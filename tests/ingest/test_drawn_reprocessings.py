"""Each event has a true id, which only its record and the model know. Nothing may pass to another event."""

import random
from collections import Counter
from dataclasses import dataclass, replace
from itertools import combinations

import pyarrow as pa
import pytest
from corrow import InputError, catalog

from tests.catalog import probes
from tests.ingest.events import EPOCH
from tests.ingest.test_own_checksums import sealed

TICK = 1000


def record_of(event_id):
    """All have one length and one CRC-32."""
    return sealed(b"%04d" % event_id)


@dataclass(frozen=True)
class Event:
    id: int
    tick: int
    module: int
    number: int = -1


@dataclass(frozen=True)
class Version:
    events: list[Event]
    offset: int  # Of its clock.
    numbering: int  # Versions with the same one were shown to have the same numbers.

    @property
    def ids(self):
        return {event.number: event.id for event in self.events}


class Model:
    def __init__(self, db, rng):
        self.db, self.rng = db, rng
        self.has_records, self.by_row = rng.random() < 0.7, rng.random() < 0.7
        ticks = rng.choice([6, 30, 10**6])  # The coarser the clock, the more ties.
        self.unused = [
            (tick, module) for tick in rng.sample(range(ticks), min(ticks, 30)) for module in range(9)
        ]
        rng.shuffle(self.unused)
        self.made, self.key, self.seen = 0, None, Counter()
        self.now = Version(self.numbered([self.new_event() for _ in range(24)]), 0, 0)
        self.versions, self.most, self.meanings = {1: self.now}, 24, {*self.now.ids.items()}
        self.ever, self.vouched = dict(self.versions), []
        db.load(self.table(self.now, self.has_records))

    def new_event(self, among=None):
        tick, module = next(each for each in self.unused if among is None or each[0] in among)
        self.unused.remove((tick, module))
        self.made += 1
        return Event(self.made, tick, module, self.made)

    def numbered(self, events):
        events = sorted(events, key=lambda event: event.tick)
        return [replace(event, number=row) for row, event in enumerate(events)] if self.by_row else events

    def table(self, version, raw):
        """`place` follows the rows, and `energy` is fitted anew, so neither says which event is which."""
        rows = [
            {"run": 1, "event": event.number, "time": EPOCH + event.tick * TICK + version.offset}
            | {"module": event.module, "place": row % 4, "energy": self.rng.random()}
            | ({"raw": record_of(event.id)} if raw else {})
            for row, event in enumerate(version.events)
        ]
        return pa.Table.from_pylist(rows)

    def step(self):
        deed = self.rng.choice(["reprocess"] * 6 + ["revert", "trim", "trim", "expire", "vouch"])
        if deed == "reprocess":
            self.reprocess()
        elif deed == "vouch":
            self.vouch()
        elif deed == "expire":
            self.db.expire(0, yes=True)
            self.versions = {}
        elif deed == "revert" and self.versions:
            version = self.rng.choice([*self.versions])
            self.db.revert(1, version)
            self.now = self.versions[version]
        elif (last := self.now.events[-1].tick) > self.now.events[len(self.now.events) // 2].tick:
            self.db.trim(1, EPOCH + last * TICK + self.now.offset)
            self.now = replace(self.now, events=[event for event in self.now.events if event.tick < last])
        number = self.db.snapshot().runs[1]
        self.versions[number] = self.ever[number] = self.now

    def vouch(self):
        """From as early a version as that is true for."""
        for since in sorted(self.ever):
            versions = [version for number, version in self.ever.items() if number >= since]
            meanings = {meaning for version in versions for meaning in version.ids.items()}
            if all(one[0] != other[0] and one[1] != other[1] for one, other in combinations(meanings, 2)):
                self.db.vouch(1, since=since)
                self.vouched.append(versions)
                return

    def must_follow(self, then):
        return then.numbering == self.now.numbering or any(
            then in each and self.now in each for each in self.vouched
        )

    def reprocess(self):
        rng, old, events = self.rng, self.now, list(self.now.events)
        if rng.random() < 0.25:
            events.pop(rng.choice([-1, rng.randrange(len(events))]))
        ticks = {event.tick for event in events}
        if rng.random() < 0.25 and any(tick in ticks for tick, _ in self.unused):
            events.append(self.new_event(ticks))
        if rng.random() < 0.25:
            rng.shuffle(events)  # Only ties change places.
        shift = rng.choice([0, 0, rng.randrange(1, 10**9)])
        new = Version(self.numbered(events), old.offset + shift, rng.getrandbits(60))
        told = {"raw": self.has_records and rng.random() < 0.3, "saved_time": rng.random() < 0.5}
        is_right = all(new.ids.get(number, id) == id for number, id in old.ids.items())
        told |= {"key": rng.random() < 0.2, "trust_numbers": is_right and rng.random() < 0.2}
        is_reused = any(number in new.ids and new.ids[number] != id for number, id in self.meanings)
        while advice := self.refusal(new, shift, **told):
            self.seen["refused"] += 1
            if shift and "'saved_time'" in advice and not told["saved_time"]:
                told["saved_time"] = True
            elif 'key=["module"]' in advice and not told["key"]:
                told["key"] = True
            elif "traded their values of 'place'" in advice and not told["trust_numbers"]:
                assert not self.by_row  # The same rows could mean that `place` is the detector's.
                told["trust_numbers"] = True
            else:
                last_resort = "raw" if self.has_records else "trust_numbers"
                assert is_reused and f"'{last_resort}'" in advice and not told[last_resort]
                told[last_resort] = True
        self.key = self.key or told["key"]
        has_ties = any(len({event.tick for event in each.events}) < len(each.events) for each in (old, new))
        is_shown = (told["saved_time"] or not shift) and bool(self.key or told["raw"] or not has_ties)
        before, after = {*old.ids.items()}, {*new.ids.items()}
        places = [{event.id: row % 4 for row, event in enumerate(each.events)} for each in (old, new)]
        is_shown &= (
            told["raw"] or not has_ties or all(places[1].get(id, at) == at for id, at in places[0].items())
        )
        if is_shown and (after <= before or (after >= before and len(before) == self.most)):
            new = replace(new, numbering=old.numbering)
        assert is_right or told["raw"] or told["trust_numbers"]
        self.now, self.most, self.meanings = new, max(self.most, len(after)), self.meanings | after

    def refusal(self, new, shift, raw, saved_time, key, trust_numbers):
        table = self.table(new, raw)
        if saved_time:
            table = table.append_column("saved_time", [table["time"].to_numpy() - shift])
        options = {"key": ["module" if self.by_row else "event"]} if key else {}
        try:
            self.db.reprocess(
                table.take(self.rng.sample(range(len(table)), len(table))),
                trust_numbers=trust_numbers,
                **options,
            )
        except InputError as error:
            return str(error)
        return None

    def answer(self, ask, must):
        try:
            found = ask()
        except InputError as error:
            assert not must and ("renumbered" in str(error) or "other events" in str(error))
            found = None
        self.seen["answered" if found is not None else "declined"] += 1
        return found


def check_friend(model, snapshot, friend, then):
    def ask():
        return snapshot.search(prompt="not isnan(id)", friends=[friend]).table.to_pydict()

    if (rows := model.answer(ask, model.must_follow(then))) is not None:
        assert rows["prompt_id"] == [model.now.ids[number] for number in rows["prompt_event"]]
        assert {*rows["prompt_id"]} == {*then.ids.values()} & {*model.now.ids.values()}
    return rows


def check_result(model, snapshot, result, then):
    ids = model.now.ids
    meant = {then.ids[number] for number in result.table["prompt_event"].to_pylist()}
    frame = result.to_pandas()
    for table in result, frame, frame[["prompt_run", "prompt_event"]]:
        must = table is result and model.must_follow(then) and then in model.versions.values()
        if (picked := model.answer(lambda table=table: snapshot.search(events=table), must)) is not None:
            assert {ids[number] for number in picked.table["prompt_event"].to_pylist()} == meant & {
                *ids.values()
            }


def check_late_scores(model, snapshot, result, then, name):
    """A job scores the events of an earlier result, and adds its column to the dataset as it is by then."""
    table = result.table.select(["prompt_run", "prompt_event", "prompt_time"]).rename_columns(
        ["run", "event", "time"]
    )
    table = table.append_column("id", [[then.ids[number] for number in table["event"].to_pylist()]])
    named = table.replace_schema_metadata(result.table.schema.metadata)
    scores, of = model.rng.choice(
        [
            (named, snapshot),
            (named, model.db.dataset),
            (table, model.db.dataset),
            (table.drop_columns("time"), model.db.dataset),
        ]
    )
    try:
        friend = model.db._for_dataset(name).add_columns(scores, of=of, columns=["run", "event", "id"])
    except InputError as error:
        assert any(cause in str(error) for cause in ("renumbered", "other events", "has no event"))
        assert then is not model.now or of is not snapshot
        return
    rows = snapshot.search(prompt="not isnan(id)", friends=[friend]).table.to_pydict()
    assert rows["prompt_id"] == [model.now.ids[number] for number in rows["prompt_event"]]
    model.seen["scored"] += 1


def check_records(model, snapshot):
    for batch in snapshot.search().fetch() if model.has_records else ():
        for row in batch.to_pylist():
            own = model.now.ids[row["event"]]
            # An event that came without `raw` has no record.
            assert row["raw"] == record_of(own) or (not row["raw"] and own > 24)


def play(db, seed):
    """Returns the model, and each friend with a result and their version."""
    model, earlier = Model(db, random.Random(seed)), []
    for step in range(9):
        snapshot, ids = db.snapshot(), model.now.ids
        if step % 3 == 0:
            friend = db._for_dataset(f"{db.dataset}.{step}")
            friend.add_columns({"run": [1] * len(ids), "event": [*ids], "id": [*ids.values()]}, of=snapshot)
            result = snapshot.search(events=[[1, number] for number in model.rng.sample([*ids], 2)])
            earlier.append((friend.dataset, result, model.now))
        for friend, result, then in earlier:
            check_friend(model, snapshot, friend, then)
            check_result(model, snapshot, result, then)
        check_late_scores(model, snapshot, *model.rng.choice(earlier)[1:], f"{db.dataset}.late.{step}")
        check_records(model, snapshot)
        model.step()
    return model, earlier


@pytest.mark.parametrize("seeds", range(4))
def test_no_record_value_or_pick_changes_its_owner(db, seeds):
    seen = Counter()
    for seed in range(6 * seeds, 6 * seeds + 6):
        seen += play(db._for_dataset(f"{db.dataset}.{seed}"), seed)[0].seen
    assert min(seen["refused"], seen["answered"], seen["declined"], seen["scored"]) > 0


def test_a_restore_changes_no_verdict(make_cluster, tmp_path):
    def verdicts():
        return [
            check_friend(model, model.db.snapshot(), friend, then)
            for model, earlier in played
            for friend, _, then in earlier
        ]

    cluster = make_cluster()
    with cluster.connect() as db:
        catalog.backup(db, tmp_path / "catalog.db")
        played = [play(db._for_dataset(f"drawn.{seed}"), seed) for seed in range(100, 103)]
        for model, _ in played:
            model.vouch()
        before = verdicts()
        cluster.down()
        catalog.restore(cluster, tmp_path / "catalog.db")
        probes.agree(cluster)
        assert verdicts() == before
