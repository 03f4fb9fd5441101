"""Compiles each search into an analyst's one-pass event loop, and times it. Knows only what searches.py uses."""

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
UNITS = {"ns": 1, "us": 10**3, "ms": 10**6, "s": 10**9, "mm": 1, "cm": 10, "m": 1000, "GeV": 1000}
FLOATS = ["energy", "charge", "x", "y", "z", "psd", "max_q", "quadrant"]
INTEGERS = ["time", "module", "trigger", "nhit"]
COLUMNS = ", ".join(FLOATS + INTEGERS)


def plain(text: str) -> str:
    """Applies the units, exactly."""
    return re.sub(rf"([\d.]+) ({'|'.join(UNITS)})\b", lambda m: str(Fraction(m[1]) * UNITS[m[2]]), text)


def ns(text: str) -> int:
    return int(eval(plain(text), {"prompt": 0, "delayed": 0}))


def python(text: str, search: Search, row: str) -> str:
    """An expression as Python. Bare names are of event `row`; the prompt is p, the delayed d, a class's other o."""

    def name(match: re.Match[str]) -> str:
        at, word = match[1][0] if match[1] else row, match[2]
        meaning = (search.get("classes", {}) | search.get("define", {}) | {"rho": "sqrt(x * x + y * y)"}).get(
            word
        )
        if isinstance(meaning, dict):
            return f"({python(meaning['events'], search, at)} and has_{word}({at}, {COLUMNS}))"
        if word == "distance":
            return python(
                "sqrt(" + " + ".join(f"(delayed.{c} - prompt.{c})**2" for c in "xyz") + ")", search, at
            )
        if word in FLOATS + INTEGERS:
            return f"np.{'float64' if word in FLOATS else 'int64'}({word}[np.uint64({at})])"
        return f"({python(meaning, search, at)})" if meaning else word

    text = plain(text).replace("dt(prompt)", "(prompt.time - time)")
    return re.sub(r"\b(?:(prompt|delayed|other)\.)?([a-z_]\w*)", name, text)


@numba.njit(inline="always")
def seek(time: Any, at: int, value: int) -> int:
    """The first event at or after a time, walking from a guess."""
    at = min(max(at, 0), len(time))
    while at > 0 and time[at - 1] >= value:
        at -= 1
    while at < len(time) and time[at] < value:
        at += 1
    return at


