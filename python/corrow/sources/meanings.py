"""Refuses a load whose steps leave out a unit or an origin that its inputs name, in whatever words."""

import re
from collections.abc import Iterator, Sequence
from fractions import Fraction

import pyarrow as pa

from corrow.errors import InputError
from corrow.sources import origins
from corrow.sources.clocks import CLOCKS, MOST_LEAD
from corrow.sources.faults import refusal
from corrow.sources.remarks import Mention, Remarks
from corrow.sources.source import ReadOptions, Source, identifier
from corrow.sources.terms import Use, by_ranges, follow, value_of
from corrow.sources.units import KINDS, STANDARD_UNITS, Measure, Stated, measure_of
from corrow.times import SECOND

_YEAR = 366 * 86400 * SECOND  # A constant above this is an origin, and no correction.
_ZONE_STEP = 15 * 60 * SECOND
_ON_COUNTS = {
    "GPS time since 1980": "gps({})",
    "TAI since 1970, as PTP's is": "tai1970({})",
    "TAI since 1958": "tai1958({})",
}
_ON_DATES = {"GPS time, as a date": "tai1970({} + 19 s)", "TAI, as a date": "tai1970({})"}


def objection(sources: Sequence[Source], options: ReadOptions) -> tuple[int, InputError] | None:
    """The first source that could load as wrong numbers, and why."""
    files = [_File(source, index, options) for index, source in enumerate(sources)]
    for check in _against_own_units, _against_remarks, _against_origins, _against_zones, _against_bytes:
        for index, file in enumerate(files):
            if error := check(file, files):
                return index, error
    return None


def stated_of(source: Source) -> Iterator[tuple[str, str, Stated]]:
    """Each name that a step can read, the file's column that it is part of, and what is stated of it."""

    def parts(name: str, kind: pa.DataType, outer: Stated) -> Iterator[tuple[str, Stated]]:
        kind = getattr(kind, "storage_type", kind)
        kind = kind.value_type if pa.types.is_dictionary(kind) else kind
        stated = source.stated.get(name, outer)
        if pa.types.is_struct(kind):
            for member in kind:
                yield from parts(f"{name}_{identifier(member.name)}", member.type, stated)
        elif pa.types.is_fixed_size_list(kind) and kind.list_size <= 64:
            for index in range(kind.list_size):
                yield from parts(f"{name}_{index}", kind.value_type, stated)
        elif pa.types.is_temporal(kind) or re.search("string|binary", str(kind)):  # Text can only be dates.
            remark, is_date = f"{stated.unit} {stated.remark}".strip(), not pa.types.is_duration(kind)
            has_zone = bool(getattr(kind, "tz", None))
            yield name, Stated("ns", remark=remark, is_typed=True, is_date=is_date, has_zone=has_zone)
        else:
            yield name, stated

    for field in source.schema:
        for name, stated in parts(identifier(field.name), field.type, Stated()):
            yield name, identifier(field.name), stated


class _File:
    """One source under the load's steps."""

    def __init__(self, source: Source, index: int, options: ReadOptions) -> None:
        self.name, self.remarks, self.options = source.name, source.remarks, options
        columns = [*stated_of(source)]
        self.stated = {name: stated for name, _, stated in columns}
        self.whole = {name: whole for name, whole, _ in columns}
        self.steps = options.assignments()
        self.index = None if "source" in self.stated else index
        made = follow(self.steps, self.index)
        self.values = {
            name: value_of(name, made) for name in [*KINDS, *made] if name in made or name in self.stated
        }

    def uses(self, target: str) -> list[Use]:
        return sorted((use for use in self.values[target].uses if use.column in self.stated), key=repr)

    def unit(self, column: str, target: str) -> str:
        stated = self.stated.get(column, Stated())
        measure = measure_of(stated.unit)
        return "" if stated.may_be_a_label and measure and measure.kind != KINDS.get(target) else stated.unit

    def mentions(self, column: str, kind: str) -> list[Mention]:
        """In its heading or name, and in the file's remarks."""
        stated = self.stated.get(column, Stated())
        own = Remarks.of_column(stated.remark or column, stated.unit)
        return [*own.units(kind), *self.remarks.units(kind)]

    def step(self, target: str) -> str:
        """Its value, if one step or none makes it."""
        values = [value for name, value in self.steps if name == target] or [target]
        return values[0] if len(values) == 1 else ""


