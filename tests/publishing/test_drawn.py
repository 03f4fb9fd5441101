"""Publishing among loads, reprocessings, friends, deletions, expiries and restrictions, against a model."""

import random
from dataclasses import dataclass
from functools import partial

import corrow
import pytest
from corrow import ConflictError, DeniedError, InputError

from tests.friends.events import events, scores

COUNT, STEPS = 6, 60


@dataclass(frozen=True)
class Found:
    result: corrow.Result
    snapshots: frozenset[str]  # The dataset's, and the friend's.
    rows: list[tuple]  # Each one's run, event, energy and score.
    records: list[bytes]
    datasets: frozenset[str]


class Model:
    """Each step makes a call, and checks its outcome. Dicts stand for the cluster."""

    def __init__(self, db, draw, file, guest):
        self.db, self.friend, self.draw, self.file = db, db._for_dataset(f"{db.dataset}.psd"), draw, file
        self.step = 0
        self.guest = guest  # The connection of a user, who may only read.
        self.barred = set()  # The names whose readers do not include them.
        self.runs = {}  # The steps that gave each its energies and its records.
        self.scores = {}  # By run.
        self.standing = {db: [], self.friend: []}  # The snapshots that have not expired, in order.
        self.found = []
        self.versions = {f"{db.dataset}.{name}": [] for name in ("a", "b")}  # Found, runs, or None once gone.
        self.load()
        self.add_scores()

    def wrote(self, db, snapshot):
        self.standing[db].append(snapshot.id)

    def upload(self, run, has_records):
        table = events(run, COUNT).set_column(3, "energy", [[float(self.step)] * COUNT])
        raw = [b"%d %d %d" % (self.step, run, event) for event in range(COUNT)]
        return table.append_column("raw", [raw]) if has_records else table

    def load(self):
        run = self.step + 1
        self.wrote(self.db, self.db.load(self.upload(run, True)))
        self.runs[run] = (self.step, self.step)

    def reprocess(self):
        run, has_records = self.draw.choice([*self.runs]), self.draw.random() < 0.5
        self.wrote(self.db, self.db.reprocess(self.upload(run, has_records)))
        self.runs[run] = (self.step, self.step if has_records else self.runs[run][1])
        if has_records and run in self.scores:  # Other records start a numbering.
            self.add_scores(run)

    def delete(self):
        if len(self.runs) > 1:
            self.db.delete(run := self.draw.choice([*self.runs]), yes=True)
            self.wrote(self.db, self.db.snapshot())
            del self.runs[run]

    def add_scores(self, run=None):
        run = run or self.draw.choice([*self.runs])
        added = scores(run, range(COUNT), psd=float(self.step))
        self.wrote(self.friend, self.friend.add_columns(added, of=self.db.snapshot(), replace=True))
        self.scores[run] = self.step

    def search(self):
        keys, runs, sources = {}, sorted(self.runs), [self.db.dataset]
        if lists := self.published(list):
            name, listed = self.draw.choice(lists)
            keys["good_runs"], runs = f"corrow://{name}", [run for run in runs if run in listed]
            sources.append(name.partition("@")[0])
        used = {self.standing[self.db][-1]}
        if has_friend := self.draw.random() < 0.5:
            keys["friends"] = [self.friend.dataset]
            used.add(self.standing[self.friend][-1])
        each = [(run, event) for run in runs for event in range(COUNT)]
        rows = [
            (run, event, self.runs[run][0], self.scores.get(run) if has_friend else None)
            for run, event in each
        ]
        records = [b"%d %d %d" % (self.runs[run][1], run, event) for run, event in each]
        datasets = frozenset([*sources, *keys.get("friends", ())])
        self.found.append(Found(self.db.snapshot().search(**keys), frozenset(used), rows, records, datasets))
        assert rows_of(self.found[-1].result) == rows

    def publish_runs(self):
        first = self.draw.randint(0, self.step // 2)
        self.publish(self.file("good.txt", f"{first}-{first + 30}\n"), [*range(first, first + 31)])

    def publish_result(self):
        self.search()
        found = self.draw.choice(self.found[-3:])
        if found.snapshots <= {*self.standing[self.db], *self.standing[self.friend]}:
            return self.publish(found.result, found)
        with pytest.raises(InputError, match="expired"):
            self.publish(found.result, found)

    def publish(self, what, content):
        name = self.draw.choice([*self.versions])
        assert self.db.publish(name, what) == f"{name}@{len(self.versions[name]) + 1}"
        self.versions[name].append(content)

    def unpublish(self):
        name = self.draw.choice([*self.versions])
        version = self.draw.randint(1, len(self.versions[name]) + 1)
        if not any(self.versions[name][version - 1 : version]):
            with pytest.raises(InputError):
                self.db.unpublish(f"{name}@{version}")
            return
        self.db.unpublish(f"{name}@{version}")
        self.versions[name][version - 1] = None

    def delete_name(self):
        if any(versions := self.versions[name := self.draw.choice([*self.versions])]):
            self.db._for_dataset(name).delete(all=True, yes=True)
            versions[:] = [None] * len(versions)

    def expire(self):
        db = self.draw.choice([*self.standing])
        *older, latest = self.standing[db]
        holders = {name: found.snapshots & {*older} for name, found in self.published(Found)}
        kept = [each for each in older if any(each in held for held in holders.values())]
        report = db.expire(0, yes=True)
        assert report["snapshots"] == len(older) - len(kept)
        assert {text.split()[3] for text in report["held_by"]} == {name for name in holders if holders[name]}
        self.standing[db] = [*kept, latest]
        if kept:
            with pytest.raises(ConflictError, match="unpublish"):
                db.delete(all=True, yes=True)

    def cite(self, chosen=None):
        for name, found in chosen or self.draw.sample(some := self.published(Found), min(len(some), 1)):
            cited = corrow.read_result(f"corrow://{name}", self.db)
            assert rows_of(cited) == rows_of(cited.snapshot.search(**cited.search)) == found.rows
            assert records_of(cited.fetch()) == found.records

    def restrict(self, draw):
        name = draw.choice([self.db.dataset, self.friend.dataset, *self.versions])
        readers = draw.choice([None, [], [self.guest.name]])
        self.db._for_dataset(name).restrict(readers)
        (self.barred.add if readers == [] else self.barred.discard)(name)

    def is_open(self, name, content):
        return self.barred.isdisjoint({name.partition("@")[0], *getattr(content, "datasets", ())})

    def peek(self):
        """The guest gets the right answer, or a refusal, just as the restrictions say."""

        def expect(is_open, call, answer):
            if is_open:
                assert call() == answer
            else:
                with pytest.raises(DeniedError):
                    call()

        guest, has_events = self.guest, self.db.dataset not in self.barred
        has_friend = has_events and self.friend.dataset not in self.barred
        expect(has_events, lambda: guest.snapshot().count(), COUNT * len(self.runs))
        expect(
            has_friend, lambda: guest.snapshot().count(friends=[self.friend.dataset]), COUNT * len(self.runs)
        )
        listed = [each["name"] for each in guest.datasets() if each["name"].startswith(self.db.dataset)]
        assert listed == [self.db.dataset] * has_events + [self.friend.dataset] * has_friend
        for name, found in self.published(Found)[-2:]:
            read = partial(corrow.read_result, f"corrow://{name}", guest)
            expect(self.is_open(name, found), lambda read=read: rows_of(read()), found.rows)
            fetched = guest.fetch(found.result.table["prompt_address"])
            expect(has_events or not found.rows, partial(records_of, fetched), found.records)

    def published(self, kind):
        return [
            (f"{name}@{number}", content)
            for name, versions in self.versions.items()
            for number, content in enumerate(versions, 1)
            if isinstance(content, kind)
        ]


def records_of(batches):
    return [raw for batch in batches for raw in batch["raw"].to_pylist()]


def rows_of(result):
    names = [f"prompt_{name}" for name in ("run", "event", "energy", "psd")]
    return [tuple(map(row.get, names)) for row in result.table.to_pylist()]


@pytest.mark.parametrize("seed", range(4))
def test_drawn_calls_agree_with_the_model(db, file, user, seed):
    model = Model(db, draw := random.Random(seed), file, user())
    aside = random.Random(f"rights {seed}")

    def listed(own):
        return [f"{each['name']}@{each['version']}" for each in own.published(f"{db.dataset}.*")]

    weights = {"load": 3, "reprocess": 4, "delete": 2, "add_scores": 3, "search": 2, "publish_runs": 2}
    weights |= {"publish_result": 5, "unpublish": 5, "delete_name": 0.5, "expire": 5, "cite": 3}
    for model.step, call in enumerate(draw.choices([*weights], [*weights.values()], k=STEPS), 1):
        print(model.step, call)
        getattr(model, call)()
        if aside.random() < 0.3:
            model.restrict(aside)
            model.peek()
        assert listed(db) == [name for name, _ in model.published(Found | list)]
        assert listed(model.guest) == [
            each[0] for each in model.published(Found | list) if model.is_open(*each)
        ]
    model.cite(model.published(Found))
