"""An analyst who loads, tags, deletes and expires in a dataset of her own, and another who reads it.

Her runs share packs and hand records down, and her packs lie in the same volumes as everyone's.
"""

from contextlib import suppress
from functools import partial

import corrow
import numpy as np
import pyarrow as pa
from corrow.database import Database

from .workload import Workload

EPOCH = 1_700_000_000 * 10**9
RUNS, ROWS = range(1, 6), 250
COLUMNS = ["time", "run", "event", "edition"]


def run_of(run, edition, records):
    """`records` is the edition that brought them."""
    events = np.arange(ROWS, dtype=np.uint64)
    return pa.table(
        {
            "time": EPOCH + run * 10**9 + events.astype(np.int64) * 1000,
            "run": np.full(ROWS, run, np.uint32),
            "event": events,
            "edition": np.full(ROWS, edition, np.int64),
            "raw": [f"{run} {event} {records} ".encode() * 20 for event in events],
        }
    )


class Owner:
    def __init__(self, workload, db, rng):
        self.workload, self.db, self.rng = workload, db, rng
        self.runs, self.tags = {}, []

    def step(self):
        chosen = [run for run in RUNS if self.rng.random() < 0.5]
        saved, new = ([run for run in chosen if (run in self.runs) == has] for has in (True, False))
        if new:
            self.write(self.db.load, new, with_raw=True)
        if saved and len(saved) < len(self.runs) and self.rng.random() < 0.3:
            self.delete(saved)
        elif saved:
            self.write(self.db.reprocess, saved, with_raw=self.rng.random() < 0.3)
        if self.runs and self.rng.random() < 0.3:
            name, snapshot = f"tag-{next(self.workload.editions)}", self.workload.owned[-1]
            with self.workload.record.call("own_tag", name=name, id=snapshot):
                self.db.snapshot(snapshot).tag(name)
            self.tags.append(name)
        if len(self.tags) > 2:
            with self.workload.record.call("own_untag", name=self.tags[0]):
                self.db.untag(self.tags.pop(0))
        if self.runs and self.rng.random() < 0.6:
            with self.workload.record.call("own_expire"):
                self.db.expire(0, yes=True)

    def write(self, send, runs, with_raw):
        edition = next(self.workload.editions)
        self.runs |= {run: (edition, edition if with_raw else self.runs[run][1]) for run in runs}
        table = pa.concat_tables(run_of(run, *self.runs[run]) for run in runs)
        self.change(lambda: send(table if with_raw else table.drop_columns("raw")))

    def delete(self, runs):
        self.runs = {run: made for run, made in self.runs.items() if run not in runs}
        self.change(lambda: self.db.delete(runs, yes=True) and self.db.snapshot())

    def change(self, call):
        holds = pa.concat_tables(run_of(run, *made) for run, made in sorted(self.runs.items()))
        with self.workload.record.call("own_change", holds=self.workload.record.table(holds)) as answer:
            answer["id"] = call().id
        self.workload.owned.append(answer["id"])


def own(workload, rng):
    config = workload.connect(workload.patience)._config
    if workload.has_own_account:
        config = workload.connect(workload.patience).add_user("ana", write="*.ana", quota="1 GB")
    owner = Owner(workload, Database(config, f"{workload.dataset}.ana", workload.patience), rng)
    trespasser = Database(config, workload.dataset, workload.patience)
    while not workload.stopping.wait(0.1):
        owner.step()
        if workload.has_own_account:
            with workload.record.call("own_trespass") as answer, suppress(corrow.DeniedError):
                trespasser.expire(0, yes=True)
                answer["allowed"] = True


def read_owned(workload, db, snapshot):
    with workload.record.call("own_read", id=snapshot) as answer:
        try:
            found = db.snapshot(snapshot).search().table
            raw = pa.Table.from_batches(list(db.fetch(found["prompt_address"])))["raw"]
        except corrow.InputError as error:
            answer["refusal"] = str(error)
        else:
            events = {name: found[f"prompt_{name}"] for name in COLUMNS}
            answer["table"] = workload.record.table(pa.table(events | {"raw": raw}))


def read(workload, rng):
    db = corrow.connect(workload.config, f"{workload.dataset}.ana", timeout=workload.patience)
    while not workload.stopping.wait(0.1):
        if workload.owned:
            read_owned(workload, db, str(rng.choice(workload.owned[-12:])))


class OwnersWorkload(Workload):
    has_own_account = True

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.owned = []  # The ids of her snapshots.

    def all_clients(self):
        return [*super().all_clients(), partial(own, self), partial(read, self)]

    def audit(self, rng):
        super().audit(rng)
        with corrow.connect(self.config, f"{self.dataset}.ana", timeout=self.patience) as db:
            for snapshot in self.owned:
                read_owned(self, db, snapshot)


class RestoredOwnersWorkload(OwnersWorkload):
    """A restore suspends her account, or loses it with the backup. So `admin` stands in."""

    has_own_account = False