def _against_own_units(file: _File, files: Sequence[_File]) -> InputError | None:
    causes: dict[str, str] = {}
    for target in file.values:
        for use in file.uses(target):
            unit, kind = file.unit(use.column, target), KINDS.get(target)
            if not unit or _suits(use, measure := measure_of(unit), kind):
                continue
            said = f"the file gives its unit as {unit!r}"
            if file.stated[use.column].is_typed:
                said = "a step sees dates and durations in ns, whatever unit their type has"
            if not measure:
                way = f"multiply it by its size, as in `{use.column} * SIZE * 1 {STANDARD_UNITS[kind or '']}`"
            elif kind in (None, measure.kind) and (step := _whole_step(use.column, target, files)):
                way = f"give {step}"
            else:
                own = f"{use.column} * {_quantity(use.column, target, measure.kind, files)}"
                way = f"write it as `{own}` in `{target}`, in place of any other conversion. "
                way += f"Other factors stand outside, as in `0.5 * ({own})`"
            causes.setdefault(file.whole[use.column], f"{said}: {way}")
    return refusal(causes) if causes else None


def _suits(use: Use, measure: Measure | None, kind: str | None) -> bool:
    """`kind` is that of the column that it makes. One of the user's own may stay in the file's unit."""
    if not measure:
        return not (kind and use.is_plain) or use.is_tested
    if use.unit == measure[:2]:
        return True
    if not kind:
        return not use.unit or use.unit[0] != measure.kind
    return use.is_plain and measure.size == 1 and (measure.kind == kind or use.is_tested)


def _against_remarks(file: _File, files: Sequence[_File]) -> InputError | None:
    """The one alarm for units in titles, comments and attributes."""
    doubts: dict[tuple[str, str], Mention] = {}
    for target in () if file.options.standard_units else KINDS:
        uses = [use for use in file.uses(target) if not use.is_tested] if target in file.values else []
        for use in (use for use in uses if not measure_of(file.unit(use.column, target))):
            if doubt := _doubt(use, uses, target, file, files):
                doubts[use.column, target] = doubt
    if not doubts:
        return None
    ways = (
        _whole_step(column, target, files)
        or f"`{column} * {_quantity(column, target, KINDS[target], files)}`"
        for column, target in doubts
    )
    return InputError(
        f"{', and '.join(dict.fromkeys(map(str, doubts.values())))}. If that is the unit of "
        f"{', '.join(dict.fromkeys(f'`{column}`' for column, _ in doubts))}, state the unit in a step, "
        f"in place of any other conversion, as in {' '.join(ways)}.\nIf your steps are right, and all other "
        "numbers are in ns, MeV and mm, give --standard-units (in Python, standard_units=True)"
    )


def _doubt(use: Use, uses: Sequence[Use], target: str, file: _File, files: Sequence[_File]) -> Mention | None:
    """What speaks against one of the `uses` that make `target`."""
    named = file.mentions(use.column, kind := KINDS[target])
    if kind not in use.kinds:
        own = (
            () if use.is_plain else (use.column, file.unit(use.column, target))
        )  # Any factor converts `ADC`.
        # The cluster refuses a bare time that is no date.
        foreign = (each for each in named if each.is_foreign and not each.is_everyday)
        return next((each for each in foreign if each.measure or each.text not in own), None)
    given = {each.unit for each in uses}
    if not (
        use.unit
        and _in_earnest(named)
        and all(each.measure and each.measure[:2] not in given for each in named)
    ):
        return None
    # Nanoseconds of Unix time overflow under any other unit, so the cluster would refuse that mistake.
    if kind == "time" and not file.values[target].added:
        of_all = (each for other in files for each in _in_earnest(other.mentions(use.column, kind)))
        if not any(each.is_foreign for each in of_all):
            return None
    return _in_earnest(named)[0]


def _in_earnest(mentions: Sequence[Mention]) -> list[Mention]:
    """Without `second`, `min`, `days` and so on."""
    return [each for each in mentions if not each.is_everyday or each.word in ("s", "us")]


def _whole_step(column: str, target: str, files: Sequence[_File]) -> str:
    """Empty if the user's own does more than give the column a unit, since only they know what for."""
    kind = KINDS.get(target)
    if not kind or not re.fullmatch(
        rf"`?{re.escape(column)}`?(\s*\*\s*1\s*[^\W\d]+)?", files[0].step(target)
    ):
        return ""
    return f"--set '{target} = {column} * {_quantity(column, target, kind, files)}'"


def _quantity(column: str, target: str, kind: str, files: Sequence[_File]) -> str:
    """The unit that each file names for it. A blank where one names several."""

    def of(file: _File) -> str:
        own = measure_of(file.unit(column, target))
        measures = [own] if own else [each.measure for each in _in_earnest(file.mentions(column, kind))]
        if not measures and not file.unit(column, target):
            return f"1 {STANDARD_UNITS[kind]}"
        return measures[0].quantity if len({*measures}) == 1 and measures[0] else "1 UNIT"

    return _by_source([*map(of, files)], files) or "1 UNIT"


def _by_source(values: list[str], files: Sequence[_File]) -> str:
    """An expression that has each file's own value. Empty if nothing tells them apart."""
    is_hidden = any(each.index is None for each in files)
    return "" if is_hidden and len(set(values)) > 1 else by_ranges("source", [*enumerate(values)])


