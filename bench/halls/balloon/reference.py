"""Compiles each search into an analyst's one-pass event loop, and times it. Knows only what searches.py uses."""

import ast
import json
import math
import re
import sys
from fractions import Fraction
from pathlib import Path
from time import process_time
from typing import Any

import numba
import numpy as np
import pyarrow.parquet as pq

Search = dict[str, Any]
UNITS: dict[str, int | Fraction] = {
    "ns": 1,
    "us": 10**3,
    "ms": 10**6,
    "s": 10**9,
    "min": 60 * 10**9,
    "h": 3600 * 10**9,
}
UNITS |= {"mm": 1, "cm": 10, "m": 1000, "keV": Fraction(1, 1000), "MeV": 1}
BUILT_IN = {"r": "sqrt(x*x + y*y + z*z)", "rho": "sqrt(x*x + y*y)"}
ROWS = {"prompt": "p", "delayed": "d", "member": "m", "other": "v"}
SHORT = 10**7  # ns. Wider windows keep a list of their events, so that each is tested only once
jit = numba.njit(error_model="numpy")


def parse(text: str) -> ast.expr:
    """Applies the units, exactly."""

    def number(match: re.Match[str]) -> str:
        value = Fraction(match[1]) * UNITS[match[2]]
        return str(value if value.denominator == 1 else float(value))

    text = (
        re.sub(rf"([\d.]+) ({'|'.join(UNITS)})\b", number, text).replace("&&", " and ").replace("||", " or ")
    )
    return ast.parse(re.sub("!(?!=)", " not ", text).strip(), mode="eval").body


def ns(text: str) -> int:
    return int(eval(ast.unparse(parse(text)), {"prompt": 0, "delayed": 0}))


@jit
def seek(time: Any, at: int, value: int) -> int:
    """The first event at or after a time, in doubling steps from a guess."""
    low = high = min(max(at, 0), len(time))
    step = 1
    while low > 0 and time[low - 1] >= value:
        high, low, step = low - 1, max(low - step, 0), step * 2
    while high < len(time) and time[high] < value:
        low, high, step = high + 1, min(high + step, len(time)), step * 2
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if time[middle] < value else (low, middle)
    return low


@jit
def norm(x: float, y: float, z: float) -> float:
    return math.sqrt(x * x + y * y + z * z)


@jit
def off_line(x: float, y: float, z: float, u: float, v: float, w: float) -> float:
    return norm(y * w - z * v, z * u - x * w, x * v - y * u) / norm(u, v, w)


