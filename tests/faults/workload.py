"""Clients that write, search and fetch on any cluster, and record it all. They judge nothing."""

import itertools
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial

import corrow
import numpy as np
import pyarrow as pa
from corrow.wire import encode

from . import (
    lane_loads,
    large_runs,
    live_times,
    long_scopes,
    low_energies,
    removed_users,
    saved_fetches,
    traffic,
    uneven_runs,
)
from .live_writer import write_live_runs
from .record import Recorder
from .traffic import FIRST_LIVE_RUN, MS, NEVER_SAVED, ORIGIN, REACH, READER_TIMEOUT, RUN_SPAN, SPACING

COUNTERS = ["sketch_rows_searched", "skim_rows_searched", "segments_compacted"]


class Workload:
    def __init__(self, config, directory, seed, raw_bytes=300, readers=3, patience=300, large=False):
        """Writers wait `patience` seconds, which should outlast every fault. One that gives up stops."""
        self.patience, self.large, self.batches_saved = patience, large, 0
        self.config, self.seed, self.raw_bytes, self.readers = config, seed, raw_bytes, readers
        self.dataset = f"faults-{uuid.uuid4().hex[:8]}"
        self.record = Recorder(directory)
        self.stopping = threading.Event()
        self.started = threading.Event()  # The first batch is saved.
        self.editions = itertools.count(1)
        self.catalogs_lost = 0
        self.names = []  # Ids and tags of the snapshots seen so far.
        self.in_lanes = {}  # By the call of each upload in its lanes: the batches that they have taken.
        self.more_clients = []  # Each takes the workload and its generator.
        self.whole_runs = {}  # By run: its span, and how many event numbers it may use.

    def all_clients(self):
        """A client's place in the list seeds its draws, so new ones go last."""
        clients = [self.write_live, self.write_whole_runs, self.watch, *[self.read] * self.readers]
        clients.append(self.abandon_swaps)
        if self.large:
            clients += [partial(each, self) for each in [large_runs.write, large_runs.read, lane_loads.write]]
            clients.append(partial(saved_fetches.save, self))
        clients += [partial(each, self) for each in [removed_users.come_and_go, long_scopes.read]]
        if self.large:
            clients += [
                partial(each, self) for each in [long_scopes.write, uneven_runs.write, uneven_runs.read]
            ]
            clients += [partial(each, self) for each in [low_energies.read, live_times.read]]
        return clients

    def run(self, during, only=None):
        """Keeps the cluster busy until `during` returns, then reads everything back.

        With `only`, just those clients run beside the live writer.
        """
        clients = self.all_clients() if only is None else [self.write_live, *(partial(c, self) for c in only)]
        clients += [partial(each, self) for each in self.more_clients]
        with ThreadPoolExecutor(len(clients)) as pool:
            running = [pool.submit(self.client, each, number) for number, each in enumerate(clients)]
            try:
                self.started.wait()
                during()
            finally:
                self.stopping.set()
        for client in running:
            client.result()
        with suppress(corrow.Error):
            self.audit(np.random.default_rng(self.seed))

    def await_batches(self, count):
        """Waits until ingest has gone on for a while."""
        target, deadline = self.batches_saved + count, time.monotonic() + 120
        while self.batches_saved < target:
            assert time.monotonic() < deadline, "ingest has stopped"
            time.sleep(0.05)

    def await_lanes(self, seconds=15):
        """The address of a gateway that has just begun to take a load through lanes, if there is one."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            for call, batches in self.in_lanes.copy().items():
                if 5 <= batches <= 30:
                    return call.node.address
            time.sleep(0.02)
        return None

    def client(self, work, number):
        if work != self.write_live:
            self.started.wait()
        try:
            with suppress(corrow.Error):  # It is in the record.
                work(np.random.default_rng([self.seed, number]))
        finally:
            self.started.set()

    def connect(self, timeout):
        return corrow.connect(self.config, dataset=self.dataset, timeout=timeout)

    def describe(self, db, name=None):
        with self.record.call("snapshot", name=name) as answer:
            snapshot = db.snapshot(name) if name else db.snapshot()
            answer |= {
                "id": snapshot.id,
                "watermark": snapshot.watermark,
                "runs": list(snapshot.runs.items()),
            }
        self.names.append(snapshot.id)
        return snapshot

    def write(self, op, send, table=None, **request):
        if table is not None:
            request["table"] = self.record.table(table)
        with self.record.call(op, **request) as answer:
            snapshot = send()
            answer |= traffic.written(snapshot)
        return snapshot

    def upload(self, db, op, run, table, live=None):
        send = getattr(db, op)
        return self.write(
            op, partial(send, self.as_sent(table), live=live, **traffic.REDRAWN), table, run=run
        )

    def as_sent(self, table):
        return table

    def write_live(self, rng):
        write_live_runs(self, rng)

    def write_whole_runs(self, rng):
        db, loaded, versions = self.connect(self.patience), 0, {}
        while not self.stopping.wait(0.3):
            if loaded < 3 or rng.random() < 0.15:
                loaded += 1
                start = ORIGIN - loaded * RUN_SPAN
                self.whole_runs[loaded] = (start, start + RUN_SPAN, RUN_SPAN // SPACING)
                run, op = loaded, "load"
            else:
                run = int(rng.choice(list(self.whole_runs)))
                op = "revert" if len(versions.get(run, [])) > 1 and rng.random() < 0.25 else "reprocess"
            snapshot = self.write_whole_run(rng, db, op, run, sorted(versions.get(run, [])))
            versions.setdefault(run, set()).add(self.describe(db, snapshot.id).runs.get(run, 1))
            if rng.random() < 0.1:
                name = f"tag-{next(self.editions)}"
                with self.record.call("tag", name=name, id=snapshot.id):
                    snapshot.tag(name)
                self.names.append(name)

    def write_whole_run(self, rng, db, op, run, versions):
        if op == "revert":
            version = int(rng.choice(versions))
            return self.write(op, lambda: db.revert(run, version), run=run, version=version)
        start, end, count = self.whole_runs[run]
        numbers = np.flatnonzero(rng.random(count) < 0.95)
        raw_bytes = self.raw_bytes if op == "load" or rng.random() < 0.4 else 0
        table = traffic.events(rng, run, numbers, start, end, next(self.editions), raw_bytes)
        return self.upload(db, op, run, table)

    def abandon_swaps(self, rng):
        """Sends all of a run's next version but its end marker, as a client does that dies just then."""
        db = self.connect(READER_TIMEOUT)
        while not self.stopping.wait(1):
            if not self.whole_runs:
                continue
            run = int(rng.choice(list(self.whole_runs)))
            start, end, count = self.whole_runs[run]
            table = traffic.events(rng, run, range(count), start, end, NEVER_SAVED, self.raw_bytes)
            with suppress(corrow.Error), self.record.call("abandoned_swap", run=run):
                self.abandon(db, table)

    def abandon(self, db, table):
        request = encode({"op": "reprocess", "dataset": self.dataset, "request": uuid.uuid4().hex})
        batches = table.to_batches()

        def send(call):
            with closing(call.upload(request, table.schema, batches, lanes=True)) as upload:
                for _ in batches:
                    next(upload)

        db.gateways.once(send, db.gateways.patience("append", least=1.0))

    def read(self, rng):
        db = self.connect(READER_TIMEOUT)
        while not self.stopping.wait(0.1):
            with suppress(corrow.Error):
                snapshot = self.some_snapshot(rng, db)
                spec = traffic.SEARCHES[rng.integers(len(traffic.SEARCHES))] | self.scope(rng, snapshot)
                self.ask(rng, db, snapshot, spec, REACH, most_records=300)

    def some_snapshot(self, rng, db):
        old = self.names and rng.random() < 0.4
        return self.describe(db, self.names[rng.integers(len(self.names))] if old else None)

    def ask(self, rng, db, snapshot, spec, reach, most_records):
        """Counts, or searches and perhaps fetches. The search looks at most `reach` from its prompts."""
        if rng.random() < 0.2:
            with self.record.call("count", snapshot=snapshot.id, search=spec, reach=reach) as answer:
                answer["count"] = snapshot.count(**spec)
            return
        if rng.random() < 0.25:
            spec = spec | {"columns": traffic.some_columns(rng, spec)}
        table = self.search(snapshot, spec, reach)
        addresses = table["prompt_address"].drop_null() if "prompt_address" in table.column_names else []
        if len(addresses) and rng.random() < 0.5:
            size = rng.integers(1, min(most_records, max(300, 2 * len(addresses))))
            self.fetch(db, addresses.take(rng.integers(len(addresses), size=size)))

    def scope(self, rng, snapshot):
        """A stretch of history, often the latest. Its length is bounded, so that checking it stays quick."""
        first = ORIGIN - sum(run < FIRST_LIVE_RUN for run in snapshot.runs) * RUN_SPAN
        end = snapshot.watermark if rng.random() < 0.4 else int(rng.integers(first, snapshot.watermark))
        return {"times": [[end - int(rng.choice([100, 400, 2000])) * MS, end + MS]]}

    def search(self, snapshot, spec, reach=0):
        with self.record.call("search", snapshot=snapshot.id, search=spec, reach=reach) as answer:
            table = snapshot.search(**spec).table
            answer["table"] = self.record.table(table)
        return table

    def fetch(self, db, addresses):
        with self.record.call("fetch", table=self.record.table(pa.table({"address": addresses}))) as answer:
            answer["table"] = self.record.table(pa.Table.from_batches(list(db.fetch(addresses))))

    def watch(self, _):
        db = self.connect(READER_TIMEOUT)
        while not self.stopping.wait(0.5):
            with suppress(corrow.Error), self.record.call("status") as answer:
                status = db.status()
                answer |= {key: status.get(key) for key in ["redundancy", "catalog"]}
                counters = [node["counters"] or {} for node in status.get("nodes", [])]
                answer["totals"] = {name: sum(each.get(name, 0) for each in counters) for name in COUNTERS}

    def audit(self, rng):
        """Reads every event and raw record of the latest snapshot, and of a few old ones."""
        db = self.connect(self.patience)
        with self.record.call("audit"):
            fetched = set()
            names = self.names.copy()  # Writers may add to it while NumPy reads it.
            for name in [None, *map(str, rng.choice(names, 3) if names else [])]:
                try:
                    snapshot = self.describe(db, name)
                except corrow.InputError:  # It is in the record.
                    continue
                column = self.search(snapshot, {})["prompt_address"]
                if fresh := sorted(set(column.drop_null().to_pylist()) - fetched):
                    self.fetch(db, pa.array(fresh, column.type))
                    fetched.update(fresh)

    def note(self, op, **details):
        """Puts a fault, or something that a client knows, in the record."""
        with self.record.call(op, **details):
            pass
