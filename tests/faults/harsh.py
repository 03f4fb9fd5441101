"""A workload of a harsh detector's events, whose segments, neighbours and watermark keep changing.

Runs are recalibrated, lose and regain events, and are reverted. The live run grows, is compacted, and is at
times trimmed, so that the watermark goes back. Results come in parts from a small size on.
"""

import itertools
from functools import partial
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from corrow import parts

from bench.harness.detector import SECOND, START, Detector

from . import analysts, traffic
from .traffic import FIRST_LIVE_RUN
from .workload import Workload

RUN_SECONDS, LOADED_RUNS, ANALYSTS = 40, range(1, 7), 4
BATCH_SPAN = SECOND // 4
SMALL_PARTS = {"_PART_BYTES": 1 << 17, "_LONG_STREAM_BYTES": 1 << 17, "_STREAM_BYTES_A_SECOND": 1}


def with_columns(table, **columns):
    for name, values in columns.items():
        place = table.column_names.index(name)
        table = table.set_column(place, name, pa.array(values).cast(table[name].type, safe=False))
    return table


def before(table, time):
    return table.filter(pc.field("time") < time)


class HarshWorkload(Workload):
    start = START

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        burst = {"shower": 5 * RUN_SECONDS // 2, "burst_seconds": 1, "burst_hz": 20_000}
        self.detector = Detector("harsh", self.seed, RUN_SECONDS, **burst)
        self.closed = {}  # By run: its first events, without their records.
        self.ties = {"key": "event"}  # What a reprocessing says of events that share a time.

    def all_clients(self):
        return [
            self.write_live,
            self.write_whole_runs,
            self.watch,
            *[partial(analysts.read, self)] * ANALYSTS,
        ]

    def run(self, during, only=None):
        def in_small_parts():
            with mock.patch.multiple(parts, **SMALL_PARTS):
                during()

        super().run(in_small_parts, only)

    def events(self, rng, generated, run, start):
        """One of the generator's runs, under another number and start. One event in twenty has a record."""
        table = self.detector.events(range(generated, generated + 1))
        time = table["time"].to_numpy() + (start - self.detector.start(generated))
        table = with_columns(table, time=time, run=np.full(len(table), run))
        has_record = rng.random(len(table)) < 0.05
        records = traffic.records(rng, has_record * rng.integers(1, 2 * self.raw_bytes, len(table)))
        table = table.append_column("edition", pa.array(np.zeros(len(table), np.uint32)))
        return table.append_column("raw", pc.if_else(has_record, records, None))

    def open_run(self, db, run):
        with self.record.call("open_run", run=run) as answer:
            writer = db.open_run(run)
            answer["watermark"] = writer.watermark
        return writer

    def trim(self, db, run, until):
        return db.trim(run, until)

    def write_live(self, rng):
        db, start = self.connect(self.patience), self.detector.start(LOADED_RUNS.stop)
        for count, run in enumerate(itertools.count(FIRST_LIVE_RUN)):
            table = self.events(rng, LOADED_RUNS.stop + count, run, start)
            catalogs_lost, writer = self.catalogs_lost, self.open_run(db, run)
            ends = (start + BATCH_SPAN * np.arange(rng.integers(30, 4 * RUN_SECONDS))).tolist()
            for since, until in itertools.pairwise(ends):
                if catalogs_lost != self.catalogs_lost:  # The other workload's writer just goes on.
                    catalogs_lost, writer = self.catalogs_lost, self.open_run(db, run)
                batch = before(table, until).filter(pc.field("time") >= since)
                send = partial(writer.append, batch, until=until)
                self.write("append", send, batch, run=run, until=until)
                self.batches_saved += 1
                self.started.set()
                if self.stopping.wait(0.1):
                    return
            if rng.random() < 0.4:
                start = ends[-1] - int(rng.integers(2 * BATCH_SPAN, 20 * BATCH_SPAN))
                trimmed = self.write("trim", partial(self.trim, db, run, start), run=run, at=start)
                self.describe(db, trimmed.id)
            else:
                start = ends[-1]
                with self.record.call("close_run", run=run):
                    writer.close()
            self.closed[run] = before(table, start).drop_columns("raw")

    def write_whole_runs(self, rng):
        db, versions = self.connect(self.patience), {}
        for run in LOADED_RUNS:
            table = self.events(rng, run, run, self.detector.start(run))
            self.describe(db, self.write("load", partial(db.load, table), table, run=run).id)
            self.closed[run] = table.drop_columns("raw")
        while not self.stopping.wait(2):
            runs = sorted(self.closed.copy())
            run = int(rng.choice(runs[-2:] if rng.random() < 0.3 else runs))
            if len(versions.setdefault(run, [])) > 1 and rng.random() < 0.3:
                version = int(rng.choice(versions[run]))
                snapshot = self.write("revert", partial(db.revert, run, version), run=run, version=version)
            else:
                table = self.recalibrated(rng, self.closed[run])
                send = partial(db.reprocess, table, **self.ties)
                snapshot = self.write("reprocess", send, table, run=run, **self.ties)
            versions[run].append(self.describe(db, snapshot.id).runs[run])

    def recalibrated(self, rng, table):
        """A fifth of the events is left out, so the vetoes that reach into the next run change."""
        table = table.filter(rng.random(len(table)) < 0.8)
        energy = table["energy"].to_numpy() * rng.uniform(0.97, 1.03)
        return with_columns(table, energy=energy, edition=np.full(len(table), next(self.editions)))