class Loop:
    """One search as Python. The prompt is row p, the delayed d, and a vetoing or accompanying event v."""

    def __init__(self, search: Search, events: dict[str, Any]) -> None:
        self.search, self.events, self.lists = search, events, 0
        self.meanings = BUILT_IN | search.get("define", {}) | search.get("classes", {})
        self.names = {f"c_{name}": column for name, column in events.items()}
        self.names |= {"np": np, "seek": seek, "norm": norm, "off_line": off_line, "N": len(events["time"])}
        self.low, self.high = map(ns, search.get("window", ["0 ns", "0 ns"]))
        shifts = search.get("shifts", ["0 ns"])
        if isinstance(shifts, dict):
            self.shifts = [ns(shifts["from"]) + i * ns(shifts["step"]) for i in range(shifts["count"])]
        else:
            self.shifts = [ns(shift) for shift in shifts]
        self.names["SHIFTS"], self.reach = np.array(self.shifts), self.high + max(self.shifts)
        self.checks = self.pair_checks()

    def compile(self, name: str, arguments: str, body: list[str]) -> Any:
        exec("\n ".join([f"def {name}({arguments}):", *body]), self.names)
        self.names[name] = jit(self.names[name])
        return self.names[name]

    def code(self, node: Any, row: str, ends: str = "pd") -> str:
        """An expression whose bare names are of `row`, and whose bare `distance` is between `ends`."""
        node = parse(node) if isinstance(node, str) else node

        def inner(part: ast.expr) -> str:
            return self.code(part, row, ends)

        def apart(a: str, b: str) -> str:
            return "norm(" + ", ".join(f"{self.code(c, a)} - {self.code(c, b)}" for c in "xyz") + ")"

        match node:
            case ast.Constant(value):  # masks are held as int64
                return repr(value - 2**64 if isinstance(value, int) and value >= 2**63 else value)
            case ast.Attribute(ast.Name(member), name):
                return self.code(name, ROWS[member])
            case ast.Name("distance"):
                return apart(*ends)
            case ast.Name(name) if isinstance(self.meanings.get(name), dict):
                return f"({inner(self.meanings[name]['events'])} and {self.company(name)}({row}, L, S))"
            case ast.Name(name) if name in self.meanings:
                return inner(self.meanings[name])
            case ast.Name(name) if name in self.search.get("tables", {}):
                return f"{self.table(name)}({row})"
            case ast.Name(name) if name in self.events:
                return f"np.{'float64' if self.events[name].dtype.kind == 'f' else 'int64'}(c_{name}[np.uint64({row})])"
            case ast.Name(name):
                return name
            case ast.Call(ast.Name("distance"), [ast.Name(member)]):
                return apart(ROWS[member], row)
            case ast.Call(ast.Name("dt"), [ast.Name(member)]):
                return f"(t{ROWS[member]} - c_time[{row}])"
            case ast.Call(ast.Name("line_distance"), [ast.Name(member), *line]):
                offset = [
                    f"{self.code(c, ROWS[member])} - {inner(point)}"
                    for c, point in zip("xyz", line, strict=False)
                ]
                return f"off_line({', '.join(offset + [inner(part) for part in line[3:]])})"
            case ast.Call(ast.Name(name), parts):
                name = {"min": "minimum", "max": "maximum", "atan2": "arctan2"}.get(name, name)
                return f"np.{name}({', '.join(map(inner, parts))})"
            case ast.BoolOp(op, parts):
                return (
                    "("
                    + f" {type(op).__name__.lower()} ".join(f"bool({inner(part)})" for part in parts)
                    + ")"
                )
            case ast.UnaryOp(op, part):
                node = ast.UnaryOp(op, ast.Name(inner(part)))
            case ast.BinOp(left, op, right):
                node = ast.BinOp(ast.Name(inner(left)), op, ast.Name(inner(right)))
            case ast.Compare(left, ops, parts):
                node = ast.Compare(ast.Name(inner(left)), ops, [ast.Name(inner(part)) for part in parts])
        return f"({ast.unparse(node)})"

    def terms(self, node: Any, row: str) -> list[str]:
        """A cut's `and` terms, in the order that a careful analyst tests them: brightness first, company last."""
        node = parse(node) if isinstance(node, str) else node
        meaning = self.meanings.get(getattr(node, "id", None))
        if isinstance(meaning, dict):
            return [*self.terms(meaning["events"], row), f"{self.company(node.id)}({row}, L, S)"]
        if meaning:
            return self.terms(meaning, row)
        if not (isinstance(node, ast.BoolOp) and isinstance(node.op, ast.And)):
            return [f"bool({self.code(node, row)})"]
        found = [term for part in node.values for term in self.terms(part, row)]
        return sorted(
            found, key=lambda term: ("has_" in term, not re.search("c_(energy|nhits|q_total)", term))
        )

    def table(self, name: str) -> str:
        if f"table_{name}" not in self.names:
            table = self.search["tables"][name]
            exact = np.vectorize(lambda value: float(Fraction(str(value)) * UNITS.get(table.get("unit"), 1)))
            if table["by"] == "run":
                runs = np.array([int(run) for run in table["values"]])
                values = np.full(np.ptp(runs) + 1, np.nan)
                values[runs - runs.min()] = exact(list(table["values"].values()))
                body = [f"return values_{name}[np.uint64(c_run[np.uint64(i)] - {runs.min()})]"]
            else:
                values, body = exact(table["values"]), []
                for k, (by, edges) in enumerate(zip(table["by"], table["edges"], strict=False)):
                    axis = f"edges{k}_{name}"
                    self.names[axis] = np.array([ast.literal_eval(parse(str(edge))) for edge in edges])
                    body += [
                        f"a{k} = {self.code(by, 'i')}",
                        f"if not {axis}[0] <= a{k} < {axis}[-1]: return np.nan",
                    ]
                    few = " + ".join(f"np.int64(a{k} >= {edge})" for edge in self.names[axis][1:].tolist())
                    body += [
                        f"b{k} = "
                        + (few if len(edges) < 10 else f"np.searchsorted({axis}, a{k}, 'right') - 1")
                    ]
                body += [f"return values_{name}[{', '.join(f'b{k}' for k in range(values.ndim))}]"]
            self.names[f"values_{name}"] = values
            self.compile(f"table_{name}", "i", body)
        return f"table_{name}"

    def visit(self, cut: str, window: list[str]) -> list[str]:
        """Opens a loop over each event v that passes `cut` between the times lo and hi, latest first."""
        test = " and ".join(self.terms(cut, "v"))
        if ns(window[1]) - ns(window[0]) <= SHORT:
            return [
                "for v in range(seek(c_time, p, hi + 1) - 1, -1, -1):",
                " if c_time[v] < lo: break",
                f" if not ({test}): continue",
            ]
        k, self.lists = self.lists, self.lists + 1
        return [
            f"since = S[{k}, 0]; v = S[{k}, 1]; size = S[{k}, 2]",  # L[k] has all from the time `since` up to row v
            f"if lo < since or (v < N and c_time[v] < lo - {self.reach}): since = lo; v = seek(c_time, p, lo); size = 0",
            "while v < N and c_time[np.uint64(v)] <= hi:",
            f" if {test}: L[{k}, size] = v; size += 1",
            " v += 1",
            f"S[{k}, 0] = since; S[{k}, 1] = v; S[{k}, 2] = size",
            "for at in range(size - 1, -1, -1):",
            f" v = np.int64(L[{k}, at])",
            " if c_time[v] < lo: break",
            " if c_time[v] > hi: continue",
        ]

    def company(self, name: str) -> str:
        """Whether an event has the company that its class asks for."""
        if f"has_{name}" not in self.names:
            rule = self.meanings[name]
            body = [
                f"n = 0; lo = c_time[p] + {ns(rule['window'][0])}; hi = c_time[p] + {ns(rule['window'][1])}"
            ]
            body += self.visit(rule["with"], rule["window"])
            body += [f" if v != p and {self.code(rule.get('where', 'True'), 'p', 'pv')}: n += 1"]
            self.compile(
                f"has_{name}",
                "p, L, S",
                [*body, f" if n >= {rule.get('at_least', 1)}: return True", "return False"],
            )
        return f"has_{name}"

    def look(self, name: str, rule: Search, start: list[str], action: list[str], result: str) -> None:
        """Compiles a veto or near. The pair lies at the times tp and td, and the member in question, m, at tm."""
        around = rule.get("around")
        origins = (
            ["td", "tp"] if around == "both" else ["tm" if around else f"t{end[0]}" for end in rule["window"]]
        )
        body = [
            f"{end} = {origin} + {ns(text)}"
            for end, origin, text in zip(("lo", "hi"), origins, rule["window"], strict=False)
        ]
        body += start + self.visit(rule["events"], rule["window"])
        body += [f" if v == p or v == d or not {self.code(rule.get('where', 'True'), 'v')}: continue"]
        self.compile(
            name, "p, d, m, tp, td, tm, L, S", body + [f" {line}" for line in action] + [f"return {result}"]
        )

    def pair_checks(self) -> list[str]:
        """What follows once both members pass their plain cuts."""
        search, nears = self.search, self.search.get("near", {})
        assert not (nears and "shifts" in search)
        where = self.terms(search.get("where", "True"), "p")
        late = [term for term in where if any(re.search(rf"\b{name}_", term) for name in nears)]
        members = self.terms(search["prompt"], "p") + self.terms(search.get("delayed", "True"), "d")
        early = [term for term in where if term not in late] + [
            term for term in members if self.deferred(term)
        ]
        lines = [f"if not {term}: continue" for term in early] + ["tp = c_time[p]; td = tp + dt; rows = 1"]
        for k, veto in enumerate(
            sorted(search.get("vetoes", []), key=lambda v: ns(v["window"][1]) - ns(v["window"][0]))
        ):
            self.look(f"veto{k}", veto, [], ["return True"], "False")
            for moved in ["", " + shift"][: 1 + ("shifts" in search)]:
                for m in {"either": "pd", "delayed": "d"}.get(veto.get("around"), "p"):
                    lines += [f"if veto{k}(p, d, {m}, tp{moved}, td{moved}, t{m}{moved}, L, S): continue"]
        for name, near in nears.items():
            call, mine = (
                f"near_{name}(p, d, p, tp, td, tp, L, S)",
                [term for term in late if f"{name}_" in term],
            )
            columns, sums = (
                {f"{name}_{k}": self.code(e, "v") for k, e in near.get(part, {}).items()}
                for part in ("columns", "sums")
            )
            take = "; ".join(f"{key} = np.float64({value})" for key, value in columns.items()) or "pass"
            if near.get("pick") == "all":
                self.look(f"near_{name}", near, ["n = 0"], [take, f"if {' and '.join(mine)}: n += 1"], "n")
                lines += [f"rows = {call}"]
                continue
            rank = (
                self.code(near.get("by", "distance(prompt)"), "v") if near.get("pick") == "closest" else "0.0"
            )
            start = (
                ["n = 0; best = np.inf"]
                + [f"{key} = np.nan" for key in columns]
                + [f"{key} = 0.0" for key in sums]
            )
            action = [
                f"n += 1; rank = {rank}",
                "if np.isnan(rank): rank = np.inf",
                f"if n == 1 or rank < best: best = rank; {take}",
            ]
            action += [f"{key} += {value}" for key, value in sums.items()]
            keys = "".join(f"{key}, " for key in columns | sums)
            self.look(f"near_{name}", near, start, action, f"{keys}n")
            lines += [f"{keys}{name}_count = {call}"] + [f"if not {term}: continue" for term in mine]
        return [*lines, "total += rows"]

    def deferred(self, term: str) -> bool:
        """In a short window pairs are rarer than their members, so company is looked for only once there is a pair."""
        return "has_" in term and self.high - self.low <= SHORT

    def loop(self, first: str) -> Any:
        """Tests every event for the member `first` (p or d), and looks for the other only from there."""
        cuts = {"p": self.search["prompt"], "d": self.search.get("delayed", "True")}
        test = {
            m: " and ".join(t for t in self.terms(cut, m) if not self.deferred(t)) or "True"
            for m, cut in cuts.items()
        }
        second, stop = "pd".replace(first, ""), f"seek(c_time, end, c_time[end - 1] + {self.reach + 1})"
        body = [f"total = 0; ahead = np.zeros({len(self.shifts)}, np.int64)"]
        scan = [
            f"for {first} in range(begin, {stop if first == 'd' else 'end'}):",
            f" if not ({test[first]}): continue",
        ]
        earliest = f"c_time[p] + shift + {self.low}" if first == "p" else f"c_time[d] - shift - {self.high}"
        shifts = [f" for s in range({len(self.shifts)}):", f"  shift = SHIFTS[s]; earliest = {earliest}"]
        beyond = f"   if c_time[{second}] > earliest + {self.high - self.low}: break"
        found = ["   if not (p < d and begin <= p < end): continue", "   dt = c_time[d] - shift - c_time[p]"]
        found += [f"   {line}" for line in self.checks]
        if "delayed" not in self.search:
            body += [*scan, " d = p; dt = 0", *(f" {line}" for line in self.checks)]
        elif (self.high - self.low) * len(self.shifts) <= SHORT / 2:
            body += [*scan, *shifts, f"  for {second} in range(seek(c_time, {first}, earliest), N):", beyond]
            body += [f"   if not ({test[second]}): continue", *found]
        else:  # off time: lists the other member's candidates first
            body += [
                f"stop = {stop}; others = np.empty(stop - begin, np.int64); n = 0",
                f"for {second} in range(begin, stop):",
            ]
            body += [f" if {test[second]}: others[n] = {second}; n += 1", "times = np.empty(n, np.int64)"]
            body += ["for i in range(n): times[i] = c_time[others[i]]", *scan, *shifts]
            body += [
                "  ahead[s] = seek(times, ahead[s], earliest)",
                "  for i in range(ahead[s], n):",
                f"   {second} = others[i]",
            ]
            body += [beyond, *found]
        return self.compile(f"from_{first}", "begin, end, L, S", [*body, "return total"])


