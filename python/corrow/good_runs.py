"""Good-run lists, which become a search's `runs` and `times`."""

import os
import re
from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise
from numbers import Number
from operator import itemgetter
from typing import Any

from corrow import times
from corrow.atomic import PathLike
from corrow.errors import InputError
from corrow.spans import Span, intersection, united
from corrow.text_files import parse_json, read_text
from corrow.wire import Json

_COMMENT = re.compile(r"#(?!N/A|[A-Z/0]+[!?]).*")  # But not a spreadsheet's #N/A or #REF! in place of a run.


class GoodRuns:
    """A list, as it applies to one snapshot. It may name every run of ten years, so no step is quadratic."""

    def __init__(self, text: str, path: PathLike, describe_runs: Callable[[], list[Json]]) -> None:
        self.text = text
        if text.lstrip().startswith("<"):
            raise InputError(
                f"{path} is XML, and a good-run list is text or JSON: write its runs one a line, "
                'or as {"RUN": [[START, END]]} with times in place of luminosity blocks'
            )
        content = parse_json(text, path) if text.lstrip().startswith(("{", "[")) else _entries(text, path)
        if not content:
            raise InputError(f"{path} lists no runs")
        self._runs = _run_spans(content, str(path))
        self._run_names = _names(self._runs)
        self._times = None
        if isinstance(content, dict) and any(ranges is not None for ranges in content.values()):
            self._times = _time_spans(content, self._runs, path, describe_runs())

    def restrict(self, search: Json) -> Json:
        """`search` without its key `good_runs`, and within both this list and its own scope."""
        search = {key: value for key, value in search.items() if key != "good_runs"}
        return _within(search, self._runs, self._run_names, self._times)


def narrowed(search: Json, runs: Sequence[str] | None, intervals: Any) -> Json:
    """`search` within these runs and times, where given, as well as within its own scope."""
    spans = united(_run_spans(runs or (), "runs"), touching=False)
    within = intervals and times.intervals(intervals, "times")
    if within and any(start > end for start, end in within):
        raise InputError("times: an interval ends before it starts")
    return _within(search, spans, _names(spans) if runs else None, within and united(within, touching=True))


def _within(
    search: Json, runs: list[Span], run_names: list[int | str] | None, spans: list[Span] | None
) -> Json:
    search = dict(search)
    if run_names is not None and (own := search.get("runs")) is not None:
        own = _run_spans([own] if isinstance(own, str | Number) else own, "runs")
        # Runs that only touch stay apart, since a single run must exist.
        search["runs"] = _names(intersection(runs, united(own, touching=False)))
    elif run_names is not None:
        search["runs"] = list(run_names)
    if spans is not None and search.get("times") is not None:
        search["times"] = intersection(times.intervals(search["times"], "times"), spans)
    elif spans is not None:
        search["times"] = list(spans)
    return search


def read_list(path: object) -> str:
    if not isinstance(path, str | os.PathLike):
        raise InputError("good_runs must be the path of a list; to name the runs themselves, use `runs`")
    return read_text(path)


def _entries(text: str, path: PathLike) -> list[str]:
    text = re.sub(r"[ \t]*[-\N{EN DASH}][ \t]*", "-", _COMMENT.sub("", text))
    rows = [cells for line in text.splitlines() if (cells := re.findall(r'[^\s,;"]+', line))]
    if rows and rows[0][0].lower() in ("run", "runs"):
        rows[0] = rows[0][1:]
    _refuse_table([row for row in rows if row], path)
    return [cell for row in rows for cell in row]


def _refuse_table(rows: list[list[str]], path: PathLike) -> None:
    """The flags, counts or dates beside a run must not pass for runs. They fall out of the runs' order."""
    advice = "keep just the good runs' numbers, one a line"
    if rows and all(len(row) == 2 and "".join(row).isdecimal() for row in rows):
        raise InputError(
            f"{path} has two columns, which may not both be runs: "
            f"{advice}, or write a range as {rows[0][0]}-{rows[0][1]}"
        )
    if all(len(row) == 1 for row in rows):
        return
    cells = [cell for row in rows for cell in row]
    try:
        spans = _run_spans(cells, str(path))
    except InputError as error:
        raise InputError(f"{error}. If it is a table with other columns, {advice}") from None
    any_order = len(rows) == 1 and all("-" in cell for cell in cells[1:])  # No flag or count is a range.
    for before, after in pairwise(sorted(spans) if any_order else spans):
        if after[0] < before[1]:
            raise InputError(
                f"{path} has {after[0]} after {before[1] - 1}, so it may be a table whose other columns are "
                f"not runs: {advice}. Runs that share a line must rise through the file"
            )


def _run_spans(entries: Iterable[Any], where: str) -> list[Span]:
    spans = []
    for entry in entries:
        match = re.fullmatch(r"\s*([0-9]+)(?:\s*-\s*([0-9]+))?\s*", str(entry))
        if not match or int(match[2] or match[1]) < int(match[1]):
            raise InputError(f"{where}: {entry!r} is neither a run, as 4100, nor a range, as 4200-4250")
        spans.append((int(match[1]), int(match[2] or match[1]) + 1))
    return spans


def _names(runs: list[Span]) -> list[int | str]:
    return [start if end == start + 1 else f"{start}-{end - 1}" for start, end in runs]


def _time_spans(ranges_by_run: Json, keys: list[Span], path: PathLike, runs: list[Json]) -> list[Span]:
    """A run's ranges count only within that run; null stands for all of it."""
    runs = sorted((run for run in runs if run["start"] is not None), key=itemgetter("run"))
    numbers, extents = [run["run"] for run in runs], [(run["start"], run["end"]) for run in runs]
    known = times.read_at_once(ranges_by_run.values())
    spans = []
    for (key, ranges), (first, end) in zip(ranges_by_run.items(), keys, strict=True):
        within = sorted(extents[bisect_left(numbers, first) : bisect_left(numbers, end)])
        if not isinstance(ranges, list | None):
            raise InputError(f"{path}: run {key} needs null or a list of [start, end], not {ranges!r}")
        if ranges is None or not within:
            spans += within
            continue
        for span in times.intervals(ranges, f"{path}: a range of run {key}", known):
            if not (inside := intersection([span], within)):
                raise InputError(
                    f"{path}: {list(span)} is outside run {key}, which lasts from "
                    f"{times.iso(within[0][0])} to {times.iso(within[-1][1])}; "
                    "a range is [start, end), in ISO 8601 or nanoseconds since 1970. If these are luminosity "
                    "blocks or event numbers, give their times instead, or cut on their column"
                )
            spans += inside
    return united(spans, touching=True)
