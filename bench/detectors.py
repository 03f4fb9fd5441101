"""Drawn searches on drawn detectors, in CPU time, beside C++ loops over all events and over a skim.

Each detector gets a cluster of its own, whose nodes together cache 4 bytes an entry. Every count must equal
the loops'. The nodes' CPU time includes the background work that a search sets off. The last lines set the
worst detector and the median beside each target. It needs about 100 bytes of disk and 80 of memory an entry.
"""

import json
import math
import os
import shutil
import signal
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random
from unittest.mock import patch

from corrow import Snapshot
from corrow.local import LocalCluster

from bench.harness import meter, observatory, processes, report, scorecard, setup
from bench.harness.answers import require
from bench.harness.detector import SECOND, Description, Detector
from bench.harness.drawn import Analyst
from bench.harness.event_loop import EventLoop, generated
from bench.harness.history import History
from bench.harness.mix import SHARES
from bench.harness.scorecard import Kind, Score
from bench.harness.selection import Selection

_CACHE_BYTES_AN_ENTRY = 4
_COPIES = 3
_DIRTY_HZ = 250  # Of radioactivity, radon and hot spots. About a quarter of detectors have more.
_NO_HOUSEKEEPING = {"scrub_pause_seconds": 86_400, "rebalance_pause_seconds": 86_400}
_TRAFFIC = {
    "rate": 5,
    "users": 40,
    "processes": 3,
    "kinds": list(SHARES),
    "whole_history": False,
    "no_ingest": True,
}

Plan = dict[str, list[Selection]]


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=10, entries=3e8)
    parser.add_argument("--draw", type=int, default=8, help="how many detectors, beside juno")
    parser.add_argument("--detectors", nargs="+", metavar="NAME", help="instead: juno, harsh or numbers")
    parser.add_argument("--searches", nargs="+", metavar="KIND", help="only these kinds, as they are printed")
    parser.add_argument("--turns", type=int, default=5, help="of each kind, after the first")
    parser.add_argument(
        "--give-up", type=float, default=60, metavar="SECONDS", help="on a search, and its kind"
    )
    parser.add_argument(
        "--traffic",
        type=float,
        metavar="SECONDS",
        help="of mixed traffic; by default 1 for each 5 million entries, or 0 with --searches",
    )
    parser.add_argument("--programs", type=Path, metavar="FOLDER", help="time the corrowd in this folder")
    parser.add_argument(
        "--baseline", type=Path, metavar="FOLDER", help="compare loads, and juno, with its corrowd"
    )
    parser.add_argument(
        "--keep", type=Path, metavar="FOLDER", help="leave the clusters running there, and print the searches"
    )


def run(options: Namespace) -> None:
    random = Random(options.seed)
    names = options.detectors or ["juno", *(str(random.randrange(10**6)) for _ in range(options.draw))]
    with setup.machine(options) as folder:
        scores = [Trial(setup.detector(options, detector=name), options).score(folder) for name in names]
    scorecard.show(scores)


def _plan(analyst: Analyst, described: Description, random: Random, turns: int) -> Plan:
    standard = analyst.standard()
    forms = {
        "standard": standard,
        "other vetoes": analyst.standard(),
        "bi-po": analyst.bi_po(),
        "low threshold": analyst.low_threshold(),
        "any column": analyst.any_column(),
        "far": analyst.far(),
        "long window": analyst.long_window(),
        "muon followers": analyst.muon_followers(),
        "singles": analyst.singles(),
        "off-time": analyst.off_time(standard),
    }
    sweep = analyst.sweep(max(2, 2 * turns))
    if showers := [burst for burst in described["bursts"] if burst["kind"] == "shower"]:
        longest = max(showers, key=lambda burst: burst["seconds"])
        times = longest["time"], longest["time"] + round(longest["seconds"] * SECOND)
        forms["shower"] = replace(forms["off-time"] if longest["seconds"] > 3 else standard, times=times)
    plan = {}
    for name, form in forms.items():
        plan[name] = [form.varied(random) for _ in range(1 + turns)]
        if bare := scorecard.WITHOUT_VETOES.get(name):
            plan[bare] = [replace(selection, vetoes=()) for selection in plan[name]]
    return plan | {"sweep": sweep}


