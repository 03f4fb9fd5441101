"""The run and event numbers in a table or file that any program may have written."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from corrow.errors import InputError
from corrow.sources import ReadOptions, Source, WidenedError, open_events, rereadable
from corrow.sources.faults import ColumnsError
from corrow.sources.source import refuse_repeats

SCHEMA = pa.schema({"run": pa.uint32(), "event": pa.uint64()})
_PREFIXES = ("", "prompt_", "delayed_")
ADVICE = (
    "Write the table again from the original, and keep these columns integers. "
    "pandas makes floats of them in iterrows, apply and values, and beside a NaN; so does a TNtuple"
)
_FLOATS: list[type[np.floating[Any]]] = [np.float32, np.float64]
_SAMPLE = 256


def read(events: Any, named: Sequence[str] = ()) -> list[pa.Table]:
    """For each member that `events` names, row for row: `run`, `event`, and `time`, which may be null.

    A near's third events count as a member if the near is among `named`, or has its column of addresses.
    """
    return [*by_prefix(events, named).values()]


def by_prefix(events: Any, named: Sequence[str]) -> dict[str, pa.Table]:
    """The same, by what each member's columns start with."""
    events, options = rereadable(events), _JustNumbers([], "raw", ["run", "event"], (), None, named=named)
    while True:
        try:
            found = [_members(source, options.prefixes) for source in open_events(events, options)]
        except WidenedError:
            continue
        except ColumnsError as error:  # What can't be read as times says nothing of them.
            if not (unread := error.causes.keys() & options.inputs() - set(options.skip)):
                raise
            options = replace(options, skip=[*options.skip, *unread])
            continue
        if not found or any(each.keys() != found[0].keys() for each in found):
            raise InputError("to fetch from several tables, give one or more that name the same members")
        return {prefix: pa.concat_tables(each[prefix] for each in found) for prefix in found[0]}


