"""Readers of full-size runs while machines fail. They keep digests, which are checked at the end."""

import itertools
import time
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cache

import corrow
import numpy as np
import pyarrow as pa

from tests import reference

from . import analysts
from .record import digest

ASKED_AGAIN, BY_REFERENCE = 100, 6
STREAMED = ["time", "event", "energy", "x", "y", "z", "flags"]  # 180 MB a run, which comes in parts.


def digest_of(columns):
    return digest("".join(digest(column.to_numpy().tobytes()) for column in columns).encode())


@dataclass
class Answer:
    snapshot: corrow.Snapshot
    run: int
    search: dict
    digest: str


class Readers:
    def __init__(self, runs):
        self.runs = runs
        self.tuned, self.streamed = [], []
        self.waits = []  # Each tuned search's seconds and Unix time, refused or not.

    def tune(self, going):
        db, rng = self.runs.connect(), np.random.default_rng(self.runs.seed)
        while going():
            run = int(rng.choice(list(self.runs.versions)[:3]))
            start, end = (self.runs.detector(1).start(each) for each in [run, run + 1])
            for spec in itertools.islice(analysts.tunings(rng, rng.choice(analysts.KINDS)), 15):
                search = spec | {"times": [[start + analysts.REACH, end - analysts.REACH]]}
                search["columns"] = ["prompt_event", "delayed_event"][: 1 + ("window" in spec)]
                began = time.time()
                with suppress(corrow.RetryableError):
                    snapshot = db.snapshot()
                    found = snapshot.search(**search).table
                    self.tuned.append(Answer(snapshot, run, search, digest_of(found.columns)))
                self.waits.append((round(time.time() - began, 1), int(began)))
                time.sleep(0.5)

    def stream(self, going):
        db, rng = self.runs.connect(), np.random.default_rng(self.runs.seed)
        while going():
            run = int(rng.choice(list(self.runs.versions)))
            search = {"runs": [run], "columns": [f"prompt_{name}" for name in STREAMED]}
            with suppress(corrow.RetryableError):
                snapshot = db.snapshot()
                found = pa.Table.from_batches(snapshot.stream(**search))
                self.streamed.append(Answer(snapshot, run, search, digest_of(found.columns)))
            time.sleep(10)

    def events(self, run, version):
        return replace(self.runs.detector(version), raw_bytes=0).events(range(run, run + 1))

    def problems(self):
        written = cache(lambda run, version: digest_of(self.events(run, version).select(STREAMED).columns))
        for each in self.streamed:
            if each.digest != written(each.run, each.snapshot.runs[each.run]):
                yield f"run {each.run} of {each.snapshot.id}: the streamed rows differ"
        sample = np.random.default_rng(self.runs.seed).permutation(self.tuned)[:ASKED_AGAIN]
        for each in sample:
            if each.digest != digest_of(each.snapshot.search(**each.search, skims=False).table.columns):
                yield f"{each.snapshot.id}: without skims the answer differs: {each.search}"
        for each in sample[:BY_REFERENCE]:
            expected = reference.search(self.events(each.run, each.snapshot.runs[each.run]), each.search)
            if each.digest != digest_of(expected.select(each.search["columns"]).columns):
                yield f"{each.snapshot.id}: the reference's answer differs: {each.search}"
        print(f"{len(self.streamed)} streams and {len(self.tuned)} of {len(self.waits)} tuned searches ended")
        print(f"the slowest of those, with their Unix times: {sorted(self.waits, reverse=True)[:5]}")
