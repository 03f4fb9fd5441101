"""A search as steps of SQL, where every window is an equi-join on buckets of time.

The steps read `events`, which has the column `nth` (the place in event order).
This covers the forms that the benchmarks and examples/ use. It knows no scope.
"""

import ast
import json
import re
from dataclasses import dataclass, replace

from bench.harness.selection import Search
from bench.harness.sql_cuts import Translator, conjuncts, names_in, parse, rough_distance

_PAIR_KEY = "prompt_nth, delayed_nth"


@dataclass(frozen=True)
class Step:
    name: str
    sql: str
    kept: bool  # Several later steps read it, so it should be computed once.


@dataclass(frozen=True)
class Window:
    """Both ends are a time column of the anchor, plus nanoseconds."""

    start: tuple[str, int]
    end: tuple[str, int]

    def holds(self, time: str) -> str:
        return f"{time} >= {self.start[0]} + ({self.start[1]}) AND {time} <= {self.end[0]} + ({self.end[1]})"


def plan(search: Search, columns: list[str], count: bool, prefilter: bool) -> list[Step]:
    """The last step gives the count, or the times of the pairs in order.

    With `prefilter`, one pass keeps the events that any role might need; without, each role scans them all.
    """
    planner = _Planner(search, columns)
    pairs = planner.pairs()
    members = ["prompt", "delayed"] if "window" in search else ["prompt"]
    times, order = (", ".join(f"{member}_{name}" for member in members) for name in ("time", "nth"))
    planner.add(f"SELECT count(*) FROM {pairs}" if count else f"SELECT {times} FROM {pairs} ORDER BY {order}")
    wanted = f" WHERE {' OR '.join(dict.fromkeys(planner.rough_cuts))}" if prefilter else ""
    return [
        Step("source", f"SELECT {', '.join(planner.columns)} FROM events{wanted}", prefilter),
        *planner.steps,
    ]


def _nanoseconds(text: str | int) -> int:
    return int(ast.literal_eval(parse(text)))