def source(search: Search, first: str) -> str:
    """The loop. It tests every event for the member `first` (p or d), and looks for the other only from there."""
    low, high = map(ns, search.get("window", ["0 ns", "0 ns"]))
    grid = search.get("shifts", {"from": "0 ns", "step": "0 ns", "count": 1})
    start, step, count = ns(grid["from"]), ns(grid["step"]), grid["count"]
    second, cuts = "pd".replace(first, ""), {"p": search["prompt"], "d": search.get("delayed")}
    lines, state, body = list[str](), list[str](), list[str]()
    for word, tag in search["classes"].items():
        if isinstance(tag, dict):
            ends = [f"seek(time, e, time[e] + {ns(end) + i})" for i, end in enumerate(tag["window"])]
            test = (
                python(f"({tag['with']})", search, "o") + " and " + python(f"({tag['where']})", search, "e")
            )
            lines += [
                "@numba.njit",
                f"def has_{word}(e, {COLUMNS}):",
                " n = 0",
                f" for o in range({', '.join(ends)}):",
            ]
            lines += [f"  if o != e and {test}: n += 1", f" return n >= {tag['at_least']}"]

    def look(rule: Search, around: str | None, origin: str, action: str) -> None:
        """Runs `action` on the rule's events, latest first. They go in a list, so each is tested only once."""
        k, times = len(state), {"prompt": origin, "delayed": f"{origin} + dt"}
        ends = [f"{times[around or end.split()[0]]} + {ns(end)}" for end in rule["window"]]
        # No later pair can need an event before this.
        floor = (
            f"time[{first}] + {ns(rule['window'][0]) - (first == 'd') * (high + start + step * (count - 1))}"
        )
        state.append(f" list{k} = np.empty(len(time), np.int32); size{k} = 0; next{k} = 0")
        body.extend([
            f"lo = {ends[0]}; hi = {ends[1]}",
            f"if next{k} < len(time) and time[next{k}] < {floor}: next{k} = seek(time, p, {floor})",
            f"while next{k} < len(time) and time[next{k}] <= hi:",
            f" if {python(rule['events'], search, f'next{k}')}: list{k}[size{k}] = next{k}; size{k} += 1",
            f" next{k} += 1",
            f"for m in range(size{k} - 1, -1, -1):",
            f" v = list{k}[m]",
            " if time[v] < lo: break",
            f" if time[v] <= hi and v != p and v != d and ({python(rule.get('where', 'True'), search, 'v')}): {action}",
        ])  # fmt: skip

    terms = search.get("where", "True").split(" and ")
    late = [term for term in terms if term.split("_")[0] in search.get("near", {})]
    body += [f"if not ({python(term, search, 'p')}): continue" for term in terms if term not in late]
    for veto in sorted(
        search.get("vetoes", []), key=lambda v: ns(v["window"][1]) - ns(v["window"][0])
    ):  # short first
        around = veto.get("around", None if cuts["d"] else "prompt")
        for origin in ["time[p]", "time[p] + shift"][: 1 + ("shifts" in search)]:
            for member in ["prompt", "delayed"] if around == "either" else [around]:
                body.append("hit = False")
                look(veto, member, origin, "hit = True; break")
                body.append("if hit: continue")
    for word, near in search.get("near", {}).items():  # gives either the count or columns of the last
        columns = {
            f"{word}_{key}": python(text, search, "v") for key, text in near.get("columns", {}).items()
        }
        body += [f"{word}_count = 0"] + [f"{key} = np.nan" for key in columns]
        picked = "".join(f"{key} = {text}; " for key, text in columns.items())
        look(near, None, "time[p]", picked + "break" if columns else f"{word}_count += 1")
    body += [f"if not ({python(term, search, 'p')}): continue" for term in late] + ["total += 1"]

    stop = (
        f"seek(time, end, time[end - 1] + {high + start + step * (count - 1) + 1})" if first == "d" else "end"
    )
    lines += [f"def loop(begin, end, {COLUMNS}):", f" total = 0; ahead = np.zeros({count}, np.int64)", *state]
    lines += [
        f" for {first} in range(begin, {stop}):",
        f"  if not ({python(cuts[first], search, first)}): continue",
    ]
    if not cuts["d"]:
        return "\n".join(lines + ["  d = p; dt = 0"] + ["  " + line for line in body] + [" return total"])
    earliest = f"time[p] + shift + {low}" if first == "p" else f"time[d] - shift - {high}"
    lines += [
        f"  for s in range({count}):",
        f"   shift = {start} + s * {step}; earliest = {earliest}",
        f"   at = seek(time, {first} + ahead[s], earliest); ahead[s] = at - {first}",
        f"   for {second} in range(at, len(time)):",
        f"    if time[{second}] > earliest + {high - low}: break",
        f"    if not ({python(cuts[second], search, second)} and p < d and begin <= p < end): continue",
        "    dt = time[d] - shift - time[p]",
    ]
    return "\n".join(lines + ["    " + line for line in body] + [" return total"])


def answer(search: Search, events: dict[str, Any], rows: dict[int, tuple[int, int]]) -> dict[str, float]:
    """The count, and the CPU time of the faster loop: from the prompt, or back from the delayed event."""
    scope = [[int(end) for end in str(item).split("-")] for item in search.get("runs", rows)]
    spans = [span for run, span in rows.items() if any(ends[0] <= run <= ends[-1] for ends in scope)]
    counts, seconds = set(), []
    for first in "pd" if "delayed" in search else "p":
        names: dict[str, Any] = {
            "np": np,
            "numba": numba,
            "seek": seek,
            "sqrt": math.sqrt,
            "log10": math.log10,
        }
        exec(source(search, first), names)
        loop = numba.njit(names["loop"], error_model="numpy")
        loop(0, 1, *events.values())  # compiles
        started = process_time()
        counts.add(sum(loop(begin, end, *events.values()) for begin, end in spans))
        seconds.append(process_time() - started)
    assert len(counts) == 1, "the two loops disagree"
    return {"count": counts.pop(), "cpu_seconds": round(min(seconds), 4)}


if __name__ == "__main__":
    data = Path(sys.argv[1])
    files = {int(path.stem[3:]): pq.ParquetFile(path) for path in sorted(data.glob("run*.parquet"))}
    edges = np.cumsum([0] + [file.metadata.num_rows for file in files.values()]).tolist()
    rows = {run: (edges[i], edges[i + 1]) for i, run in enumerate(files)}
    events = {
        c: np.concatenate([f.read([c])[c].to_numpy() for f in files.values()]) for c in FLOATS + INTEGERS
    }
    expected = {}
    for entry in json.loads((data / "searches.json").read_text()):
        expected[entry["id"]] = answer(entry["arguments"], events, rows)
        print(entry["id"], expected[entry["id"]], flush=True)
    (data / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
