"""Searches on an energy that is corrected by run and by a map, against the same searches without.

Every turn has new tables and new cut values. NumPy checks the answer, by correcting a looser plain search.
"""

from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

import numpy as np
from corrow import Snapshot

from bench.harness import history, report
from bench.harness.answers import require
from bench.harness.command import search_by_command
from bench.harness.searches import OFF_TIME, STANDARD, VETOED, Cuts
from bench.harness.selection import Search

_KINDS = {
    "standard": STANDARD,
    "with vetoes": VETOED,
    "low threshold": Cuts(prompt=(0.3, 12), delayed=(0.3, 12)),
    "off-time": OFF_TIME,
}
_SPREAD = 0.02  # Of each table.
_REACH = 20_000  # Of the map, in mm.
_DT = {"of": "dt", "bins": 100, "range": ["0 ns", "4 s"]}


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser)
    parser.set_defaults(cores=8)
    parser.add_argument("--turns", type=int, default=9, help="timed, after two to warm up")


def run(options: Namespace) -> None:
    random = Random(options.seed)
    with history.local(options) as (_, loaded):
        snapshot = loaded.connect().snapshot()
        ways = _ways(snapshot, loaded.config)
        for kind, cuts in _KINDS.items():
            print(f"\n{kind}: {snapshot.count(**cuts.search()):,} pairs", flush=True)
            for name, way in ways.items():
                _compare(
                    name, way, cuts, partial(_tables, random, len(loaded.runs), 20), random, options.turns
                )
            _check(snapshot, cuts, _tables(random, len(loaded.runs), 20), loaded.runs[:3])
            _weigh(
                snapshot,
                loaded.config,
                cuts.search() | {"tables": _tables(random, len(loaded.runs), 20)},
                options.turns,
            )
        print("\nlarger tables, with vetoes")
        for runs, bins in [(3000, 100), (100_000, 20), (len(loaded.runs), 1000)]:
            tables = partial(_tables, random, runs, bins)
            _compare(
                f"{runs:,} runs, {bins**2:,} cells", ways["count"], VETOED, tables, random, options.turns
            )


def _ways(snapshot: Snapshot, config: Path) -> dict[str, Callable[[Search], object]]:
    return {
        "count": lambda search: snapshot.count(**search),
        "rows": lambda search: snapshot.search(**search),
        "count without skims": lambda search: snapshot.count(**search, skims=False),
        "count by the command": lambda search: search_by_command(config, snapshot, search, "--count"),
    }


def _tables(random: Random, runs: int, bins: int) -> Search:
    factors = np.random.default_rng(random.getrandbits(32)).uniform(1 - _SPREAD, 1 + _SPREAD, runs + bins**2)
    edges = [np.linspace(low, _REACH, bins + 1).tolist() for low in (0, -_REACH)]
    return {
        "scale": {"by": "run", "values": dict(enumerate(factors[:runs].tolist(), 1))},
        "shape": {"by": ["r", "z"], "edges": edges, "values": factors[runs:].reshape(bins, bins).tolist()},
    }


def _calibrated(search: Search, tables: Search) -> Search:
    cuts = {member: search[member].replace("energy", "e") for member in ("prompt", "delayed")}
    return search | cuts | {"tables": tables, "define": {"e": "energy * scale * shape"}}


def _compare(
    name: str,
    way: Callable[[Search], object],
    cuts: Cuts,
    tables: Callable[[], Search],
    random: Random,
    turns: int,
) -> None:
    seconds = []
    for _ in range(2 + turns):
        searches = cuts.varied(random).search(), _calibrated(cuts.varied(random).search(), tables())
        seconds.append([report.timed(partial(way, search))[0] for search in searches])
    _judge(name, seconds[2:], 1.5)


def _judge(name: str, seconds: list[list[float]], target: float | None) -> None:
    plain, other = 1000 * np.median(seconds, axis=0)
    label = f"  {name}: {report.number(other)} ms, plain {report.number(plain)}"
    if target is None:
        report.note(label, f"{report.number(other / plain)} times")
    else:
        report.at_most(label, [after / before for before, after in seconds], target, "times")


def _weigh(snapshot: Snapshot, config: Path, search: Search, turns: int) -> None:
    weight = "1 / prompt.scale"
    calls = [partial(snapshot.histogram, _DT, weight=each, **search) for each in (None, weight)]
    timed = [[report.timed(call) for call in calls] for _ in range(turns)]
    require(
        all(turn[1][1] == timed[0][1][1] for turn in timed), "the weights add up to the same bits each time"
    )
    _judge("weighted histogram", [[took for took, _ in turn] for turn in timed], None)
    command = partial(search_by_command, config, snapshot, search, "--histogram", "dt", "100", "0 ns", "4 s")
    calls = [command, partial(command, "--weight", weight)]
    _judge("the same by the command", [[report.timed(call)[0] for call in calls] for _ in range(turns)], None)


def _check(snapshot: Snapshot, cuts: Cuts, tables: Search, runs: range) -> None:
    scope = {"runs": list(runs)}
    bands = {"prompt": cuts.prompt, "delayed": cuts.delayed}
    prompt, delayed = ((0.95 * low, 1.05 * high) for low, high in bands.values())
    rows = snapshot.search(**replace(cuts, prompt=prompt, delayed=delayed).search() | scope).table
    found = snapshot.search(**_calibrated(cuts.search(), tables) | scope).table
    scale, shape = np.array([0, *tables["scale"]["values"].values()]), tables["shape"]
    framed = np.pad(shape["values"], 1, constant_values=np.nan)
    energies, passed = {}, np.ones(len(rows), dtype=bool)
    for member, (low, high) in bands.items():
        energy, x, y, z = (rows[f"{member}_{name}"].to_numpy().astype(float) for name in ("energy", *"xyz"))
        place = zip(shape["edges"], (np.sqrt(x * x + y * y + z * z), z), strict=True)
        cells = tuple(np.searchsorted(edges, values, "right") for edges, values in place)
        energies[member] = energy * scale[rows[f"{member}_run"]] * framed[cells]
        passed &= (low <= energies[member]) & (energies[member] <= high)
    for member, energy in energies.items():
        require(np.array_equal(found[f"{member}_e"], energy[passed]), "NumPy finds the same pairs")
