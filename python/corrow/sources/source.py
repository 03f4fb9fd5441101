"""What a reader is given, and what it gives back."""

import glob
import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from itertools import permutations
from typing import ClassVar

import pyarrow as pa

from corrow import times
from corrow.errors import Error, InputError, consent
from corrow.raw_roots import Roots
from corrow.sources.clocks import in_unix_time
from corrow.sources.remarks import Remarks
from corrow.sources.terms import names_in
from corrow.sources.units import Stated

BATCH_BYTES = 4 << 20  # A batch has up to twice this.
COMPRESSIONS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}  # Of text, by how its name ends.
_YEAR, _MONTH, _DAY = "(?:19[7-9][0-9]|20[0-9][0-9])", "(?:0?[1-9]|1[0-2])", "(?:0?[1-9]|[12][0-9]|3[01])"
_DATE = re.compile(
    rf"(?<![\w.*/])(?:{_YEAR}([-/]){_MONTH}\1{_DAY}|{_DAY}([-/]){_DAY}\2{_YEAR}|{_YEAR}-0[1-9])(?![0-9._])"
    rf"|^{_YEAR}-{_MONTH}$"
)
Steps = str | Sequence[str] | Mapping[str, object]


@dataclass(frozen=True)
class Source:
    name: str
    schema: pa.Schema
    rows: int | None
    batches: Callable[[], Iterator[pa.RecordBatch]]  # From the first row each time, in bounded memory.
    unreadable: Mapping[str, str] = field(
        default_factory=dict
    )  # Chosen columns that `schema` lacks, and why.
    warning: str = ""  # For whoever loads it.
    remarks: Remarks = field(default_factory=Remarks)  # Complete once all batches are read.
    stated: Mapping[str, Stated] = field(default_factory=dict)  # By identifier, beyond what `schema` says.
    has_pointers: bool = False  # Whether `raw` may point into the site's files.


class WidenedError(Error):
    """A column needs a wider type than its first rows did. Open the file again with the same options."""


@dataclass(frozen=True)
class ReadOptions:
    steps: list[str]  # Those for the cluster, which are all but `raw = NAME`.
    raw: str  # The column that holds the raw records.
    columns: Sequence[str] | None
    skip: Sequence[str]
    decimal: str | None
    standard_units: bool = False  # Bare numbers are in ns, MeV and mm, whatever units a remark names.
    widened: dict[tuple[str, str], pa.DataType] = field(default_factory=dict)  # By file and column.
    exact: set[str] = field(
        default_factory=set
    )  # Names that a file has, like `q[1]`, and so are no patterns.
    roots: Roots | None = None  # For the checksums of records that lie in place. Without, none may.
    are_events: ClassVar[bool] = True  # And not a table's rows, or a result's.

    @staticmethod
    def of(
        steps: Steps | None,
        columns: Sequence[str] | None = None,
        skip: Sequence[str] = (),
        decimal: str | None = None,
        standard_units: bool = False,
        roots: Roots | None = None,
    ) -> "ReadOptions":
        if isinstance(steps, Mapping):
            steps = [f"{name} = {_written(name, value)}" for name, value in steps.items()]
        if decimal not in (None, ".", ","):
            raise InputError(f"the decimal mark is '.' or ',', not {decimal!r}")
        if isinstance(steps, set | frozenset) and any(
            _target(one) in {_target(other), *_names_read(other)} for one, other in permutations(steps, 2)
        ):
            raise InputError("the order of these steps matters, so give a list, and not a set")
        steps = _listed(() if steps is None else steps, "set")
        for step in steps:
            _refuse_dates(step)
        records = [identifier(_value(step)) for step in steps if _target(step) == "raw"]
        if len(records) > 1:
            raise InputError(
                f"an event has one raw record, so `raw` can't be both {records[0]} and {records[1]}"
            )
        others = [
            each
            for step in steps
            if _target(step) != "raw"
            for each in in_unix_time(_target(step), _value(step)) or [step]
        ]
        return ReadOptions(
            others,
            (*records, "raw")[0],
            None if columns is None else _listed(columns, "columns"),
            _listed(skip, "skip"),
            decimal,
            consent(standard_units, "standard_units"),
            roots=roots,
        )

    def inputs(self) -> set[str]:
        """The names that the steps read."""
        return {name for step in self.steps for name in _names_read(step)}

    def outputs(self) -> set[str]:
        """The names that the steps make."""
        return set(map(_target, self.steps))

    def assignments(self) -> list[tuple[str, str]]:
        """Each step's name and value."""
        return [(_target(step), _value(step).strip()) for step in self.steps]

    def time_inputs(self) -> set[str]:
        """The file's columns that `time` or `saved_time` is made from, in one step or several."""
        return self.inputs_of({"time"} | {"saved_time"} & self.outputs())

    def inputs_of(self, needed: set[str]) -> set[str]:
        """The file's columns that these are made from."""
        for step in reversed(self.steps):
            if _target(step) in needed:
                needed = needed - {_target(step)} | _names_read(step)
        return needed

    def filled(self) -> Collection[str]:
        """The columns in which an empty cell of text is refused."""
        return ()

    def kept_as_read(self, name: str) -> bool:
        """Whether a column is there for its own values: no step replaces it, or makes `time` from it."""
        return name not in self.outputs() | self.time_inputs()

    def exact_inputs(self) -> set[str]:
        """The columns whose digits a float must not round: `time`, and those that the steps read."""
        return {"time", *(name for step in self.steps for name in _names_read(step))}

    def choose(self, names: Iterable[str], groups: Mapping[str, Sequence[str]] | None = None) -> list[str]:
        """Those of a file's columns that are to be read. Each also answers to the names of its `groups`."""
        spellings = [(name, (name, *(groups or {}).get(name, ()))) for name in names]
        self.exact.update(name for _, each in spellings for name in each if "[" in name)
        for pattern in self.columns or ():
            if not any(_answers(each, self._patterns([pattern])) for _, each in spellings):
                raise InputError(f"it has no column {pattern!r}, only {', '.join(dict(spellings))}")
        wanted, skipped = self._patterns(self.columns or ()), self._patterns(self.skip)
        chosen = [
            name
            for name, each in spellings
            if (not wanted or _answers(each, wanted)) and not _answers(each, skipped)
        ]
        if spellings and not chosen:
            raise InputError("all its columns are left out")
        refuse_repeats(chosen)
        return chosen

    def wants(self, name: str) -> bool:
        return (not self.columns or _matches(name, self.columns)) and not self.skips(name)

    def skips(self, name: str) -> bool:
        return _matches(name, self._patterns(self.skip))

    def _patterns(self, given: Sequence[str]) -> list[str]:
        return [glob.escape(each) if each in self.exact else each for each in given]