class Trial:
    """One detector, with its searches and its two loops."""

    def __init__(self, detector: Detector, options: Namespace) -> None:
        self._detector = detector
        self._options = options
        self._runs = detector.runs_for(options.entries)
        self._described = detector.describe(self._runs)
        random = Random(f"{options.seed} {detector.detector}")
        self._analyst = Analyst(self._described, random)
        plan = _plan(self._analyst, self._described, random, options.turns)
        kinds = dict.fromkeys([*plan, *scorecard.WITHOUT_VETOES, *scorecard.WITHOUT_VETOES.values()])
        if unknown := set(options.searches or ()) - set(kinds):
            raise SystemExit(f"there is no kind of search {min(unknown)!r}, only: {'; '.join(kinds)}")
        self._plan = {name: turns for name, turns in plan.items() if name in (options.searches or plan)}

        events = generated(detector, [range(run, run + 1) for run in self._runs])
        self._entries = len(events["time"])
        self._all_events, self._skim = EventLoop(events), EventLoop(self._analyst.skim(events))
        self._all_events.compile(selection for turns in self._plan.values() for selection in turns)

    def score(self, scratch: Path) -> Score:
        options, name = self._options, self._detector.detector
        skimmed = len(self._skim.columns["time"]) / self._entries
        print(f"\nDetector {name}: {self._entries:,} entries, {skimmed:.0%} of them in the skim")
        print(f"  {_summary(self._described)}")
        baseline = None
        if options.baseline:
            print("  The baseline:")
            with self._cluster(scratch / "baseline", options.baseline, keep=False) as cluster:
                baseline = self._measure(cluster, self._plan if name == "juno" else {})
            print("  The candidate:")
        with self._cluster((options.keep or scratch) / name, options.programs, bool(options.keep)) as cluster:
            score = self._measure(cluster, self._plan)
            score.traffic_p99 = self._traffic_p99(cluster)
        if options.keep:
            searches = {
                kind: [selection.search() for selection in turns] for kind, turns in self._plan.items()
            }
            (cluster.folder / "searches.json").write_text(json.dumps(searches, indent=1))
            print(json.dumps({kind: turns[0] for kind, turns in searches.items()}))
            print(f"  All are in searches.json. To stop the cluster: corrow down {cluster.folder}")
        described = self._described
        hot_hz = sum(spot["hz"] for spot in described["hot_spots"])
        dirty = described["radioactivity_hz"] + 2 * described["radon_hz"] + hot_hz > _DIRTY_HZ
        return replace(score, baseline=baseline, dirty=dirty)

    @contextmanager
    def _cluster(self, folder: Path, programs: Path | None, keep: bool) -> Iterator[LocalCluster]:
        if folder.exists():
            raise SystemExit(f"{folder} exists already: name another folder, or stop and delete it")
        if programs and not (programs / "corrowd").is_file():
            raise SystemExit(f"{programs} holds no corrowd")
        options = self._options
        cache_bytes = _CACHE_BYTES_AN_ENTRY * self._entries // options.nodes
        settings = {"cache_bytes": cache_bytes} | _NO_HOUSEKEEPING | setup.settings(options)
        path = os.pathsep.join(map(str, filter(None, (programs, os.environ["PATH"]))))
        with ExitStack() as stack:
            stack.callback(shutil.rmtree, folder, ignore_errors=True)
            with patch.dict(os.environ, PATH=path):
                cluster = stack.enter_context(LocalCluster.up(folder, options.nodes, settings))
            yield cluster
            if keep:
                stack.pop_all()

    def _measure(self, cluster: LocalCluster, plan: Plan) -> Score:
        empty = processes.disk_bytes(cluster)
        load = partial(self._detector.load, cluster.config, self._runs)
        cpu, (seconds, _) = meter.measure(cluster, partial(report.timed, load), quiet_seconds=2)
        score = Score(self._detector.detector, self._entries / cpu)
        print(f"  Loaded in {seconds:.1f} s, and {cpu:.1f} s of the nodes' CPU", flush=True)
        with cluster.connect() as db:
            snapshot = db.snapshot()
            require(sum(run["rows"] for run in db.runs()) == self._entries, "every entry is loaded")
            if plan:
                print(Kind.heading())
            for name, turns in plan.items():
                score.kinds[name] = self._kind(name, turns, snapshot, cluster)
                print(score.kinds[name], flush=True)
        score.bytes_an_entry = (processes.disk_bytes(cluster) - empty) / _COPIES / self._entries
        print(f"  {score.bytes_an_entry:.1f} bytes an entry a copy on disk", flush=True)
        return score

    def _traffic_p99(self, cluster: LocalCluster) -> float | None:
        seconds = self._options.traffic
        if seconds is None:
            seconds = 0 if self._options.searches else max(4, round(self._entries / 5e6))
        if not seconds:
            return None
        history = History(cluster.config, "main", self._detector, self._runs)
        with observatory.warmed_up(history, Namespace(seconds=seconds, **_TRAFFIC)) as busy:
            return report.p99(observatory.seconds_of_small(busy.phase("  Mixed traffic")))

    def _kind(self, name: str, turns: list[Selection], snapshot: Snapshot, cluster: LocalCluster) -> Kind:
        ours, counts = [], []
        for selection in turns:
            seconds, count = meter.measure(
                cluster, partial(_count, snapshot, selection, self._options.give_up)
            )
            ours.append(math.inf if count is None else seconds)
            counts.append(count)
            if count is None:
                break
        asked = turns[: len(counts)]
        loops = [self._all_events, *[self._skim] * all(map(self._analyst.skim_serves, turns))]
        stray, theirs = meter.stray(cluster, lambda: [_time_loop(loop, asked, counts) for loop in loops])
        ours[0] += stray
        skim = theirs[1] if theirs[1:] else []
        return Kind(name, ours, theirs[0], skim, counts[-1])


