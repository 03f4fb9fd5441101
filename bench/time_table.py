"""Where the time of a `full-size` run went, from its notes and each machine's own records.

Each folder in --machines is named after its node, ending in its number. It has samples.gz and loads, from
bench/harness/machine.py, and searches.gz: the lines "search of" that a node logs at the level debug.
"""

import gzip
import re
from argparse import ArgumentParser, Namespace
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bench.full_size import Phase, phases
from bench.harness import report
from bench.harness.machine import STATES

_SEARCH = re.compile(
    r"search of (?P<all>\S+) ms: planned in (?P<planned>\S+), (?P<calls>\d+) first calls, "
    r"(?P<more>\d+) more, work (?P<work>\S+), half answered in (?P<half>\S+), "
    r"nine tenths in (?P<most>\S+) \(took (?P<took>\S+), worked (?P<worked>\S+)\), "
    r"slowest node (?P<last>\d+) \(took (?P<last_took>\S+), worked (?P<last_worked>\S+)\)"
)
Values = NDArray[Any]


@dataclass
class Machine:
    samples: Values
    loads: list[list[float]]  # Run, start, end, status.
    searches: list[dict[str, float]]  # Of which it was the gateway.

    @staticmethod
    def read(folder: Path) -> "Machine":
        def lines(name: str) -> list[str]:
            return gzip.decompress((folder / name).read_bytes()).decode().splitlines()

        head, *rows = (line.split() for line in lines("samples.gz"))
        samples = np.array(
            [tuple(map(int, row)) for row in rows if row != head], [(name, int) for name in head]
        )
        searches = [
            {"time": datetime.fromisoformat(line.split()[0]).timestamp()}
            | {name: float(value) for name, value in found.groupdict().items()}
            for line in lines("searches.gz")
            if (found := _SEARCH.search(line))
        ]
        loads = [list(map(float, line.split())) for line in (folder / "loads").read_text().splitlines()]
        return Machine(samples, loads, searches)

    def during(self, start: float, end: float) -> Values:
        return self.samples[(self.samples["time"] > start) & (self.samples["time"] < end + 1)]

    def use(self, start: float, end: float) -> dict[str, float]:
        """In per cent of its cores' time; MB a second; or MB."""
        samples = self.during(start, end)
        sums = {name: float(samples[name].sum()) for name in samples.dtype.names or ()}
        whole, seconds = max(1, sum(sums[state] for state in STATES)), max(1, len(samples))
        use = {name: 100 * total / whole for name, total in sums.items() if name != "time"}
        use |= {name: sums[name] / seconds / 1000 for name in ("read", "written", "received", "sent")}
        use["user"] += use.pop("nice")
        use["system"] += use.pop("irq") + use.pop("softirq")
        return use | {"node_mb": samples["node_mb"].max(initial=0)}


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--notes", type=Path, required=True, help="of `full-size`")
    parser.add_argument("--machines", type=Path, required=True, help="a folder with one for each node")


def _spread(values: Any, shares: tuple[float, ...] = (0.5, 0.9, 1)) -> str:
    return "; ".join(map(report.number, np.quantile(values, shares, method="higher")))


def _show_use(machines: dict[int, Machine], start: float, end: float, last: list[int]) -> None:
    uses = {node: machine.use(start, end) for node, machine in machines.items()}
    names = list(next(iter(uses.values())))
    rows = {"mean": [sum(use[name] for use in uses.values()) / len(uses) for name in names]}
    rows["most"] = [max(use[name] for use in uses.values()) for name in names]
    rows |= {f"node {node}": list(uses[node].values()) for node in last if node in uses}
    print(" " * 10, *(f"{name:>7}" for name in names))
    for label, row in rows.items():
        print(
            f"  {label:8}",
            *(f"{value:{max(7, len(name))}.1f}" for name, value in zip(names, row, strict=True)),
        )


def _show_load(machines: dict[int, Machine]) -> None:
    loads = {node: np.array(machine.loads) for node, machine in machines.items() if machine.loads}
    start = min(runs[0, 1] for runs in loads.values())
    ends = {node: runs[-1, 2] - start for node, runs in loads.items()}
    runs = np.concatenate(list(loads.values()))
    print(f"load: {len(runs)} runs, of which {np.count_nonzero(runs[:, 3])} failed")
    report.note("  half, 90% and all machines done, s", _spread(list(ends.values())))
    report.note("  a run: median; p99; worst, s", _spread(runs[:, 2] - runs[:, 1], (0.5, 0.99, 1)))
    report.note("  runs a machine", str(sorted(Counter(map(len, loads.values())).items())))
    last = sorted(ends, key=ends.__getitem__)[-3:]
    for node in last:
        report.note(
            f"  node {node}'s runs, s", "; ".join(f"{end - began:.0f}" for _, began, end, _ in loads[node])
        )
    _show_use(machines, start, start + float(np.quantile(list(ends.values()), 0.9)), last)


def _show_searches(searches: list[dict[str, float]]) -> list[int]:
    """Returns the nodes that were last most often."""
    of = {name: np.array([search[name] for search in searches]) for name in searches[0]}
    report.note("  the gateways' accounts", f"{len(searches)}: median; p99 ms")
    for name in (
        "all",
        "planned",
        "half",
        "most",
        "last_took",
        "took",
        "worked",
        "last_worked",
        "calls",
        "more",
    ):
        report.note(f"    {name}", _spread(of[name], (0.5, 0.99)))
    report.note(
        "    work: mean; median; p99", f"{of['work'].mean():,.0f}; {_spread(of['work'], (0.5, 0.99))}"
    )
    report.note(
        "    the quicker 90% worked", f"{100 * of['worked'].sum() / of['took'].sum():.0f}% of their time"
    )
    working = of["last_worked"] > of["last_took"] / 2
    report.note("    the last worked for over half its time", f"in {100 * working.mean():.0f}%")
    last = Counter(of["last"].astype(int).tolist())
    report.note("    the last, and how often", f"{last.most_common(6)} of {len(last)} nodes")
    return [node for node, _ in last.most_common(3)]


def _show_phase(machines: dict[int, Machine], phase: Phase) -> None:
    print(f"\n{phase.name}: {phase.end - phase.start:.1f} s")
    phase.show()
    searches = [
        search
        for machine in machines.values()
        for search in machine.searches
        if phase.start <= search["time"] <= phase.end + 0.1
    ]
    last = _show_searches(searches) if searches else []
    end = phase.end
    if not phase.outcomes:  # A fetch. A machine is done once it has sent 95% of what it will.
        during = {node: machine.during(phase.start, end) for node, machine in machines.items()}
        ends = {
            node: its["time"][np.searchsorted(its["sent"].cumsum(), 0.95 * its["sent"].sum())] - phase.start
            for node, its in during.items()
            if len(its)
        }
        report.note("  half, 90% and all machines done, s", _spread(list(ends.values())))
        last = sorted(ends, key=ends.__getitem__)[-3:]
    _show_use(machines, phase.start, end, last)


def run(options: Namespace) -> None:
    machines = {
        int(re.findall(r"\d+", file.parent.name)[-1]): Machine.read(file.parent)
        for file in options.machines.glob("*/loads")
    }
    _show_load(machines)
    for phase in phases(options.notes):
        _show_phase(machines, phase)
