"""Drawn searches on drawn detectors, in the nodes' CPU time, beside C++ loops and the roofline.

Each detector gets a cluster of its own, whose nodes together cache 10 bytes an entry. Every search is drawn
afresh and asked once, and every answer is checked. The last lines set the worst detector and the median
beside each target. It needs about 100 bytes of disk and 80 of memory an entry.
"""

import json
import os
import shutil
from argparse import ArgumentParser, Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

import pyarrow.parquet as pq
from corrow.local import LocalCluster

from bench.harness import meter, processes, report, scorecard, setup, wording_costs, yardsticks
from bench.harness.answers import require
from bench.harness.asker import Asker
from bench.harness.detector import Description, Detector
from bench.harness.drawn import KINDS, Analyst
from bench.harness.event_loop import GeneralLoop, generated
from bench.harness.history import History
from bench.harness.mix import SHARES
from bench.harness.observatory import Observatory, seconds_of_small
from bench.harness.outputs import Outputs
from bench.harness.scorecard import Kind, Score
from bench.harness.selection import Selection
from bench.harness.yardsticks import Expected, Yardsticks

_COPIES = 3
_DIRTY_HZ = 250  # Of radioactivity, radon and hot spots. About a quarter of detectors have more.
_LESS_MEMORY = {"half": 5, "a quarter": 2.5}  # Bytes an entry.

# The first drawn detectors have these, in turn.
_TRAITS: list[Callable[[Description], object]] = [
    lambda detector: detector["modules"] and detector["outer_hz"] > 100,
    lambda detector: detector["radon_hz"] > 10,
    lambda detector: any(burst["kind"] == "shower" and burst["seconds"] > 1 for burst in detector["bursts"]),
    lambda detector: "shape" in detector["columns"],
]

ROWS = [*KINDS, *Outputs.ROWS, "wordings", "picks", "traffic", "memory"]
_TRAFFIC = Namespace(
    rate=5,
    users=40,
    processes=3,
    kinds=list(SHARES),
    whole_history=False,
    standard_alone=False,
    output="rows",
    no_ingest=True,
)


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=10, entries=3e8)
    option = parser.add_argument
    option("--draw", type=int, default=8, help="how many detectors")
    option("--detectors", nargs="+", metavar="NAME", help="instead: juno, harsh or numbers")
    option("--rows", nargs="+", choices=ROWS, default=ROWS, metavar="ROW", help="to measure")
    option("--searches", type=int, default=3, help="of each kind; twice as many standard ones")
    option("--burst", type=int, metavar="SECONDS", help="add a shower to a history that has no burst")
    option("--give-up", type=float, default=15, metavar="SECONDS", help="on a search")
    option("--traffic", type=float, metavar="SECONDS", help="by default 1 for each 25 million entries, or 6")
    option("--programs", type=Path, metavar="FOLDER", help="time the corrowd in this folder")
    option("--no-skims", action="store_true", help="search with skims=False")
    option("--baseline", type=Path, metavar="FOLDER", help="put the same searches to its corrowd too")
    option("--keep", type=Path, metavar="FOLDER", help="save each detector's events and searches there")


def run(options: Namespace) -> None:
    for programs in filter(None, (options.programs, options.baseline)):
        if not (programs / "corrowd").is_file():
            raise SystemExit(f"{programs} holds no corrowd")
    all_cores = sorted(os.sched_getaffinity(0))
    with setup.machine(options) as folder:
        names = options.detectors or _drawn(options)
        scores = [
            Trial(setup.detector(options, detector=name), options, all_cores).score(folder) for name in names
        ]
    scorecard.show(scores)


def _drawn(options: Namespace) -> list[str]:
    random = Random(options.seed)
    names: list[str] = []
    while len(names) < options.draw:
        detector = setup.detector(options, detector=str(random.randrange(10**6)))
        if len(names) >= len(_TRAITS) or _TRAITS[len(names)](
            detector.describe(detector.runs_for(options.entries))
        ):
            names.append(detector.detector)
    return names


