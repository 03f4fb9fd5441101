"""The synthetic detector, by way of `corrow-sim`."""

import json
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

SECOND = 1_000_000_000
START = 1_767_225_600 * SECOND
FULL_RECORD_BYTES = 63_000
REACTOR, LITHIUM = 0, 1  # Values of the truth's `kind`.

Description = dict[str, Any]  # What `corrow-sim --describe` prints.


@dataclass(frozen=True)
class Detector:
    """Each field is the option of that name, which docs/detector.md describes."""

    detector: str = "juno"
    seed: int = 1
    run_seconds: int = 4000
    gap_seconds: int = 0
    low_energy_hz: float | None = None
    dirt: float = 1
    reactor_per_day: float = 83
    source_burst: int | None = None
    shower: int | None = None
    burst_seconds: int = 10
    burst_hz: float = 100_000
    calibration: int = 1
    user_columns: bool = False
    raw_bytes: int = 0
    raw_only_planted: bool = False

    def start(self, run: int) -> int:
        return START + (run - 1) * self.run_seconds * SECOND

    def runs_for(self, entries: float) -> range:
        """The first runs, as many as hold about `entries` events at the usual 1 kHz."""
        return range(1, 1 + max(1, round(entries / 1000 / self.run_seconds)))

    def describe(self, runs: range) -> Description:
        return dict(json.loads(subprocess.check_output(self._command(runs, "--describe"))))

    def load(
        self,
        config: Path,
        runs: range,
        dataset: str = "main",
        reprocess: bool = False,
        per_upload: int = 1,
        via: str | None = None,
    ) -> None:
        how = [f"--runs-per-upload={per_upload}", *(["--reprocess"] if reprocess else [])]
        how += [f"--gateway={via}"] if via else []
        subprocess.run(self._command(runs, "--config", str(config), "--dataset", dataset, *how), check=True)

    def write(self, folder: Path, runs: range) -> list[Path]:
        subprocess.run(self._command(runs, "--parquet", str(folder)), check=True)
        return [folder / f"run{run:06}.parquet" for run in runs]

    def batches(self, runs: range) -> Iterator[pa.RecordBatch]:
        with subprocess.Popen(self._command(runs, "--stream"), stdout=subprocess.PIPE) as process:
            try:
                yield from pa.ipc.open_stream(process.stdout)
            except GeneratorExit:
                process.kill()
                raise
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, process.args)

    def events(self, runs: range) -> pa.Table:
        return pa.Table.from_batches(self.batches(runs))

    def truth(self, runs: range, bi_po: bool = True) -> pa.Table:
        with tempfile.TemporaryDirectory() as folder:
            outputs = ["--truth", f"{folder}/truth.parquet", *["--truth-without-bi-po"] * (not bi_po)]
            subprocess.run(self._command(runs, *outputs), check=True)
            return pq.read_table(f"{folder}/truth.parquet")

    def raw_record(self, run: int, event: int) -> bytes:
        key = ((run << 40) + event) * 0x9E3779B97F4A7C15 % 2**64
        half = self.raw_bytes // 2
        size = self.raw_bytes - half + (key >> 32) % (2 * half + 1)
        words = np.arange(size // 8 + 1, dtype=np.uint64) * np.uint64(0xBF58476D1CE4E5B9) + np.uint64(key)
        return words.tobytes()[:size]

    def _command(self, runs: range, *outputs: str) -> list[str]:
        options = {**asdict(self), "first_run": runs.start, "runs": len(runs)}
        options["raw_only_planted"] = self.raw_only_planted or None  # Earlier builds lack it.
        given = [
            f"--{name.replace('_', '-')}={value}" for name, value in options.items() if value is not None
        ]
        return ["corrow-sim", *given, *outputs]