class _GivenUp(KeyboardInterrupt):
    pass


def _count(snapshot: Snapshot, selection: Selection, patience: float) -> int | None:
    def give_up(*_: object) -> None:
        raise _GivenUp

    signal.signal(signal.SIGALRM, give_up)
    signal.setitimer(signal.ITIMER_REAL, patience)
    try:
        return snapshot.count(**selection.search())
    except _GivenUp:
        return None
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)


def _time_loop(loop: EventLoop, turns: Sequence[Selection], counts: Sequence[int | None]) -> list[float]:
    """CPU seconds for each turn."""
    way = loop.faster_way(turns[0])
    seconds = []
    for selection, theirs in zip(turns, counts, strict=True):
        start = time.process_time()
        count = loop.count(selection, way)
        seconds.append(time.process_time() - start)
        require(theirs in (count, None), f"{json.dumps(selection.search())} counts {count}, not {theirs}")
    return seconds


def _summary(described: Description) -> str:
    flags, bursts = described["quality_flags"], described["bursts"]
    parts = [
        f"{described['modules']} modules"
        if described["modules"]
        else f"radius {described['radius'] / 1000:.1f} m",
        f"captures at {described['capture_energy']} MeV" + ", cut by hits" * bool(described["hits_per_mev"]),
        f"radioactivity {described['radioactivity_hz']:.0f} Hz",
        f"radon {described['radon_hz']:.2g} Hz",
        f"{len(flags)} more flags on {sum(flag['share'] for flag in flags):.0%}",
        f"hot spots {sum(spot['hz'] for spot in described['hot_spots']):.0f} Hz",
        f"{len(bursts)} bursts, {sum(burst['seconds'] for burst in bursts):.0f} s in all",
    ]
    return ", ".join(parts)
