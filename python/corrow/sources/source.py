"""What a reader is given, and what it gives back."""

import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from fnmatch import fnmatchcase

import pyarrow as pa

from corrow.errors import Error, InputError

BATCH_BYTES = 4 << 20  # A batch has up to twice this.
Steps = str | Sequence[str] | Mapping[str, object]


@dataclass(frozen=True)
class Source:
    name: str
    schema: pa.Schema
    rows: int | None
    batches: Callable[[], Iterator[pa.RecordBatch]]  # From the first row each time, in bounded memory.


class WidenedError(Error):
    """A column needs a wider type than its first rows did. Open the file again with the same options."""


@dataclass(frozen=True)
class ReadOptions:
    steps: list[str]
    columns: Sequence[str] | None
    skip: Sequence[str]
    decimal: str | None
    widened: dict[tuple[str, str], pa.DataType] = field(default_factory=dict)  # By file and column.

    @staticmethod
    def of(
        steps: Steps | None,
        columns: Sequence[str] | None = None,
        skip: Sequence[str] = (),
        decimal: str | None = None,
    ) -> "ReadOptions":
        if isinstance(steps, Mapping):
            steps = [f"{name} = {value}" for name, value in steps.items()]
        if decimal not in (None, ".", ","):
            raise InputError(f"the decimal mark is '.' or ',', not {decimal!r}")
        return ReadOptions(_listed(steps or ()), columns and _listed(columns), _listed(skip), decimal)

    def inputs(self) -> set[str]:
        """The names that the steps read."""
        return {
            name for step in self.steps for name in re.findall(r"[^\W\d]\w*", str(step).partition("=")[2])
        }

    def choose(self, names: Iterable[str]) -> list[str]:
        """Those of a file's columns that are to be read."""
        names = list(names)
        for pattern in self.columns or ():
            if not any(_matches(name, [pattern]) for name in names):
                raise InputError(f"it has no column {pattern!r}, only {', '.join(names)}")
        return [
            name for name in names if _matches(name, self.columns or ["*"]) and not _matches(name, self.skip)
        ]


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


def _matches(name: str, patterns: Iterable[str]) -> bool:
    return any(name == pattern or fnmatchcase(name, pattern) for pattern in patterns)


def _listed(items: str | Sequence[str]) -> list[str]:
    return [items] if isinstance(items, str) else list(items)
