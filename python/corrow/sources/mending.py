"""The steps that a refusal advises: the user's own, changed until they agree with every input."""

import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from fractions import Fraction

from corrow.sources import origins
from corrow.sources.statements import Assignments, Fault, Input, faults_of
from corrow.sources.terms import TOKEN, Factor, Sum, Value, by_ranges, factor_of, follow
from corrow.sources.time_scales import as_unix_time, clock_of, with_scale_apart
from corrow.sources.units import KINDS, Stated, measure_of, one_of, sizes_of

_MOST_TRIES = 64


def advice(inputs: Sequence[Input], steps: Assignments) -> str:
    """The options that take the place of those for the same columns. Empty if that needs a guess."""
    return _as_options(_mended(inputs, steps), steps)


def advice_by_epoch(inputs: Sequence[Input], steps: Assignments) -> tuple[str, str]:
    """For times that name no origin: if they count from the epoch of GPS, and if they are Unix time."""
    undated = {name for each in inputs for name, own in each.columns.items() if own.undated is not None}

    def read(how: Callable[[Stated], Stated]) -> list[Input]:
        changed = ({name: how(each.columns[name]) for name in undated & {*each.columns}} for each in inputs)
        return [
            replace(each, columns={**each.columns, **own}) for each, own in zip(inputs, changed, strict=True)
        ]

    unix = _mended(read(as_unix_time), steps)
    if unix or not faults_of(read(as_unix_time), steps):
        for fault in {
            each.target: each for each in faults_of(inputs, unix) if each.about == "origin"
        }.values():
            unix = _adding("0 s", _with_own_step(unix, fault), fault.target)
    first, second = (
        "" if faults_of(inputs, each) else _as_options(each, steps)
        for each in (_mended(read(with_scale_apart), steps), unix)
    )
    return (first, second) if first and second else ("", "")  # One alone would pass for the right one.


def _as_options(mended: Assignments, steps: Assignments) -> str:
    changed = {name for name, value in mended if (name, value) not in steps}
    return " ".join(f"--set '{name} = {value}'" for name, value in mended if name in changed)


def _mended(inputs: Sequence[Input], steps: Assignments) -> Assignments:
    mended, faults = list(steps), faults_of(inputs, steps)
    at_first = [each for each in faults if each.about != "origin"]
    for _ in range(_MOST_TRIES):
        if not (left := _of_units(faults)):
            break
        fault = next(each for each in faults if each.about != "origin")
        for _, tried in zip(range(_MOST_TRIES), _with_unit(inputs, mended, fault), strict=False):
            if _of_units(faults := faults_of(inputs, tried)) <= left - {(fault.column, fault.target)}:
                mended = tried
                break
        else:
            return []
    if not all(_keeps_its_sense(inputs[each.place], each, steps, mended) for each in at_first):
        return []
    for fault in {each.target: each for each in faults if each.about == "origin"}.values():
        if not (mended := _with_origin(inputs, mended, fault)):
            return []
    if any(_keeps_leap_seconds(inputs[each.place], each, mended) for each in at_first):
        return []
    return mended


def _keeps_its_sense(own: Input, fault: Fault, steps: Assignments, mended: Assignments) -> bool:
    """A large factor that is left may have been meant to convert. And a date must stay what it was."""
    before, after = (follow(own.columns, each, own.source)[fault.target] for each in (steps, mended))
    old, new = (
        {each for terms in value for each in origins.offsets(terms) if origins.is_date(each)}
        for value in (before, after)
    )
    if not _weights(before, fault.column) <= _weights(after, fault.column):
        return False
    measure = measure_of(own.columns[fault.column].units_of(KINDS.get(fault.target, ""))[0])
    scales = (abs(term.scale) for terms in after for term in terms if fault.column in dict(term.columns))
    return old <= new and (not measure or all(measure[1] <= 2 * each <= 4 * measure[1] for each in scales))


def _keeps_leap_seconds(own: Input, fault: Fault, steps: Assignments) -> bool:
    if KINDS.get(fault.target) != "time":
        return False
    return any(
        (clock := clock_of(own.columns[name])) and clock.is_named and not clock.is_converted(terms)
        for terms in follow(own.columns, steps, own.source)[fault.target]
        for term in terms
        for name, _ in term.columns
    )


def _weights(value: Value, column: str) -> set[Fraction]:
    """The numbers that scale it where something else varies too. They may be there for that one's sake."""

    def is_alone(terms: Sum) -> bool:
        return not any(term.varies or dict(term.columns).keys() - {column} for term in terms)

    own = (term for terms in value if not is_alone(terms) for term in terms if column in dict(term.columns))
    return {abs(each.number) for term in own for each in term.factors} - {Fraction(1)}


def _of_units(faults: list[Fault]) -> set[tuple[str, str]]:
    return {(each.column, each.target) for each in faults if each.about != "origin"}


