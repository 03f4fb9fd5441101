"""Clients that write, search and fetch on any cluster, and record it all. They judge nothing."""

import itertools
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import corrow
import numpy as np
import pyarrow as pa
from corrow.wire import encode

from . import traffic
from .record import Recorder
from .traffic import MS, ORIGIN, SPACING

BATCH_SPAN = 20 * MS
RUN_SPAN = 150 * MS
FIRST_LIVE_RUN = 1_000_000
READER_TIMEOUT = 8
NEVER_SAVED = 2**32 - 1  # The edition of rows that no snapshot may hold.


class Workload:
    def __init__(self, config, directory, seed, raw_bytes=300, readers=3, patience=300):
        """Writers wait `patience` seconds, which should outlast every fault. One that gives up stops."""
        self.patience, self.batches_saved = patience, 0
        self.config, self.seed, self.raw_bytes, self.readers = config, seed, raw_bytes, readers
        self.dataset = f"faults-{uuid.uuid4().hex[:8]}"
        self.record = Recorder(directory)
        self.stopping = threading.Event()
        self.started = threading.Event()  # The first batch is saved.
        self.editions = itertools.count(1)
        self.names = []  # Ids and tags of the snapshots seen so far.
        self.whole_runs = {}  # By run: its span, and how many event numbers it may use.

    def run(self, during):
        """Keeps the cluster busy until `during` returns, then reads everything back."""
        clients = [self.write_live, self.write_whole_runs, self.watch, *[self.read] * self.readers]
        clients.append(self.abandon_swaps)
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
            answer |= {"id": snapshot.id, "watermark": snapshot.watermark}
        return snapshot

    def open_run(self, run):
        with self.record.call("open_run", run=run) as answer:
            writer = self.connect(self.patience).open_run(run)
            answer["watermark"] = writer.watermark
        return writer

    def write_live(self, rng):
        until = ORIGIN
        for run in itertools.count(FIRST_LIVE_RUN):
            writer, start, count, batches = self.open_run(run), until, 0, []
            for _ in range(rng.integers(10, 120)):
                size = int(rng.choice([0, 1, 1, 1, 1, 1, 2] if batches else [1])) * BATCH_SPAN // SPACING
                since, until, count = until, until + BATCH_SPAN, count + size
                table = traffic.events(rng, run, range(count - size, count), since, until, 0, self.raw_bytes)
                batches.append((table, until))
                self.append("append", writer, run, table, until)
                self.batches_saved += 1
                self.started.set()
                writer = self.misbehave(rng, writer, run, batches)
                if self.stopping.wait(0.05):
                    return
            with self.record.call("close_run", run=run):
                writer.close()
            self.whole_runs[run] = (start, until, count)

    def append(self, op, writer, run, table, until):
        self.write(op, lambda: writer.append(table, until=until), table, run=run, until=until)

    def misbehave(self, rng, writer, run, batches):
        """Now and then does what a writer does after its own crash. Returns the writer to go on with."""
        table, until = batches[-1]
        match rng.integers(30):
            case 0 | 1:
                self.append("resend", writer, run, table, until)
            case 2:
                old, writer = writer, self.open_run(run)
                stray = traffic.events(rng, run, [2**40], until, until + MS, 0, self.raw_bytes)
                with suppress(corrow.ConflictError):
                    self.append("fenced_append", old, run, stray, until + MS)
                for table, until in batches[-3:]:
                    self.append("resend", writer, run, table, until)
            case 3 if len(table):
                writer = self.open_run(run)
                column = str(rng.choice(["x", "raw"] if self.raw_bytes else ["x"]))
                values = [b"other" if column == "raw" else 1.0, *table[column].to_pylist()[1:]]
                altered = table.drop_columns(column).append_column(
                    column, pa.array(values, table[column].type)
                )
                with suppress(corrow.ConflictError):
                    self.append("altered_resend", writer, run, altered.select(table.column_names), until)
                writer = self.open_run(run)
        return writer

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
        return self.write(op, lambda: getattr(db, op)(table), table, run=run)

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

        def send(call):
            with closing(call.upload(request, table.schema, table.to_batches())) as upload:
                next(upload)

        db.gateways.once(send, db.gateways.patience("append", least=1.0))

    def read(self, rng):
        db = self.connect(READER_TIMEOUT)
        while not self.stopping.wait(0.1):
            with suppress(corrow.Error):
                old = self.names and rng.random() < 0.4
                snapshot = self.describe(db, self.names[rng.integers(len(self.names))] if old else None)
                spec = traffic.SEARCHES[rng.integers(len(traffic.SEARCHES))] | self.scope(rng, snapshot)
                if rng.random() < 0.2:
                    with self.record.call("count", snapshot=snapshot.id, search=spec) as answer:
                        answer["count"] = snapshot.count(**spec)
                    continue
                addresses = self.search(snapshot, spec)["prompt_address"].drop_null()
                if len(addresses) and rng.random() < 0.5:
                    self.fetch(db, addresses.take(rng.integers(len(addresses), size=rng.integers(1, 300))))

    def scope(self, rng, snapshot):
        """A stretch of history, often the latest. Its length is bounded, so that checking it stays quick."""
        first = ORIGIN - sum(run < FIRST_LIVE_RUN for run in snapshot.runs) * RUN_SPAN
        end = snapshot.watermark if rng.random() < 0.4 else int(rng.integers(first, snapshot.watermark))
        return {"times": [[end - int(rng.choice([100, 400, 2000])) * MS, end + MS]]}

    def search(self, snapshot, spec):
        with self.record.call("search", snapshot=snapshot.id, search=spec) as answer:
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

    def audit(self, rng):
        """Reads every event and raw record of the latest snapshot, and of a few old ones."""
        db = self.connect(self.patience)
        with self.record.call("audit"):
            fetched = set()
            for name in [None, *(str(name) for name in rng.choice(self.names, 3) if self.names)]:
                column = self.search(self.describe(db, name), {})["prompt_address"]
                if fresh := sorted(set(column.drop_null().to_pylist()) - fetched):
                    self.fetch(db, pa.array(fresh, column.type))
                    fetched.update(fresh)

    def note(self, op, **details):
        """Puts a fault in the record, beside the calls that it may disturb."""
        with self.record.call(op, **details):
            pass
