"""Pairs, vetoes and near columns, straight from their definitions."""

import re

import numpy as np
import pyarrow as pa

from .events import Events, Rows
from .expression import constant, evaluate, exact_sum, instant, passes, real


def search(table, spec, watermark=None):
    """The result table of `spec`, but for the address columns."""
    return Pairs(table, spec, watermark).table()


def in_scope(spec, run, event, time):
    keep = np.ones(len(run), dtype=bool)
    if "runs" in spec:
        ranges = [[int(end) for end in str(each).split("-")] for each in spec["runs"]]
        keep &= sum(((run >= each[0]) & (run <= each[-1]) for each in ranges), np.zeros(len(run))) > 0
    if "times" in spec:
        inside = ((time >= instant(start)) & (time < instant(end)) for start, end in spec["times"])
        keep &= sum(inside, np.zeros(len(run))) > 0
    if "events" in spec:
        picked = {tuple(each) for each in spec["events"]}
        keep &= np.array([each in picked for each in zip(run.tolist(), event.tolist(), strict=True)], bool)
    return keep


def edge(text):
    """A window's edge, such as "prompt - 1 ms", as its anchor and offset."""
    anchor = re.search(r"\b(prompt|delayed|member)\b", str(text))
    return (anchor[1], constant(text.replace(anchor[1], "0"))) if anchor else ("member", constant(text))


def shifts_of(spec):
    shifts = spec.get("shifts", [0])
    if isinstance(shifts, dict):
        return [constant(shifts["from"]) + n * constant(shifts["step"]) for n in range(shifts["count"])]
    return [constant(each) for each in shifts]


def places_of(spec):
    """The members at whose times a veto is tried."""
    return ["prompt", "delayed"] if "shifts" in spec else ["prompt"]


def place_of(near):
    """The member at whose time a near looks."""
    anchors = {edge(text)[0].replace("member", near.get("around", "")) for text in near["window"]}
    return "delayed" if anchors == {"delayed"} else "prompt"