class Trial:
    """One detector, with its searches and what they are held against."""

    def __init__(self, detector: Detector, options: Namespace, all_cores: list[int]) -> None:
        runs = detector.runs_for(options.entries)
        if options.burst and not detector.describe(runs)["bursts"]:
            detector = replace(detector, shower=detector.run_seconds // 2, burst_seconds=options.burst)
        self._detector = detector
        self._options = options
        self._all_cores = all_cores
        self._runs = runs
        self._described = detector.describe(self._runs)
        self._cold = self._draw("cold", Analyst.standard, 1)
        numbers = {name: options.searches * (2 if name == "standard" else 1) for name in KINDS}
        rows = {*options.rows, *["standard"] * bool({"memory", "wordings"} & set(options.rows))}
        plan = {name: self._draw(name, draw, numbers[name]) for name, draw in KINDS.items() if name in rows}
        self._plan = {name: selections for name, selections in plan.items() if selections}

        with self._on_all_cores():
            events = generated(detector, [range(run, run + 1) for run in self._runs])
            self._yardsticks = Yardsticks(events, self._described, 4 * options.give_up)
            self._outputs = Outputs(self._yardsticks, self._described, rows, self._draw)
            forms = sum(self._plan.values(), self._cold + self._outputs.forms())
            loops = [self._yardsticks.all_events, *[GeneralLoop(events)] * ("traffic" in rows)]
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda loop: loop.compile(forms), loops))
        self._entries = len(events["time"])

    def score(self, scratch: Path) -> Score:
        options, name = self._options, self._detector.detector
        bandwidth = yardsticks.bandwidth()
        skimmed = len(self._yardsticks.skim.columns["time"]) / self._entries
        print(f"\nDetector {name}: {self._entries:,} entries, {skimmed:.0%} of them in the skim")
        print(f"  {_summary(self._described)}\n  One core reads {bandwidth / 1e9:.1f} GB/s", flush=True)
        expected = {"cold": [self._yardsticks.expect(self._cold[0], bandwidth)]}
        drawn, self._plan = self._plan, {}
        for kind, selection in ((row, each) for row in drawn for each in drawn[row]):
            try:
                answer = self._yardsticks.expect(selection, bandwidth)
            except TimeoutError as error:
                print(f"  Left out of {kind}, since {error}: {json.dumps(selection.search())}")
                continue
            expected.setdefault(kind, []).append(answer)
            self._plan.setdefault(kind, []).append(selection)
        if options.keep:
            self._keep(options.keep / name, expected)

        score = Score(name, _is_dirty(self._described), self._entries)
        if options.baseline:
            print("  The baseline:")
            score.baseline = Score(name, entries=self._entries)
            with (
                self._loaded(scratch / "baseline", options.baseline, score.baseline) as cluster,
                Asker(cluster, options.give_up, not options.no_skims) as asker,
            ):
                self._time(asker, list(self._plan), expected, score.baseline)
                score.baseline.figures |= self._wordings(asker, expected)
            print("  The candidate:")
        with self._loaded(scratch / name, options.programs, score) as cluster:
            with Asker(cluster, options.give_up, not options.no_skims) as asker:
                self._time(asker, list(self._plan), expected, score)
                score.figures |= self._wordings(asker, expected)
                try:
                    score.figures |= self._outputs.measure(asker)
                except TimeoutError as error:
                    print(f"  The other outputs are left out, since {error}")
            if "traffic" in options.rows:
                score.figures["traffic"] = self._traffic_p99(cluster)
            for share, size in _LESS_MEMORY.items() if "memory" in options.rows else ():
                cost = self._cost_with(size, cluster, expected)
                score.figures[f"{share} of the memory"] = cost / min(score.kinds["standard"].cost, 1e9)
        return score

    def _wordings(self, asker: Asker, expected: dict[str, list[Expected]]) -> dict[str, float]:
        figures = {}
        if "wordings" in self._options.rows:
            figures["wordings"] = wording_costs.of_selection(
                asker, self._plan["standard"][0], expected["standard"][0].count
            )
        times = self._yardsticks.all_events.columns["time"]
        edges = times.searchsorted([self._detector.start(run) for run in (*self._runs, self._runs.stop)])
        rows = dict(zip(self._runs, (edges[1:] - edges[:-1]).tolist(), strict=True))
        for number in (1, 1000) * ("picks" in self._options.rows):
            figures[f"picks of {number}"] = wording_costs.of_picks(
                asker, number, rows, times, Random(self._options.seed + number)
            )
        return figures

    def _traffic_p99(self, cluster: LocalCluster) -> float:
        seconds = self._options.traffic or max(6, round(self._entries / 2.5e7))
        history = History(cluster.config, "main", self._detector, self._runs)
        with closing(Observatory(history, Namespace(seconds=seconds, **vars(_TRAFFIC)))) as busy:
            return report.p99(seconds_of_small(busy.phase("  Mixed traffic")))

    def _cost_with(
        self, bytes_an_entry: float, cluster: LocalCluster, expected: dict[str, list[Expected]]
    ) -> float:
        """Of the same standard searches, which the nodes have forgotten."""
        options = self._options
        print(f"  Restarted with {bytes_an_entry} bytes of memory an entry:")
        cluster.down()
        cluster.configure(settings=setup.cache(self._entries, options.nodes, bytes_an_entry))
        with setup.on_path(options.programs):
            cluster.start()
        score = Score(self._detector.detector)
        with Asker(cluster, options.give_up, not options.no_skims) as asker:
            self._time(asker, ["standard"], expected, score)
        return score.kinds["standard"].cost

    def _draw(self, row: str, draw: Callable[[Analyst], Selection | None], number: int) -> list[Selection]:
        """Each by another analyst. A row's searches don't depend on which other rows are measured."""
        random = Random(f"{self._options.seed} {self._detector.detector} {row}")
        return list(filter(None, (draw(Analyst(self._described, random)) for _ in range(number))))

    @contextmanager
    def _on_all_cores(self, cluster: LocalCluster | None = None) -> Iterator[None]:
        """For work whose duration is not measured."""
        pids = [None, *(node.pid for node in (cluster.nodes if cluster else ()))]
        ours = sorted(os.sched_getaffinity(0))
        for pid in pids:
            setup.confine(self._all_cores, pid)
        yield
        for pid in pids:
            setup.confine(ours, pid)

    @contextmanager
    def _loaded(self, folder: Path, programs: Path | None, score: Score) -> Iterator[LocalCluster]:
        options = self._options
        settings = setup.cache(self._entries, options.nodes) | setup.NO_HOUSEKEEPING | setup.settings(options)
        with ExitStack() as stack:
            stack.callback(shutil.rmtree, folder, ignore_errors=True)
            with setup.on_path(programs):
                cluster = stack.enter_context(LocalCluster.up(folder, options.nodes, settings))
            empty = processes.disk_bytes(cluster)
            load = partial(self._detector.load, cluster.config, self._runs)
            with self._on_all_cores(cluster):
                [cpu], [(seconds, _)] = meter.measure(cluster, [partial(report.timed, load)], quiet_seconds=1)
            score.figures["load"] = self._entries / cpu / 1e6
            print(f"  Loaded in {seconds:.1f} s, and {cpu:.1f} s of the nodes' CPU", flush=True)
            with cluster.connect() as db:
                require(sum(run["rows"] for run in db.runs()) == self._entries, "every entry is loaded")
            yield cluster
            score.figures["disk"] = (processes.disk_bytes(cluster) - empty) / _COPIES / self._entries
            print(f"  {score.figures['disk']:.1f} bytes an entry a copy on disk", flush=True)

    def _time(
        self, asker: Asker, kinds: list[str], expected: dict[str, list[Expected]], score: Score
    ) -> None:
        print(Kind.heading())
        cold = asker.kind("very first", self._cold, expected["cold"])
        score.figures["cold"] = cold.cost / cold.expected[0].all_events
        for name in kinds:
            score.kinds[name] = asker.kind(name, self._plan[name], expected[name])

    def _keep(self, folder: Path, expected: dict[str, list[Expected]]) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        with open(folder / "searches.jsonl", "w") as file:
            for kind, selections in self._plan.items():
                for selection, each in zip(selections, expected[kind], strict=True):
                    line = {"kind": kind, "search": selection.search(), "count": each.count}
                    costs = {
                        "loop_ms": round(1000 * each.loop, 3),
                        "roofline_ms": round(1000 * each.roofline, 3),
                    }
                    print(json.dumps(line | costs), file=file)
        with ExitStack() as stack, self._on_all_cores():
            writer = None
            for run in self._runs:
                events = self._detector.events(range(run, run + 1))
                writer = writer or stack.enter_context(
                    pq.ParquetWriter(folder / "events.parquet", events.schema, use_dictionary=False)
                )
                writer.write_table(events)


def _is_dirty(described: Description) -> bool:
    hot_hz = sum(spot["hz"] for spot in described["hot_spots"])
    return bool(described["radioactivity_hz"] + 2 * described["radon_hz"] + hot_hz > _DIRTY_HZ)


def _summary(described: Description) -> str:
    flags, bursts = described["quality_flags"], described["bursts"]
    parts = [
        f"{described['modules']} modules"
        if described["modules"]
        else f"radius {described['radius'] / 1000:.1f} m",
        f"captures at {described['capture_energy']} MeV" + ", hits" * bool(described["hits_per_mev"]),
        f"radioactivity {described['radioactivity_hz']:.0f} Hz",
        f"radon {described['radon_hz']:.2g} Hz",
        f"outer muons {described['outer_hz']:.0f} Hz",
        f"{len(flags)} more flags on {sum(flag['share'] for flag in flags):.0%}",
        f"hot spots {sum(spot['hz'] for spot in described['hot_spots']):.0f} Hz",
        f"{len(bursts)} bursts, {sum(burst['seconds'] for burst in bursts):.0f} s in all",
    ]
    return ", ".join(parts)