def _origin(file: _File, target: str) -> tuple[str, str]:
    """What its times count from, and the text that names a clock with leap seconds. Either may be empty."""
    used = [file.stated[use.column] for use in file.uses(target) if not use.is_tested]
    may_be_meant = target in dict(file.steps) or origins.is_early(file.remarks.origin)
    may_inherit = may_be_meant and not any(each.is_typed for each in used)
    said = [each.origin for each in used if each.origin] or [file.remarks.origin] * may_inherit
    origin = next((each for each in said if origins.date_of(each) != 0), "")
    texts = (text for each in used for text in (each.unit, each.origin, each.remark))
    clock = Remarks(*texts, *(use.column for use in file.uses(target) if not use.is_tested)).clock
    is_a_clocks = origins.date_of(origin) in {epoch * SECOND for epoch, _ in CLOCKS.values()}
    return origin, (clock or file.remarks.clock or origin * is_a_clocks) if used else ""


def _against_origins(file: _File, files: Sequence[_File]) -> InputError | None:
    for target in (each for each in ("time", "saved_time") if each in file.values):
        added, (origin, clock) = file.values[target].added, _origin(file, target)
        if 0 in added or not (origin or clock):
            continue
        if (date := origins.date_of(origin)) is not None:
            is_named = any(0 <= date - each <= MOST_LEAD * SECOND * bool(clock) for each in added)
        else:  # Files that count from different things can't share one date.
            rivals = (each for each in files if target in each.values and each.values[target].added == added)
            is_named = _has_origin(added) and all(_origin(each, target)[0] == origin for each in rivals)
        if not is_named:
            return _origin_refusal(file, files, target)
    return None


def _against_zones(file: _File, _: Sequence[_File]) -> InputError | None:
    """A count has no zone, unless its own heading gives it one."""
    for target in (each for each in ("time", "saved_time") if each in file.values):
        is_named = any(each % _ZONE_STEP == 0 or abs(each) > _YEAR for each in file.values[target].added)
        for use in () if is_named else file.uses(target):
            stated = file.stated[use.column]
            zone = Remarks(use.column, stated.remark).zone or file.remarks.zone * stated.is_date
            if zone and not use.is_tested and not stated.has_zone:
                value = file.step(target) or "..."
                value += " * 1 ns" * (use.is_plain and value.isidentifier() and not stated.is_date)
                return InputError(
                    f"it has {zone[:200]!r}, so the step that makes `{target}` must name its time zone.\n"
                    f"  If it is local time, 8 hours ahead of UTC: --set '{target} = {value} - 8 h'\n"
                    f"  If it is UTC, or each date has its offset: --set '{target} = 0 s + {value}'"
                )
    return None


def _against_bytes(file: _File, _: Sequence[_File]) -> InputError | None:
    causes = {
        name: f"the file gives its unit as {unit!r}, and it must count bytes: convert it, and save it again"
        for name in ("raw_offset", "raw_length")
        if "raw_file" in file.stated
        and (unit := file.stated.get(name, Stated()).unit)
        and not re.fullmatch("B|(?i:bytes?|octets?)", unit)
    }
    return refusal(causes) if causes else None


def _has_origin(added: frozenset[Fraction]) -> bool:
    return any(abs(each) > _YEAR for each in added)


def _origin_refusal(file: _File, files: Sequence[_File], target: str) -> InputError:
    (origin, clock), value = _origin(file, target), file.step(target)
    # A constant of the user's own may be meant as the origin or the lead, so it is not added to.
    is_whole = value and not file.values[target].added and not re.search("[|&]|<<|>>", value)
    value += " * 1 ns" * all(use.is_plain for use in file.uses(target)) * value.isidentifier()

    def step(form: str) -> str:
        return (
            f"--set '{target} = {form.format(value)}'" if is_whole else f"`{target} = {form.format('...')}`"
        )

    dates = [origins.date_of(_origin(each, target)[0] or "0") for each in files if target in each.values]
    date = _by_source(
        ["UNIX_SECONDS * 1 s" if each is None else origins.quantity(each) for each in dates], files
    )
    are_dates = any(file.stated[use.column].is_date for use in file.uses(target) if not use.is_tested)
    clocks = _ON_DATES if are_dates else _ON_COUNTS
    ways = [f"If it is {what}: {step(form)}" for what, form in clocks.items() if clock]
    if origin and origins.date_of(origin) not in {epoch * SECOND for epoch, _ in CLOCKS.values()}:
        ways.insert(
            0, f"If it counts from that, given in UTC or Unix time: {step((date or 'DATE') + ' + {}')}"
        )
    ways.append(f"If it is Unix time as it stands: {step('0 s + {}')}")
    said = [f"counts from {origin!r}"] * bool(origin) + [f"has {clock[:200]!r}"] * (clock not in ("", origin))
    return InputError(
        f"it {', and '.join(said)}, so the step that makes `{target}` must name its origin.\n  "
        + "\n  ".join(ways)
    )
