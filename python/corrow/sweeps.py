"""Many searches in few requests. What they share is sent once."""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from decimal import Decimal
from functools import partial
from itertools import product
from math import prod
from typing import Any

import pyarrow as pa

from corrow import histograms, summaries
from corrow.copies import copied
from corrow.digits import float_loses
from corrow.errors import InputError
from corrow.origin import Picked, sources_in, with_sources
from corrow.placeholders import filled
from corrow.query import Query
from corrow.times import numpy_kind
from corrow.wire import Json

OUTPUTS = ("count", "cut_flow", "live_time", "rates", "histogram")
_MOST_AT_ONCE = 1000  # The cluster's limit.
_MOST_SEARCHES = 1_000_000  # That a search's `sweep` may stand for.
_TOO_MUCH = "Split the sweep."
_LISTS = ("good_runs", "prompt_good_runs")
_LOOKED_UP = (*_LISTS, "tables", "friends", "quality", "include", "events")  # They name files or snapshots.
_CHOOSE_THE_DATA = (*_LISTS, "runs", "times", "events", "quality", "friends")
_DECIMAL = re.compile(r"-?[0-9]+(\.[0-9]+)?")
_OF_A_REQUEST = ("skims", "friends", "position")  # All its searches share them.
_SCOPE = (*_LISTS, "ignore_remarks", "runs", "times")


def listed(searches: Any, shared: Json) -> list[Json]:
    """Each search whole. `searches` may also be one search that has `sweep`."""
    if isinstance(searches, Mapping):
        _refuse_two_values(searches, shared, shared, "the search")
        searches = _expanded(dict(searches))
    if isinstance(searches, str | bytes) or not isinstance(searches, Iterable):
        raise InputError(f"a sweep takes a list of searches, not {searches!r}")
    whole: list[Json] = []
    for search in searches:
        if not isinstance(search, Mapping):
            raise InputError(f"sweep[{len(whole)}]: a search is a dict of its keys, not {search!r}")
        _refuse_two_values(search, shared, _CHOOSE_THE_DATA, f"sweep[{len(whole)}]")
        # A generator may yield one dict again and again, changed in place.
        whole.append({**shared, **(search if isinstance(searches, Sequence) else copied(dict(search)))})
        if isinstance(search.get("events"), Picked):
            whole[-1]["events"] = search["events"]
    return whole


def _refuse_two_values(search: Mapping[str, Any], shared: Json, keys: Iterable[str], place: str) -> None:
    for key in keys:
        if shared.get(key) is not None and key in search and not _same(search[key], shared[key]):
            raise InputError(
                f"{place} has its own `{key}`, and another is given for all: put the one that is meant in "
                f'the search, as by search | {{"{key}": ...}}, and leave the argument out'
            )


def _expanded(search: Json) -> list[Json]:
    sweep = search.get("sweep")
    rest = {key: value for key, value in search.items() if key != "sweep"}
    if isinstance(sweep, list) and sweep and all(isinstance(changes, dict) for changes in sweep):
        return [rest | changes for changes in sweep]
    if not isinstance(sweep, dict) or not sweep:
        raise InputError(
            "a sweep needs a list of searches, or a search with `sweep`: a table of names with their values, "
            "or a list of changes"
        )
    blanks = dict.fromkeys(sweep, "")
    open_keys = {key: value for key, value in rest.items() if _has_names({key: value}, blanks)}
    for name in sweep:
        if not _has_names(open_keys, {name: ""}):
            raise InputError(f"sweep.{name}: the search has no {{{name}}} for these values to stand in")
    return [rest | filled(open_keys, dict(zip(sweep, point, strict=True))) for point in _points(sweep)]


def _has_names(keys: Json, point: Json) -> bool:
    return filled(keys, point) is not keys


def _points(sweep: Json) -> Iterable[tuple[Any, ...]]:
    steps = [_steps(name, values) for name, values in sweep.items()]
    if prod(map(len, steps)) > _MOST_SEARCHES:
        raise InputError(f"sweep: this is over the limit of {_MOST_SEARCHES:,} searches")
    return product(*steps)


