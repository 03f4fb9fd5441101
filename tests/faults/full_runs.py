"""Loads and swaps runs of over a full segment, and holds them against the generator's events.

Only segments this large are written past the kernel's cache, and encoded while the next rows arrive.
For the middle third of the time, another user floods the cluster with scans.
"""

import subprocess
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import cache
from random import Random

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from bench.harness.detector import SECOND, Detector
from tests import reference
from tests.extents import fragments

from .full_readers import Readers
from .machines import faulty_cluster
from .traffic import PAIRS, READER_TIMEOUT

TRY_AGAIN = 75  # The generator's exit status.
PATIENCE, REST_SECONDS, FLOODERS, RECORDS_FETCHED = 300, 8, 24, 100_000
SCAN = "energy < 0.5"
HARSH = {"detector": "harsh", "shower": 2000, "burst_hz": 5000}  # A burst that the reference can afford.
CLOSE = PAIRS | {"where": "distance <= 3 m"}


class FullRuns:
    def __init__(self, config, folder, seed, harsh=False):
        self.config, self.folder, self.seed, self.patience = config, folder, seed, PATIENCE
        self.dataset = f"full-{uuid.uuid4().hex[:8]}"
        self.versions = {}  # By run: the last that was acknowledged. Version N has calibration N.
        self.scans = Counter()  # By run, version and count.
        self.harsh, self.readers = harsh, Readers(self)

    def detector(self, version):
        kind = HARSH if self.harsh else {}
        return Detector(seed=self.seed, run_seconds=5000, raw_bytes=16, calibration=version, **kind)

    def connect(self, config=None, timeout=None):
        return corrow.connect(config or self.config, dataset=self.dataset, timeout=timeout or self.patience)

    def run(self, seconds):
        """Writes for that long or until the file `stop` exists, and returns the problems."""
        start = time.monotonic()
        self.folder.mkdir(parents=True)
        flooder = self.folder / "flooder.toml"
        self.connect().add_user(self.dataset, "read").write(flooder)

        def before(share):
            return time.monotonic() < start + share * seconds and not (self.folder / "stop").exists()

        def flood(number):
            while before(1 / 3):
                time.sleep(0.2)
            db, rng = self.connect(flooder, READER_TIMEOUT), Random(number)
            answers = []
            while before(2 / 3) and self.versions:
                with suppress(corrow.RetryableError):
                    run, snapshot = rng.choice(list(self.versions)), db.snapshot()
                    count = snapshot.count(prompt=SCAN, runs=[run], skims=False)
                    answers.append((run, snapshot.runs[run], count))
            return answers

        with ThreadPoolExecutor(FLOODERS + 2) as pool:
            floods = pool.map(flood, range(FLOODERS))
            rng, reading = Random(self.seed), []
            while before(1):
                swap = self.versions and rng.random() < 0.25
                self.write(rng.choice(list(self.versions)) if swap else len(self.versions) + 1)
                if self.harsh and not reading:
                    readers = [self.readers.tune, self.readers.stream]
                    reading = [pool.submit(each, lambda: before(1)) for each in readers]
                time.sleep(REST_SECONDS)
            for reader in reading:
                reader.result()
            for answers in floods:
                self.scans.update(answers)
        return self.audit()

    def write(self, run):
        """Repeats a write until it is acknowledged, and then adds a line to the file `acknowledged`."""
        version, start = self.versions.get(run, 0) + 1, time.time()
        while True:
            try:
                self.detector(version).load(self.config, range(run, run + 1), self.dataset, version > 1)
                break
            except subprocess.CalledProcessError as error:
                if error.returncode != TRY_AGAIN or time.time() > start + self.patience:
                    raise
        self.versions[run] = version
        with (self.folder / "acknowledged").open("a") as log:
            print(
                f"{self.dataset} run {run} version {version} from {start:.3f} to {time.time():.3f}", file=log
            )

    def audit(self):
        snapshot = self.connect().snapshot()
        if snapshot.runs != self.versions:
            return [f"the snapshot has {snapshot.runs}, but {self.versions} were acknowledged"]

        @cache
        def scanned(run, version):
            events = self.detector(version).events(range(run, run + 1))
            return int(np.sum(events["energy"].to_numpy() < 0.5))

        with ThreadPoolExecutor(4) as pool:
            found = pool.map(lambda run: list(self.audit_run(snapshot, run)), self.versions)
            problems = [problem for each in found for problem in each]
        for run, version, count in self.scans:
            if count != scanned(run, version):
                problems.append(f"run {run} version {version}: a scan counted {count}")
        print(f"{self.scans.total()} scans of the flood were answered")
        return problems + list(self.readers.problems())

    def audit_run(self, snapshot, run):
        """Compares every row, a search with skims on and off, and a sample of the records."""
        detector = self.detector(self.versions[run])
        events = replace(detector, raw_bytes=0).events(range(run, run + 1))
        rows = snapshot.search(runs=[run], skims=False).table
        for name in events.column_names:
            if rows[f"prompt_{name}"].to_numpy().tobytes() != events[name].to_numpy().tobytes():
                yield f"run {run}: the column {name} differs"

        spec = CLOSE | {"times": [[detector.start(run), detector.start(run + 1) - SECOND]]}
        columns = ["prompt_event", "delayed_event"]
        pairs = reference.search(events.filter(pc.field("energy") > 0.6), spec).select(columns)
        for skims in [True, False]:
            if snapshot.search(**spec, columns=columns, skims=skims).table.to_pydict() != pairs.to_pydict():
                yield f"run {run}: the pairs differ, with skims={skims}"

        sample = rows.take(np.random.default_rng(run).integers(len(rows), size=RECORDS_FETCHED))
        fetched = pa.Table.from_batches(list(self.connect().fetch(sample["prompt_address"])))
        written = [detector.raw_record(run, event) for event in sample["prompt_event"].to_pylist()]
        if fetched["raw"].to_pylist() != written:
            yield f"run {run}: the records differ"
        print(f"run {run} version {self.versions[run]}: {len(rows)} rows and {len(pairs)} pairs", flush=True)


@contextmanager
def after_a_power_cut(folder):
    """One run, on a local cluster that lost its power and two disks right after the load's answer."""
    with faulty_cluster(folder / "cluster", segment_rows=None) as machines:
        runs = FullRuns(machines.cluster.config, folder, seed=1)
        for machine in machines:
            machine.control("sync_delay_ms", 150)
        runs.write(1)
        machines.cut_power(machines)
        holders = [each for each in machines if any(f.size >= 32 << 20 for f in fragments(each.node.data))]
        assert len(holders) >= 3
        for machine in holders[:2]:
            machine.node.wipe()
        for machine in machines:
            machine.control("sync_delay_ms", 0)
            machine.start()
        yield runs
