"""Datasets of one short run that holds a burst, each with the C++ loop that checks answers about it."""

from argparse import Namespace
from typing import Any

from corrow import Snapshot
from corrow.local import LocalCluster

from bench.harness import setup
from bench.harness.event_loop import EventLoop, generated

_PAIRS_A_SECOND = 9e6  # Of the standard search, with the source at 100 kHz.


def burst_run(
    cluster: LocalCluster, dataset: str, options: Namespace, **burst: Any
) -> tuple[Snapshot, EventLoop]:
    detector = setup.detector(options, run_seconds=100, **burst)
    detector.load(cluster.config, range(1, 2), dataset)
    return cluster.connect(dataset).snapshot(), EventLoop(generated(detector, [range(1, 2)]))


def calibration_run(cluster: LocalCluster, options: Namespace, pairs: float) -> tuple[Snapshot, EventLoop]:
    seconds = max(1, round(pairs / _PAIRS_A_SECOND))
    return burst_run(cluster, "calibration", options, source_burst=1, burst_seconds=seconds)