def identifier(name: str) -> str:
    """A name that cuts can use: `energy (keV)` becomes `energy_keV`."""
    return "_".join(re.findall(r"\w+", name)) or name


def refuse_repeats(names: list[str]) -> None:
    if len(set(names)) < len(names):
        twice = Counter(names).most_common(1)[0][0]
        raise InputError(f"it has two columns called {twice!r}: rename one, or leave it out with --skip")


def schema_of(samples: Mapping[str, pa.Array]) -> pa.Schema:
    return pa.schema((name, sample.type) for name, sample in samples.items())


def choose_parts(found: list[str], pattern: str, kind: str) -> list[str]:
    """The trees or tables of a file that `FILE:pattern` names. Without a pattern there must be just one."""
    chosen = [name for name in found if _matches(name, [pattern.strip("/") or "*"])]
    if not found:
        raise InputError(f"it holds no {kind}")
    if not chosen or (len(chosen) > 1 and not pattern):
        problem = f"it has no {kind} {pattern!r}" if pattern else f"it has more than one {kind}"
        raise InputError(f"{problem}; name one as FILE:NAME, from {', '.join(found)}")
    return chosen


def rows_per_batch(total_bytes: int, rows: int) -> int:
    return max(1, min(BATCH_BYTES * rows // max(total_bytes, 1), 1 << 18))


def _written(name: str, value: object) -> object:
    """A date prints as a subtraction."""
    if not times.is_time(value):
        return value
    read = times.signed_duration if times.is_timedelta(value) else times.instant
    return f"{read(value, f'set `{name}`')} ns"


def _refuse_dates(step: str) -> None:
    if found := _DATE.search(re.sub("`[^`]*`", "``", _value(step).strip())):
        raise InputError(
            f"set `{_target(step)}`: {found[0]} looks like a date, but would be worked out as arithmetic. "
            "Write a date as Unix time, such as `1767225600 s` for 2026-01-01; and arithmetic with spaces"
        )


def _target(step: str) -> str:
    return str(step).partition("=")[0].strip().strip("`")


def _value(step: str) -> str:
    return str(step).partition("=")[2]


def _names_read(step: str) -> set[str]:
    return names_in(_value(step))


def _answers(spellings: Sequence[str], patterns: Sequence[str]) -> bool:
    """A name matches as the file writes it, and as the index will."""
    return bool(patterns) and any(
        _matches(name, patterns) or _matches(identifier(name), patterns) for name in spellings
    )


def _matches(name: str, patterns: Iterable[str]) -> bool:
    return any(name == pattern or fnmatchcase(name, pattern) for pattern in patterns)


def _listed(items: str | Sequence[str], option: str) -> list[str]:
    listed = [*items] if isinstance(items, Iterable) and not isinstance(items, str) else [items] * bool(items)
    if not all(isinstance(each, str) for each in listed):
        raise InputError(f"`{option}` takes text, or a list of texts, not {items!r}")
    return listed