def _with_unit(inputs: Sequence[Input], steps: Assignments, fault: Fault) -> Iterator[list[tuple[str, str]]]:
    """A conversion is put right, or taken out; or else the column gets one."""
    stated = [each.columns.get(fault.column, Stated()) for each in inputs]
    measure = measure_of(stated[fault.place].unit)
    kind = measure[0] if measure else KINDS.get(fault.target, "")
    units = [own.units_of(kind) for own in stated]
    quantities = [one_of(own[0], kind) if own else "1 UNIT" for own in units]
    sizes = [measure_of(own) for own in quantities]
    quantity = _by_source(inputs, quantities)
    number = _by_source(inputs, [f"{float(own[1]):.15g}" if own else "FACTOR" for own in sizes])
    if not quantity or any(len({*map(measure_of, own)} - {None}) > 1 for own in units):
        return
    if fault.target not in dict(steps):
        yield [*steps, (fault.target, f"{fault.column} * {quantity}")]
    for at, found, factor in _numbers(steps):
        divides = found.string[: found.start()].rstrip().endswith("/")
        if divides and factor.power > 0 and KINDS.get(fault.target) != kind:  # As in a speed.
            continue
        size = (factor.number * factor.unit) ** (-1 if divides and factor.number else 1)
        is_tick = kind == "time" and bool(factor.kind)
        if factor.kind in (kind, "") and (is_tick or (size in sizes_of(kind) and (factor.kind or size != 1))):
            new = quantity if factor.kind else number
            if before := re.search(r"(?<![*/])[*/]\s*$", found.string[: found.start()]):
                yield _replaced(steps, at, before.start(), found.end(), f"* {new}")
                if not factor.kind:
                    yield _replaced(steps, at, before.start(), found.end(), "")
            elif re.match(r"\s*\*(?!\*)", found.string[found.end() :]):
                yield _replaced(steps, at, *found.span(), new)
    # A pedestal or a limit beside the column could be in the file's unit, or in the index's.
    own = inputs[fault.place]
    terms = (term for each in follow(own.columns, steps, own.source)[fault.target] for term in each)
    if any(term.scale and not term.columns and not term.power_of(kind) for term in terms):
        return
    for at, (name, value) in reversed([*enumerate(steps)]):
        uses = [found for found in TOKEN.finditer(value) if (found["name"] or "").strip("`") == fault.column]
        for found in uses if len(uses) == 1 else ():
            head, tail = value[: found.start()].rstrip(), value[found.end() :].lstrip()
            if (
                head.endswith(("/", "**", "~"))
                or tail.startswith(("**", "//"))
                or re.search("[%&|]|<<|>>", value)
            ):
                continue
            is_bare = re.search(r"\b(?!(where|abs|min|max)\b)\w+\(", head) and KINDS.get(name) == kind
            yield _replaced(steps, at, *found.span(), f"{found[0]} * {number if is_bare else quantity}")


def _with_origin(inputs: Sequence[Input], steps: Assignments, fault: Fault) -> list[tuple[str, str]]:
    """In place of the date that the steps add, if that is an input's. Any other may be right as it is."""
    steps = _with_own_step(steps, fault)
    stated = [each.columns.get(fault.column, Stated()).origin for each in inputs]
    dates = [_offset(each, steps, fault) for each in inputs]
    if not (all(dates) and (date := _by_source(inputs, dates))):
        return []

    def added(tried: Assignments) -> set[Fraction]:
        sums = (terms for each in inputs for terms in follow((), tried, each.source).get(fault.target, ()))
        return {sum(origins.offsets(terms), Fraction(0)) for terms in sums}

    def is_dated(tried: Assignments) -> bool:
        return any(map(origins.is_origin, added(tried)))

    if len(added(steps)) > 1:  # The difference may stand for that of the origins, or come on top of it.
        return []
    if not is_dated(steps):
        return _adding(date, steps, fault.target)
    for at, found, factor in _numbers(steps):
        is_own = factor.kind == "time" and round(factor.number * factor.unit) in map(origins.date_of, stated)
        if is_own and not is_dated(_replaced(steps, at, *found.span(), "0 s")):
            return _replaced(steps, at, *found.span(), date)
    return []


def _with_own_step(steps: Assignments, fault: Fault) -> Assignments:
    return steps if fault.target in dict(steps) else [*steps, (fault.target, f"{fault.column} * 1 ns")]


def _adding(date: str, steps: Assignments, target: str) -> list[tuple[str, str]]:
    at = max(at for at, (name, _) in enumerate(steps) if name == target)
    value = steps[at][1]
    summand = f"({value})" if re.search("[|&]|<<|>>", value) else value
    return _replaced(steps, at, 0, len(value), f"{date} + {summand}")


def _offset(own: Input, steps: Assignments, fault: Fault) -> str:
    stated = own.columns.get(fault.column, Stated())
    if not (clock := clock_of(stated)):
        return origins.as_quantity(stated.origin)
    sums = follow(own.columns, steps, own.source)[fault.target]
    return min((clock.offset(terms, own.least) for terms in sums), key=len)


def _numbers(steps: Assignments) -> Iterator[tuple[int, re.Match[str], Factor]]:
    for at, (_, value) in enumerate(steps):
        for found in (each for each in TOKEN.finditer(value) if each["number"]):
            with suppress(ValueError, ArithmeticError):
                yield at, found, factor_of(found["number"], found["unit"])


def _replaced(steps: Assignments, at: int, start: int, end: int, text: str) -> list[tuple[str, str]]:
    name, value = steps[at]
    return [*steps[:at], (name, f"{value[:start]}{text}{value[end:]}".strip()), *steps[at + 1 :]]


def _by_source(inputs: Sequence[Input], values: list[str]) -> str:
    """An expression that has each input's own value. Empty if nothing tells them apart."""
    is_hidden = any(each.source is None for each in inputs)
    return "" if is_hidden and len(set(values)) > 1 else by_ranges("source", [*enumerate(values)])