class Pairs:
    """One search's answer. `left` holds how many were left after each step, by the step's name."""

    def __init__(self, table, spec, watermark=None):
        self.spec = spec
        self.events = Events(table, spec, watermark)
        self.rows = self._combinations()  # The rows of "prompt" and, unless it finds singles, "delayed".
        self.shift = self.rows.pop("shift", np.zeros(len(self), dtype=np.int64))
        self.near = {}  # Masked arrays.
        self.left = {"window": len(self)}
        for name, definition in spec.get("near", {}).items():
            self._add_near(name, definition)
        for name, definition in spec.get("near", {}).items():
            if definition.get("pick") == "all":
                self._repeat_for_each(name, definition)
        self._keep(passes(spec.get("where"), self.scope()))
        self.left["where"] = len(self)
        for number, veto in enumerate(spec.get("vetoes", [])):
            keep = np.ones(len(self), dtype=bool)
            for place in places_of(spec):
                for pairs, _ in self._hits(veto, place):
                    keep[pairs] = False
            self._keep(keep)
            self.left[veto.get("name", f"veto {number + 1}")] = len(self)

    def __len__(self):
        return len(self.rows["prompt"])

    def scope(self):
        """What the pair's `where` sees. A null near column compares as NaN does."""
        members = self._members(slice(None))
        near = {name: real(v.data) * np.where(v.mask, np.nan, 1) for name, v in self.near.items()}
        return Rows(self.events, self.rows["prompt"], members, near | self._measures(members))

    def table(self):
        columns = {
            f"{member}_{name}": values[rows]
            for member, rows in self.rows.items()
            for name, values in self.events.columns.items()
        }
        of_pair = [*filter(self.events.is_of_pair, self.events.defined)]
        for member in self.rows:
            rows = self._members(slice(None), member)[member]
            columns |= {
                f"{member}_{name}": rows.name(name).tolist()
                for name in self.events.defined
                if name not in of_pair
            }
        columns |= {name: self.scope().name(name).tolist() for name in of_pair}
        columns |= self._measures(self._members(slice(None)))
        columns |= {"shift": self.shift} if "shifts" in self.spec else {}
        near = {name: pa.array(values.data.tolist(), mask=values.mask) for name, values in self.near.items()}
        return pa.table(columns | near)

    def _combinations(self):
        events, spec = self.events, self.spec
        prompts = events.passing(spec.get("prompt"))
        prompts = prompts[
            in_scope(spec, *(events.columns[name][prompts] for name in ["run", "event", "time"]))
        ]
        if "window" not in spec:
            return {"prompt": prompts}
        start, end = (events.time[prompts] + constant(each) for each in spec["window"])
        candidates = events.passing(spec.get("delayed"))
        if spec.get("scope_of") == "both":
            candidates = candidates[
                in_scope(spec, events.columns["run"][candidates], None, events.time[candidates])
            ]
        found = [
            np.stack([prompts[i], delayed, np.full(len(i), shift)])[:, delayed > prompts[i]]
            for shift in shifts_of(spec)
            for i, delayed in events.within(candidates, start + shift, end + shift)
        ]
        found = np.concatenate(found, axis=1)
        found = found[:, np.lexsort(found[::-1])] if "shifts" in spec else found
        return dict(zip(["prompt", "delayed", "shift"], found, strict=True))

    def _members(self, pairs, place="prompt"):
        """One member of a shifted pair stays in its place, and the other is brought to it."""
        moves = {"prompt": self.shift[pairs], "delayed": -self.shift[pairs], place: 0}
        return {name: Rows(self.events, rows[pairs], moved=moves[name]) for name, rows in self.rows.items()}

    def _measures(self, members):
        if "delayed" not in members:
            return {}
        measures = {"dt": members["prompt"].dt(members["delayed"])}
        if {"x", "y", "z"} <= self.events.columns.keys():
            measures["distance"] = members["prompt"].distance(members["delayed"])
        return measures

    def _keep(self, keep):
        self.rows = {name: rows[keep] for name, rows in self.rows.items()}
        self.shift = self.shift[keep]
        self.near = {name: values[keep] for name, values in self.near.items()}

    def _hits(self, veto, place):
        """Yields (pair, row) arrays, in order: every event that hits a pair."""
        around = veto.get("around", "prompt")
        sides = [around] if around in self.rows else list(self.rows)
        windows = [self._window(veto, side, place) for side in sides]
        start, end = np.min([w[0] for w in windows], axis=0), np.max([w[1] for w in windows], axis=0)
        for pairs, rows in self.events.within(self.events.passing(veto.get("events")), start, end):
            members, time = self._members(pairs, place), self.events.time[rows]
            hits = [
                (low[pairs] <= time)
                & (time <= high[pairs])
                & passes(veto.get("where"), Rows(self.events, rows, members | {"member": members[side]}))
                for side, (low, high) in zip(sides, windows, strict=True)
            ]
            hit = np.all(hits, axis=0) if around == "both" else np.any(hits, axis=0)
            for member in members.values():
                hit &= rows != member.rows
            yield pairs[hit], rows[hit]

    def _window(self, veto, side, place):
        members = self._members(slice(None), place)
        anchors = members | {"member": members[side]}
        return [anchors[anchor].time() + offset for anchor, offset in map(edge, veto["window"])]

    def _add_near(self, name, definition):
        count = np.zeros(len(self), dtype=np.int64)
        picked = np.zeros(len(self), dtype=np.int64)
        sums = {column: np.zeros(len(self)) for column in definition.get("sums", {})}
        place = place_of(definition)
        for pairs, rows in self._hits(definition, place):
            seen = Rows(self.events, rows, self._members(pairs, place))
            hit, first, sizes = np.unique(pairs, return_index=True, return_counts=True)
            count[hit] = sizes
            for column, totals in sums.items():
                terms = real(evaluate(definition["sums"][column], seen))
                totals[hit] = [
                    exact_sum(terms[at : at + size]) for at, size in zip(first, sizes, strict=True)
                ]
            if definition.get("pick") == "closest":
                member = "delayed" if definition.get("around") == "delayed" else "prompt"
                far = evaluate(definition.get("by", f"distance({member})"), seen)
                far = np.unique(far, return_inverse=True)[1] if far.dtype == object else real(far)
                rows = rows[np.lexsort([-rows, np.where(np.isnan(far), np.inf, far), pairs])]
            picked[hit] = rows[first + sizes - 1 if definition.get("pick", "last") == "last" else first]
        self.near |= {f"{name}_{column}": np.ma.array(totals, mask=False) for column, totals in sums.items()}
        self.near[f"{name}_count"] = np.ma.array(count, mask=np.zeros(len(self), dtype=bool))
        scope = Rows(self.events, picked, self._members(slice(None), place))
        for column, text in definition.get("columns", {}).items():
            self.near[f"{name}_{column}"] = np.ma.array(evaluate(text, scope), mask=count == 0)

    def _repeat_for_each(self, name, definition):
        """Each pair comes once for each event that the near sees."""
        place = place_of(definition)
        hits = [np.zeros((2, 0), dtype=np.int64), *map(np.stack, self._hits(definition, place))]
        pairs, rows = np.concatenate(hits, axis=1)
        self._keep(pairs)
        scope = Rows(self.events, rows, self._members(slice(None), place))
        for column, text in ({"run": "run", "event": "event"} | definition.get("columns", {})).items():
            self.near[f"{name}_{column}"] = np.ma.array(evaluate(text, scope), mask=np.zeros(len(rows), bool))