class _Planner:
    def __init__(self, search: Search, columns: list[str]) -> None:
        self._search = search
        self._classes = search.get("classes", {})
        plain = {name: parse(body["events"]) for name, body in self._classes.items() if "with" not in body}
        self._sql = Translator(plain)
        self._selected: dict[str, str] = {}
        words = {"time", "nth", "x", "y", "z", *re.findall(r"\w+", json.dumps(search))}
        self.columns = [name for name in columns if name in words]
        words = {"time", "nth", "x", "y", "z", *re.findall(r"\.(\w+)", json.dumps(search))}
        self._member_columns = [name for name in columns if name in words]
        self.steps: list[Step] = []
        self.rough_cuts: list[str] = []

    def add(self, sql: str, kept: bool = False) -> str:
        self.steps.append(Step(f"step{len(self.steps)}", sql, kept))
        return self.steps[-1].name

    def pairs(self) -> str:
        prompts = self._renamed(self._select(self._search["prompt"]), "prompt")
        if "window" not in self._search:
            return prompts
        delayed = self._renamed(self._select(self._search["delayed"]), "delayed")
        start, end = map(_nanoseconds, self._search["window"])
        near = self._search.get("near", {})
        where = conjuncts(parse(self._search.get("where", "0 == 0")))
        late = [part for part in where if any(name.split("_")[0] in near for name in names_in(part))]
        tests = ["delayed_nth > prompt_nth", *(self._sql(part) for part in where if part not in late)]
        window = Window(("delayed_time", -end), ("delayed_time", -start))
        rough = rough_distance(where)
        pairs = self._join(delayed, prompts, "prompt_time", window, rough)
        pairs = self._filtered(self.add(f"SELECT * FROM {pairs}", kept=bool(rough)), tests)
        for veto in self._search.get("vetoes", []):
            either = veto.get("around") == "either"
            for members in [["prompt"], ["delayed"]] if either else [["prompt", "delayed"]]:
                pairs = self.add(f"SELECT * FROM {pairs}", kept=True)
                hits = self.add(f"SELECT {_PAIR_KEY} FROM {self._beside(pairs, veto, members)}")
                pairs = self.add(f"SELECT * FROM {pairs} ANTI JOIN {hits} USING ({_PAIR_KEY})")
        for name, body in near.items():
            pairs = self._with_count(self.add(f"SELECT * FROM {pairs}", kept=True), name, body)
        return self._filtered(pairs, [self._sql(part) for part in late])

    def _select(self, cut: str) -> str:
        if cut not in self._selected:
            self._selected[cut] = self._class(cut) if "with" in self._classes.get(cut, {}) else self._cut(cut)
        return self._selected[cut]

    def _cut(self, cut: str) -> str:
        """Energy goes first, so that the costlier tests see few events."""
        parts = conjuncts(parse(cut))
        rough = [part for part in parts if names_in(part) == {"energy"}] or parts
        rest = [self._sql(part) for part in parts if part not in rough]
        self.rough_cuts.append(f"({' AND '.join(map(self._sql, rough))})")
        return self._filtered(self.add(f"SELECT * FROM source WHERE {self.rough_cuts[-1]}", bool(rest)), rest)

    def _class(self, name: str) -> str:
        body = self._classes[name]
        start, end = map(_nanoseconds, body["window"])
        others = self._renamed(self._select(body["with"]), "other")
        window = Window(("other_time", -end), ("other_time", -start))
        joined = self._join(others, self._select(body["events"]), "time", window, ["nth <> other_nth"])
        return self.add(f"SELECT DISTINCT {', '.join(self.columns)} FROM {joined}")

    def _beside(self, pairs: str, body: Search, members: list[str]) -> str:
        """Each pair with each event that a veto or a `near` looks at."""
        tests = ["nth <> prompt_nth", "nth <> delayed_nth"]
        if "around" in body:
            start, end = map(_nanoseconds, body["window"])
            windows = [Window((f"{member}_time", start), (f"{member}_time", end)) for member in members]
        else:
            ends = [(text.split()[0], text.partition(" ")[2] or 0) for text in body["window"]]
            windows = [Window(*((f"{member}_time", _nanoseconds(offset)) for member, offset in ends))]
        tests += [window.holds("time") for window in windows[1:]]
        if "where" in body:
            tests += [
                replace(self._sql, member=name)(parse(body["where"])) for name in members[: len(windows)]
            ]
        return self._join(pairs, self._select(body["events"]), "time", windows[0], tests)

    def _with_count(self, pairs: str, name: str, body: Search) -> str:
        """Of a `near`, only the count: the other columns don't decide which pairs qualify here."""
        beside = self._beside(pairs, body, ["prompt"])
        counts = self.add(f"SELECT {_PAIR_KEY}, count(*) AS seen FROM {beside} GROUP BY {_PAIR_KEY}")
        joined = self.add(f"SELECT * FROM {pairs} LEFT JOIN {counts} USING ({_PAIR_KEY})")
        kept = [f"{member}_{column}" for member in ("prompt", "delayed") for column in self._member_columns]
        return self.add(f"SELECT {', '.join(kept)}, coalesce(seen, 0) AS {name}_count FROM {joined}")

    def _join(self, anchors: str, events: str, time: str, window: Window, tests: list[str]) -> str:
        """A bucket is as long as the window, so each anchor, which should be the rarer side, meets two."""
        width = max(1, window.end[1] - window.start[1])
        if window.start[0] != window.end[0]:
            width += _nanoseconds(self._search["window"][1])
        key = f"bucket{len(self.steps)}"
        first = f"({window.start[0]} + ({window.start[1]})) // {width}"
        left = self.add(f"SELECT *, {time} // {width} AS {key} FROM {events}")
        anchors = self.add(f"SELECT * FROM {anchors}", kept=True)
        right = self.add(
            " UNION ALL ".join(f"SELECT *, {first} + {i} AS {key} FROM {anchors}" for i in (0, 1))
        )
        joined = self.add(f"SELECT * FROM {left} JOIN {right} USING ({key})")
        return self._filtered(joined, [window.holds(time), *tests])

    def _renamed(self, events: str, member: str) -> str:
        return self.add(
            f"SELECT {', '.join(f'{name} AS {member}_{name}' for name in self._member_columns)} FROM {events}"
        )

    def _filtered(self, rows: str, tests: list[str]) -> str:
        return self.add(f"SELECT * FROM {rows} WHERE {' AND '.join(tests)}") if tests else rows
