"""Each event has a true id, which only its record and the model know. Nothing may pass to another event."""

import random
from collections import Counter
from dataclasses import dataclass, replace

import pyarrow as pa
import pytest
from corrow import InputError

from tests.ingest.events import EPOCH

TICK = 1000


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
            | ({"raw": b"%d" % event.id} if raw else {})
            for row, event in enumerate(version.events)
        ]
        return pa.Table.from_pylist(rows)

    def step(self):
        deed = self.rng.choice(["reprocess"] * 6 + ["revert", "trim", "expire"])
        if deed == "reprocess":
            self.reprocess()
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
        self.versions[self.db.snapshot().runs[1]] = self.now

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
        told |= {"key": rng.random() < 0.2, "trust_numbers": False}
        is_reused = any(number in new.ids and new.ids[number] != id for number, id in self.meanings)
        while advice := self.refusal(new, shift, **told):
            self.seen["refused"] += 1
            if shift and "'saved_time'" in advice and not told["saved_time"]:
                told["saved_time"] = True
            elif 'key=["module"]' in advice and not told["key"]:
                told["key"] = True
            else:
                last_resort = "raw" if self.has_records else "trust_numbers"
                assert is_reused and f"'{last_resort}'" in advice and not told[last_resort]
                told[last_resort] = True
        self.key = self.key or told["key"]
        has_ties = any(len({event.tick for event in each.events}) < len(each.events) for each in (old, new))
        is_shown = (told["saved_time"] or not shift) and (self.key or told["raw"] or not has_ties)
        before, after = {*old.ids.items()}, {*new.ids.items()}
        if is_shown and (after <= before or (after >= before and len(before) == self.most)):
            new = replace(new, numbering=old.numbering)
        if not (told["raw"] or told["trust_numbers"]):
            assert all(new.ids.get(number, id) == id for number, id in before)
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

    if (rows := model.answer(ask, then.numbering == model.now.numbering)) is not None:
        assert rows["prompt_id"] == [model.now.ids[number] for number in rows["prompt_event"]]
        assert {*rows["prompt_id"]} == {*then.ids.values()} & {*model.now.ids.values()}


def check_result(model, snapshot, result, then):
    ids = model.now.ids
    meant = {then.ids[number] for number in result.table["prompt_event"].to_pylist()}
    frame = result.to_pandas()
    for table in result, frame, frame[["prompt_run", "prompt_event"]]:
        must = table is result and then.numbering == model.now.numbering and then in model.versions.values()
        if (picked := model.answer(lambda table=table: snapshot.search(events=table), must)) is not None:
            assert {ids[number] for number in picked.table["prompt_event"].to_pylist()} == meant & {
                *ids.values()
            }


@pytest.mark.parametrize("seeds", range(4))
def test_no_record_value_or_pick_changes_its_owner(cluster, dataset, seeds):
    seen = Counter()
    for seed in range(6 * seeds, 6 * seeds + 6):
        with cluster.connect(f"{dataset}.{seed}") as db:
            model, earlier = Model(db, random.Random(seed)), []
            for step in range(8):
                snapshot, ids = db.snapshot(), model.now.ids
                if step % 3 == 0:
                    with cluster.connect(f"{db.dataset}.{step}") as mine:
                        mine.add_columns(
                            {"run": [1] * len(ids), "event": [*ids], "id": [*ids.values()]}, of=snapshot
                        )
                    result = snapshot.search(events=[[1, number] for number in model.rng.sample([*ids], 2)])
                    earlier.append((mine.dataset, result, model.now))
                for friend, result, then in earlier:
                    check_friend(model, snapshot, friend, then)
                    check_result(model, snapshot, result, then)
                for batch in snapshot.search().fetch() if model.has_records else ():
                    for row in batch.to_pylist():
                        # An event that came without `raw` has no record.
                        assert row["raw"] == b"%d" % ids[row["event"]] or (
                            not row["raw"] and ids[row["event"]] > 24
                        )
                model.step()
            seen += model.seen
    assert min(seen["refused"], seen["answered"], seen["declined"]) > 0
