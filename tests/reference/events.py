"""A snapshot's events, and what an expression sees of them."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from .expression import constant, evaluate, exact, passes, real
from .tables import look_up

CHUNK = 1 << 20  # Combinations held in memory at once.


class Events:
    """All events below the watermark, in event order."""

    def __init__(self, table, spec, watermark=None):
        if watermark is not None:
            table = table.filter(pc.less(table["time"], pa.scalar(watermark, pa.int64())))
        table = table.drop_columns([name for name in ["raw"] if name in table.column_names])
        table = table.sort_by([("time", "ascending"), ("run", "ascending"), ("event", "ascending")])
        self.columns = {name: table[name].to_numpy() for name in table.column_names}
        self.time = self.columns["time"]
        self.classes = {
            name: {"events": c} if isinstance(c, str) else c for name, c in spec.get("classes", {}).items()
        }
        self.defined, self.tables = spec.get("define", {}), spec.get("tables", {})
        self._members = {}

    def is_of_pair(self, name):
        text = str(self.defined[name] if name in self.defined else self.tables[name]["by"])
        return any(
            word in ("prompt", "delayed", "dt", "distance")
            or (word in self.defined | self.tables and self.is_of_pair(word))
            for word in re.findall(r"\w+", text)
        )

    def passing(self, cut):
        """The numbers of the rows that pass `cut`."""
        return np.flatnonzero(passes(cut, Rows(self, np.arange(len(self.time)))))

    def within(self, candidates, start, end):
        """Yields (i, row) arrays: for each window i, every candidate row with start[i] <= time <= end[i]."""
        times = self.time[candidates]
        first = np.searchsorted(times, np.asarray(start, dtype=np.int64), "left")
        sizes = np.maximum(np.searchsorted(times, np.asarray(end, dtype=np.int64), "right") - first, 0)
        cuts = np.flatnonzero(np.diff(np.cumsum(sizes) // CHUNK)) + 1
        for part in np.split(np.arange(len(sizes)), cuts):
            windows = np.repeat(part, sizes[part])
            place = np.arange(len(windows)) - np.repeat(np.cumsum(sizes[part]) - sizes[part], sizes[part])
            yield windows, candidates[first[windows] + place]

    def members(self, name):
        """For each row, whether it is in the class."""
        if name not in self._members:
            self._members[name] = np.zeros(len(self.time), dtype=bool)
            self._members[name][self._find_members(self.classes[name])] = True
        return self._members[name]

    def _find_members(self, definition):
        rows = self.passing(definition.get("events"))
        if "with" not in definition:
            return rows
        start, end = (self.time[rows] + constant(edge) for edge in definition["window"])
        found = []
        for i, others in self.within(self.passing(definition["with"]), start, end):
            own, other = Rows(self, rows[i]), Rows(self, others)
            scope = Rows(
                self, rows[i], {"other": other}, {"distance": own.distance(other), "dt": own.dt(other)}
            )
            found.append(rows[i][(others != rows[i]) & passes(definition.get("where"), scope)])
        rows, counts = np.unique(np.concatenate(found), return_counts=True)
        return rows[counts >= definition.get("at_least", 1)]


class Rows:
    """A scope whose bare names are the columns and classes of some rows, or else `extra` values."""

    def __init__(self, events, rows, members=None, extra=None, moved=0):
        self.events = events
        self.rows = rows
        self.members = members or {}
        self.extra = extra or {}
        self.moved = moved  # How much later than they are these rows are imagined.

    def __len__(self):
        return len(self.rows)

    def member(self, name):
        return self.members[name]

    def name(self, name):
        if name in self.extra:
            return self.extra[name]
        if name in self.events.classes:
            return self.events.members(name)[self.rows]
        if name in self.events.defined | self.events.tables:
            scope = self if self.events.is_of_pair(name) else Rows(self.events, self.rows)
            if name in self.events.tables:
                return look_up(self.events.tables[name], scope)
            return evaluate(self.events.defined[name], scope)
        if name in ("r", "rho") and name not in self.events.columns:
            x, y, z = self.position()
            return np.sqrt(x * x + y * y + z * z if name == "r" else x * x + y * y)
        return exact(self.time() if name == "time" else self.events.columns[name][self.rows])

    def time(self):
        return self.events.time[self.rows] + self.moved

    def position(self):
        return [real(self.events.columns[axis][self.rows]) for axis in "xyz"]

    def distance(self, member):
        with np.errstate(all="ignore"):
            dx, dy, dz = (a - b for a, b in zip(self.position(), member.position(), strict=True))
            return np.sqrt(dx * dx + dy * dy + dz * dz)

    def dt(self, member):
        return member.time() - self.time()

    def line_distance(self, member, x, y, z, ux, uy, uz):
        dx, dy, dz = (a - b for a, b in zip(member.position(), (x, y, z), strict=True))
        cx, cy, cz = dy * uz - dz * uy, dz * ux - dx * uz, dx * uy - dy * ux
        return np.sqrt(cx * cx + cy * cy + cz * cz) / np.sqrt(ux * ux + uy * uy + uz * uz)