def sample_step(rows: int) -> int:
    return max(1, rows // _SAMPLE)


def rounding_hint(numbers: NDArray[np.uint64]) -> str:
    """For numbers that name no event."""
    as_floats = numbers.astype(np.float64)
    for kind in _FLOATS:
        bits = np.finfo(kind).nmant + 1
        if (as_floats >= 2.0**bits).all() and (numbers % _step(as_floats, kind).astype(np.uint64) == 0).all():
            return (
                f" The numbers may have lost digits as {kind.__name__}, which is exact only up to 2**{bits}."
            )
    return ""


@dataclass(frozen=True)
class _JustNumbers(ReadOptions):
    are_events = False
    named: Sequence[str] = ()
    prefixes: list[str] = field(default_factory=lambda: list(_PREFIXES))  # It adds those of third events.

    def inputs(self) -> set[str]:
        """These may be dates in text."""
        return {f"{prefix}time" for prefix in _PREFIXES}

    def choose(self, names: Iterable[str], groups: Mapping[str, Sequence[str]] | None = None) -> list[str]:
        names = list(names)
        chosen: list[str] = []
        for prefix in (name.removesuffix("event") for name in names if name.endswith("_event")):
            is_third = prefix[:-1] in self.named or {f"{prefix}run", f"{prefix}address"} <= set(names)
            self.prefixes.extend([prefix] if is_third and prefix not in self.prefixes else [])
        for prefix in self.prefixes:
            run, event = f"{prefix}run", f"{prefix}event"
            if run in names and event in names:
                chosen += [run, event, *self.inputs() & {f"{prefix}time"}]
            elif event in names or (prefix and run in names):
                has, lacks = (event, run) if event in names else (run, event)
                raise InputError(f"it has `{has}` but no `{lacks}`, and it takes both to name an event")
        if not chosen:
            raise InputError(
                "naming events needs the columns `run` and `event`, bare or after `prompt_` and `delayed_`, "
                f"but it has only {', '.join(names) or 'none'}"
            )
        refuse_repeats(chosen := [name for name in names if name in chosen and name not in self.skip])
        return chosen


def _members(source: Source, prefixes: Sequence[str]) -> dict[str, pa.Table]:
    table = pa.Table.from_batches(source.batches(), source.schema)
    return {
        prefix: pa.Table.from_arrays(
            [
                _exact(table[name := prefix + own.name], own.type, f"{source.name}: `{name}`")
                for own in SCHEMA
            ],
            schema=SCHEMA,
        ).append_column("time", _times(table, f"{prefix}time"))
        for prefix in prefixes
        if f"{prefix}event" in table.column_names
    }


def _times(table: pa.Table, name: str) -> pa.Array | pa.ChunkedArray:
    if name not in table.column_names:
        return pa.nulls(len(table), pa.int64())
    column = table[name]
    if pa.types.is_timestamp(column.type):
        ticks, tick = (
            column.cast(pa.int64()),
            int(np.timedelta64(1, column.type.unit) / np.timedelta64(1, "ns")),
        )
        return pc.multiply(pc.if_else(pc.less(pc.abs(ticks), 2**63 // tick - 1), ticks, None), tick)
    if pa.types.is_integer(column.type):
        return column.cast(pa.int64(), safe=False)
    values = column.cast(pa.float64()).to_numpy()
    usable = np.abs(values) < 2.0**63
    return pa.array(np.where(usable, values, 0).astype(np.int64), mask=~usable)


def _exact(column: pa.ChunkedArray, kind: pa.DataType, what: str) -> pa.ChunkedArray:
    if column.null_count or (pa.types.is_floating(column.type) and np.isnan(column.to_numpy()).any()):
        row = column.is_null(nan_is_null=True).index(True)
        raise InputError(f"{what} has no value in row {row}, counting from 0")
    if pa.types.is_floating(column.type):
        _refuse_rounded(column.to_numpy(), what)
    elif not pa.types.is_integer(column.type):
        raise InputError(f"{what} holds {column.type}, and not whole numbers")
    try:
        return column.cast(kind)
    except pa.ArrowInvalid as error:
        raise InputError(f"{what} must be whole numbers from 0 to 2**{kind.bit_width} - 1: {error}") from None


def _refuse_rounded(values: NDArray[np.floating[Any]], what: str) -> None:
    """A rounded number is likely to be another event's, so the snapshot would not miss it."""
    bits = np.finfo(values.dtype).nmant + 1
    if (largest := values.max(initial=0)) >= 2.0**bits:
        raise InputError(
            f"{what} is {values.dtype}, which is exact only up to 2**{bits}, "
            f"so {largest:.0f} may have lost digits. {ADVICE}"
        )


def rounded_by(values: NDArray[Any]) -> str:
    """The rounding, if any, that leaves all the numbers alone, and would have made others into them."""
    sample = np.unique(values[:: sample_step(len(values))])
    sample = sample[sample > 0].astype(np.float64 if sample.max(initial=0) < 2**53 else np.uint64)
    wide = sample.astype(np.float64)
    narrow = wide.astype(np.float32)
    exact = wide.astype(sample.dtype) == sample
    roundings = {
        "float32": (exact & (narrow == wide), _step(wide, np.float32)),
        "printing a float32": (
            exact & (narrow.astype(str).astype(np.float64) == wide),
            _step(wide, np.float32),
        ),
        "float64": (exact, _step(wide, np.float64)),
    }
    for digits in (6, 15):  # As in C's %g and C++'s streams; and in spreadsheets.
        step = 10 ** np.maximum(np.floor(np.log10(wide)) + 1 - digits, 0)
        roundings[f"printing {digits} digits"] = (sample % step.astype(sample.dtype) == 0, step)
    for how, (unchanged, step) in roundings.items():
        if unchanged.all() and (step > 1).any():
            return how
    return ""


def _step(values: NDArray[np.float64], kind: type[np.floating[Any]]) -> NDArray[np.float64]:
    """How many whole numbers round to each."""
    return np.maximum(np.spacing(values.astype(kind)), 1).astype(np.float64)