def scope(search: Search, time: Any, rows: dict[int, tuple[int, int]]) -> list[list[int]]:
    """The stretches of rows that may hold a prompt. A run is recorded from its first event to its last."""
    wanted = [[int(end) for end in str(item).split("-")] for item in search.get("runs", rows)]
    spans: list[list[int]] = []
    for run, (begin, end) in rows.items():
        if any(ends[0] <= run <= ends[-1] for ends in wanted):
            begin = int(np.searchsorted(time, time[begin] + ns(search.get("gap_margin", "0 ns"))))
            for low, high in np.searchsorted(time, np.array(search.get("times", [[0, 2**63 - 1]]))).tolist():
                low, high = max(low, begin), min(high, end)
                if low < high and spans and spans[-1][1] == low:
                    spans[-1][1] = high
                elif low < high:
                    spans.append([low, high])
    return spans


def answer(search: Search, events: dict[str, Any], rows: dict[int, tuple[int, int]]) -> dict[str, float]:
    """The count, and the CPU time of the faster loop: from the prompt, or back from the delayed event."""
    program, spans, counts, seconds = Loop(search, events), scope(search, events["time"], rows), set(), []
    for first in "pd" if "delayed" in search else "p":
        loop = program.loop(first)
        lists = np.empty((program.lists, len(events["time"])), np.uint32)
        state = np.full((program.lists, 3), 2**63 - 1)
        loop(0, 1, lists, state.copy())  # compiles
        started = process_time()
        counts.add(sum(loop(begin, end, lists, state) for begin, end in spans))
        seconds.append(process_time() - started)
    assert len(counts) == 1, "the two loops disagree"
    return {"count": counts.pop(), "cpu_seconds": round(min(seconds), 4)}


def read(data: Path) -> tuple[dict[str, Any], dict[int, tuple[int, int]]]:
    files = {int(path.stem[3:]): pq.ParquetFile(path) for path in sorted(data.glob("run*.parquet"))}
    edges = np.cumsum([0] + [file.metadata.num_rows for file in files.values()]).tolist()
    rows, events = {run: (edges[i], edges[i + 1]) for i, run in enumerate(files)}, dict[str, Any]()
    for run, file in files.items():
        for name in set(file.schema.names) - {"event"}:
            column = file.read([name])[name].to_numpy()
            if name not in events:
                events[name] = np.empty(edges[-1], column.dtype)
            events[name][slice(*rows[run])] = column
    return events, rows


if __name__ == "__main__":
    data = Path(sys.argv[1])
    events, rows = read(data)
    expected = {}
    for entry in json.loads((data / "searches.json").read_text()):
        expected[entry["id"]] = answer(entry["arguments"], events, rows)
        print(entry["id"], expected[entry["id"]], flush=True)
    (data / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
