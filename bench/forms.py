"""Each form of the search language, on one run and on the whole history.

The cost of vetoes and of a histogram are set against the plain search. Totals are checked against each other.
"""

from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from random import Random

from corrow import Snapshot

from bench.harness import history, report
from bench.harness.answers import require
from bench.harness.searches import VETOED, example
from bench.harness.selection import Search

_DT = {"of": "dt", "bins": 100, "range": ["0 ns", "1 ms"]}
_ENERGY = {"of": "prompt.energy", "bins": 100, "range": [0, 12]}
_AGREEING = ("count", "rows", "histogram", "histogram in two dimensions", "cut flow")


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser, remote=True)
    parser.set_defaults(cores=8)
    parser.add_argument("--turns", type=int, default=9, help="timed, after one to warm up")


def forms(snapshot: Snapshot, base: Search, picks: list[list[int]]) -> dict[str, Callable[[], int]]:
    """`base` has the cuts and the scope. Each form gives its total."""

    def with_vetoes_of(name: str) -> Callable[[], int]:
        borrowed = {
            key: value for key, value in example(name).items() if key in ("classes", "vetoes", "near")
        }
        return lambda: snapshot.count(**base | borrowed)

    return {
        "no vetoes": lambda: snapshot.count(**base | {"vetoes": []}),
        "count": lambda: snapshot.count(**base),
        "rows": lambda: len(snapshot.search(**base)),
        "histogram": lambda: int(snapshot.histogram(_DT, **base).sum(flow=True)),
        "histogram in two dimensions": lambda: int(snapshot.histogram([_DT, _ENERGY], **base).sum(flow=True)),
        "cut flow": lambda: [*snapshot.cut_flow(**base).values()][-1],
        "JUNO 2022: classes, around, tracks": with_vetoes_of("juno-2022"),
        "isolation, around both": with_vetoes_of("juno-isolated"),
        "near": with_vetoes_of("lithium-9"),
        "live time": lambda: len(snapshot.live_time(**base)),
        "explain": lambda: int(snapshot.explain(**base)["rows"]),
        "picks": lambda: len(snapshot.search(events=picks)),
        "fetch around": lambda: sum(map(len, snapshot.search(**base).fetch(around="1 ms"))),
    }


def measure(
    snapshot: Snapshot, loaded: history.History, runs: range, pick_count: int, options: Namespace
) -> None:
    random = Random(options.seed)
    events = 900 * loaded.detector.run_seconds
    seconds: dict[str, list[float]] = {}
    for _ in range(1 + options.turns):
        base = VETOED.varied(random).search() | {"runs": [f"{runs[0]}-{runs[-1]}"]}
        picks = [
            [runs[k // events], k % events] for k in random.sample(range(len(runs) * events), pick_count)
        ]
        totals = {}
        for name, form in forms(snapshot, base, picks).items():
            took, totals[name] = report.timed(form)
            seconds.setdefault(name, []).append(took)
        require(len({totals[name] for name in _AGREEING}) == 1, f"every output has the same total: {totals}")
        require(totals["picks"] == pick_count, "every event picked is returned")

    print(f"\n{len(runs)} of {len(loaded.runs)} runs, {pick_count:,} picks")
    for name, values in seconds.items():
        report.latencies(f"  {name}", values[1:])
    for name, plain, target in (
        ("count", "no vetoes", 3),
        ("JUNO 2022: classes, around, tracks", "no vetoes", 3),
        ("histogram", "count", 1.2),
    ):
        ratios = [a / b for a, b in zip(seconds[name][1:], seconds[plain][1:], strict=True)]
        report.at_most(f"  {name.partition(':')[0]} over {plain}", ratios, target, "times")


def run(options: Namespace) -> None:
    with history.anywhere(options) as loaded:
        snapshot = loaded.connect().snapshot()
        measure(snapshot, loaded, loaded.runs[:1], 1, options)
        measure(snapshot, loaded, loaded.runs, 200_000, options)