def reports(
    searches: Sequence[Json], output: str, restrict: Callable[[Json], Json], ask: Callable[..., Query]
) -> list[Json]:
    """Each search's own report. `restrict` applies a good-run list, and `ask` makes a search's query."""
    if output not in OUTPUTS:
        raise InputError(f"a sweep's output is one of {', '.join(OUTPUTS)}; not {output!r}")
    keys = []
    requests: list[tuple[Json, list[int]]] = []  # What must be the same within one, and its searches.
    for place, arguments in enumerate(searches):
        search, options = summaries.split_options(arguments, output)
        search.pop("max_rows", None)
        fixed = {"options": options} | {key: search.pop(key, None) for key in _OF_A_REQUEST}
        keys.append(search)
        places = next((some for its, some in requests if len(some) < _MOST_AT_ONCE and _same(its, fixed)), [])
        if not places:
            requests.append((fixed, places))
        places.append(place)
    found: dict[int, Json] = {}
    for fixed, places in requests:
        found |= _ask_for(
            {place: keys[place] for place in places}, restrict, partial(_query, ask, output, fixed)
        )
    return [found[place] for place in range(len(searches))]


def labels(searches: Any, count: int) -> pa.Table:
    """A row for each search: the values of the names in its `sweep`, or else its number."""
    if not isinstance(searches, Mapping) or not isinstance(searches["sweep"], dict):
        return pa.table({"search": pa.array(range(count), pa.int64())})
    columns = {}
    for name, values in zip(searches["sweep"], zip(*_points(searches["sweep"]), strict=True), strict=True):
        columns[name] = _labels(values)
    return pa.table(columns)


def _labels(values: Sequence[Any]) -> pa.Array:
    """Numbers, if one type holds them all. Long decimals are floats too, if those tell them apart."""
    near = [float(each) if isinstance(each, Decimal) else each for each in values]
    kinds = set(map(type, near))
    for kind in (
        [pa.int64(), pa.uint64()] if kinds == {int} else [pa.float64()] if kinds <= {int, float} else []
    ):
        with suppress(OverflowError, pa.ArrowInvalid):
            if len(set(near)) == len(set(values)):
                return pa.array(near, kind)
    return pa.array(str(_kept(each)) for each in values)


def table(searches: Sequence[Json], found: Sequence[Json], output: str, labelled: pa.Table) -> pa.Table:
    """All the answers, each row after its search's labels."""
    if output == "count":
        answers = pa.table({"count": pa.array([report["count"] for report in found], pa.int64())})
    else:
        if output == "histogram":
            parts = histograms.to_tables([report[output] for report in found])
        else:
            parts = [
                summaries.table(its, output, search) for search, its in zip(searches, found, strict=True)
            ]
        if not parts:
            return labelled
        if any(part.column_names != parts[0].column_names for part in parts):
            raise InputError("these searches' answers have different columns, so they make no one table")
        # Live times are floats under shifts, and then all are.
        schema = pa.unify_schemas([part.schema for part in parts], promote_options="permissive")
        answers = pa.concat_tables(
            part if part.schema == schema else part.cast(schema, safe=False) for part in parts
        )
        labelled = labelled.take(
            pa.concat_arrays([pa.repeat(at, len(part)) for at, part in enumerate(parts)])
        )
    if taken := set(labelled.column_names) & set(answers.column_names):
        raise InputError(f"sweep.{min(taken)}: the answers have a column of that name, so choose another")
    return pa.table(labelled.columns + answers.columns, labelled.column_names + answers.column_names)


def with_content(search: Json, read: Callable[[Json], Json]) -> Json:
    """For a saved sweep: the search, with what `read` finds in the files that it names."""
    rest = {key: value for key, value in search.items() if key != "sweep"}
    sweep = search["sweep"]
    if not isinstance(sweep, list):
        read_keys = [*_LOOKED_UP, *(_SCOPE if any(rest.get(key) for key in _LISTS) else ())]
        if not _has_names({key: rest[key] for key in read_keys if key in rest}, dict.fromkeys(sweep, "")):
            return read(rest) | {"sweep": {name: _as_run(name, values) for name, values in sweep.items()}}
        sweep = [filled(rest, dict(zip(sweep, point, strict=True))) for point in _points(sweep)]
    shared, changes = _factored([read(with_sources(rest | own, sources_in(rest))) for own in sweep])
    return shared | {"sweep": changes}


