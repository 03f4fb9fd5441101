"""Live ingest: 90 MB/s of 63 kB records, and then 100 times the event rate for 10 s with 1 kB records.

A batch's delay runs from its last moment to its acknowledgement. A refusal that outlasts the client's retries
ends the benchmark.
"""

from argparse import ArgumentParser, Namespace

from bench.harness import report, setup
from bench.harness.daq import Daq
from bench.harness.detector import FULL_RECORD_BYTES

_TARGET_SECONDS = 0.25
_OTHER_HZ = 65  # The detector's rate above 0.7 MeV.
_BURST_START, _BURST_END = 2, 12


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=32)
    parser.add_argument("--seconds", type=int, default=30, help="of steady ingest")
    parser.add_argument("--megabytes", type=float, default=90, help="a second")
    parser.add_argument("--batch-seconds", type=float, default=0.1, help="of detector time in a batch")


def run(options: Namespace) -> None:
    hz = options.megabytes * 1e6 / FULL_RECORD_BYTES
    steady = setup.detector(options, low_energy_hz=max(0, hz - _OTHER_HZ), raw_bytes=FULL_RECORD_BYTES)
    bursting = setup.detector(options, shower=_BURST_START, raw_bytes=1000)
    step = options.batch_seconds
    with setup.cluster(options) as cluster:
        delays = Daq(cluster.config, "steady", steady, 1, options.seconds, step).record()
        report.latencies(f"{options.megabytes:g} MB/s", delays)
        report.at_most("acknowledgement p99", [1000 * report.p99(delays)], 1000 * _TARGET_SECONDS, "ms")

        delays = Daq(cluster.config, "burst", bursting, 1, _BURST_END + 2, step).record()
        report.latencies("100 kHz for 10 s, none refused", delays)
        late = [(k + 1) * step + delay for k, delay in enumerate(delays) if delay > _TARGET_SECONDS]
        report.at_most("caught up after the burst", [max([_BURST_END, *late]) - _BURST_END], 10, "s")
