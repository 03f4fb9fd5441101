"""The workload's writer of live runs. It appends, pipelines, crashes and resumes."""

import itertools
import time
from concurrent.futures import wait
from contextlib import suppress

import corrow
import pyarrow as pa

from . import traffic
from .traffic import BATCH_SPAN, FIRST_LIVE_RUN, MS, NEVER_SAVED, ORIGIN, SPACING


def write_live_runs(workload, rng):
    start = ORIGIN
    for run in itertools.count(FIRST_LIVE_RUN):
        live = LiveWriter(workload, rng, run, start)
        for _ in range(rng.integers(10, 120)):
            live.step()
            if workload.stopping.wait(0.05):
                return
        with workload.record.call("close_run", run=run):
            live.writer.close()
        recorded_from = int(live.batches[0][0]["time"].to_numpy().min())
        workload.whole_runs[run] = (recorded_from, live.until, live.count)
        start = live.until


class LiveWriter:
    def __init__(self, workload, rng, run, start):
        self.workload, self.record, self.rng, self.run, self.start = (
            workload,
            workload.record,
            rng,
            run,
            start,
        )
        self.batches = []  # Each with its `until`. All are saved, or on their way.
        self.open()

    @property
    def until(self):
        return self.batches[-1][1] if self.batches else self.start

    @property
    def count(self):
        return sum(len(table) for table, _ in self.batches)

    def step(self):
        self.send("append", self.writer, *self.next_batch())
        self.workload.batches_saved += 1
        self.workload.started.set()
        match self.rng.integers(30):
            case 0 | 1:
                self.send("resend", self.writer, *self.batches[-1])
            case 2:
                self.restart()
            case 3 if len(self.batches[-1][0]):
                self.resend_altered()
            case 4 | 5 | 6:
                self.pipeline()
            case 7 | 8:
                self.restart_in_a_pipeline()
            case 9:
                self.spoil_a_pipeline()

    def open(self):
        with self.record.call("open_run", run=self.run) as answer:
            self.writer = self.workload.connect(self.workload.patience).open_run(self.run)
            answer["watermark"] = self.writer.watermark

    def events(self, numbers, since, until, edition=0):
        return traffic.events(self.rng, self.run, numbers, since, until, edition, self.workload.raw_bytes)

    def next_batch(self):
        size = int(self.rng.choice([0, 1, 1, 1, 1, 1, 2] if self.batches else [1])) * BATCH_SPAN // SPACING
        until = self.until + BATCH_SPAN
        self.batches.append((self.events(range(self.count, self.count + size), self.until, until), until))
        return self.batches[-1]

    def send(self, op, writer, table, until):
        sent = self.workload.as_sent(table)
        self.workload.write(op, lambda: writer.append(sent, until=until), table, run=self.run, until=until)

    def submit(self, op, table, until):
        """The future is done once the outcome is in the record."""
        writer, request = self.writer, {"run": self.run, "until": until, "table": self.record.table(table)}
        sent = self.workload.as_sent(table)
        recorded = self.record.call_ahead(
            op, lambda: writer.submit(sent, until=until), traffic.written, **request
        )
        time.sleep(self.rng.choice([0, 0, 0.002, 0.02]))
        self.workload.note("progress", run=self.run, watermark=writer.watermark)
        return recorded

    def submit_some(self):
        """At times more than the client lets travel at once."""
        return [self.submit("append", *self.next_batch()) for _ in range(self.rng.integers(2, 12))]

    def pipeline(self):
        wait(self.submit_some())
        self.writer.flush()

    def restart(self):
        old = self.writer
        self.open()
        until = self.until + MS
        with suppress(corrow.ConflictError):
            self.send("fenced_append", old, self.events([2**40], self.until, until, NEVER_SAVED), until)
        for batch in self.batches[-3:]:
            self.send("resend", self.writer, *batch)

    def restart_in_a_pipeline(self):
        """Goes on from the watermark with other rows, so that a fenced batch that lands is seen."""
        in_flight = self.submit_some()
        self.open()
        wait(in_flight)
        self.batches = [batch for batch in self.batches if batch[1] <= (self.writer.watermark or 0)]
        for batch in self.batches[-2:]:
            self.send("resend", self.writer, *batch)

    def spoil_a_pipeline(self):
        """One batch repeats an event's number. Those before it must be saved, and none after it."""
        before, ends = self.submit_some(), [self.until + step * BATCH_SPAN for step in range(4)]
        tables = [self.events([i * 2**40], ends[i], ends[i + 1], NEVER_SAVED) for i in range(3)]
        spoiled = self.submit("spoiled_append", tables[0], ends[1])
        after = [self.submit("stranded_append", tables[i], ends[i + 1]) for i in [1, 2]]
        wait([*before, spoiled])
        wait(after, timeout=0.1)
        self.open()
        wait(after)
        for each in before:
            each.result()

    def resend_altered(self):
        table, until = self.batches[-1]
        self.open()
        column = str(self.rng.choice(["x", "raw"] if self.workload.raw_bytes else ["x"]))
        values = [b"other" if column == "raw" else 1.0, *table[column].to_pylist()[1:]]
        altered = table.drop_columns(column).append_column(column, pa.array(values, table[column].type))
        with suppress(corrow.ConflictError):
            self.send("altered_resend", self.writer, altered.select(table.column_names), until)
        self.open()