def _query(ask: Callable[..., Query], output: str, fixed: Json, shared: Json) -> Query:
    return ask(shared | {key: fixed[key] for key in _OF_A_REQUEST}, output, **fixed["options"])


def _ask_for(
    searches: dict[int, Json], restrict: Callable[[Json], Json], query_for: Callable[[Json], Query]
) -> dict[int, Json]:
    """By their places in the sweep. What is too much for one request is asked for in halves."""
    places = list(searches)
    shared, changes = _factored(list(searches.values()))
    if any(key in own for own in changes for key in _SCOPE):
        shared, changes = _factored(list(map(restrict, searches.values())))
    elif windows := [own["window"] for own in changes if own.get("window") is not None]:
        # A good-run list holds for the delayed events of those.
        shared = {
            key: each for key, each in restrict(shared | {"window": windows[0]}).items() if key != "window"
        }
    query = query_for(shared)
    query.vary(changes)
    try:
        return dict(zip(places, query.finish()["sweep"], strict=True))
    except InputError as error:
        if len(places) == 1 or not str(error).endswith(_TOO_MUCH):
            named = re.sub(r"^sweep\[([0-9]+)\]", lambda at: f"sweep[{places[int(at[1])]}]", str(error))
            error.args = (named,)
            raise
    halves = places[: len(places) // 2], places[len(places) // 2 :]
    first, second = (_ask_for({at: searches[at] for at in half}, restrict, query_for) for half in halves)
    return first | second


def _factored(searches: Sequence[Json]) -> tuple[Json, list[Json]]:
    """The keys that all have alike, and each one's others."""
    shared = {
        key: value
        for key, value in searches[0].items()
        if all(_same(search.get(key), value) for search in searches)
    }
    return shared, [{key: search[key] for key in search if key not in shared} for search in searches]


def _same(one: Any, other: Any) -> bool:
    """False may only mean that they can't be compared, as for arrays."""
    try:
        return one is other or (one == other) is True
    except (TypeError, ValueError):
        return False


def _as_run(name: str, values: Any) -> Any:
    """In a form that JSON keeps, and that gives the same searches again."""
    if isinstance(values, dict):
        return {key: _kept(_number_as_printed(each)) for key, each in values.items()}
    return [*map(_kept, _steps(name, values))]


def _kept(value: Any) -> Any:
    return f"{value:f}" if isinstance(value, Decimal) else value


def _number_as_printed(value: Any) -> Any:
    """NumPy's numbers become Python's. Its float32 of 0.1 means 0.1. A long number is a Decimal."""
    if isinstance(value, Decimal):
        return int(value) if value.as_tuple().exponent == 0 else _real(value)
    kind = {"i": int, "u": int, "f": Decimal}.get(numpy_kind(value))
    return _number_as_printed(kind(str(value))) if kind and value.ndim == 0 else value


def _real(value: Decimal) -> float | Decimal:
    return value if float_loses(value) else float(value)


def _steps(name: str, values: Any) -> list[Any]:
    if numpy_kind(values) == "f" and hasattr(values, "to_numpy"):  # pandas would hand out doubles.
        values = values.to_numpy()
    if (isinstance(values, list | tuple | range) or getattr(values, "ndim", 0) == 1) and len(values):
        if any(type(each).__name__ == "MaskedConstant" for each in values):
            raise InputError(f"sweep.{name}: one of its values is masked: leave it out")
        return [*map(_number_as_printed, values)]
    if isinstance(values, dict) and values.keys() == {"from", "step", "count"}:
        first, step, count = (_number_as_printed(values[key]) for key in ("from", "step", "count"))
        are_numbers = all(
            type(each) in (int, float, Decimal) or _DECIMAL.fullmatch(str(each)) for each in (first, step)
        )
        if are_numbers and type(count) is int and 0 < count <= _MOST_SEARCHES:
            # In decimals, so that 0.1 + 0.2 is 0.3.
            exact = [Decimal(str(first)) + Decimal(str(step)) * index for index in range(count)]
            return [*map(int if type(first) is type(step) is int else _real, exact)]
    raise InputError(f"sweep.{name}: give a list of values, or the numbers `from`, `step` and `count`")
