"""Good-run lists, which become a search's `runs` and `times`."""

import os
import warnings
from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property
from itertools import chain, pairwise
from numbers import Number
from operator import itemgetter
from pathlib import Path
from typing import Any

from corrow import times
from corrow.atomic import PathLike
from corrow.copies import copied
from corrow.errors import InputError, consent
from corrow.run_lists import entries_of, run_spans, without_point
from corrow.spans import Span, common_times, intersection, packed, united
from corrow.text_files import CUT_SHORT, parse_json, read_text
from corrow.wire import Json, encode

_KEYS = ("good_runs", "prompt_good_runs")  # The first holds for both members.


class GoodRunLists:
    """Applies a search's `good_runs` to one snapshot. That is a list's path or content, or several."""

    def __init__(self, describe_runs: Callable[[], list[Json]]) -> None:
        self._describe_runs = describe_runs
        # By their text, since a sweep names them in every search.
        self._last: dict[tuple[str, bool], _List] = {}

    def restrict(self, search: Json) -> Json:
        """`search` without its lists, and within both those and its own scope."""
        restricted = {key: value for key, value in search.items() if key not in (*_KEYS, "ignore_remarks")}
        lists = self.named_in(search)
        if any(lists.values()):
            encode({key: search.get(key) for key in ("runs", "times")})  # Refuses an iterator.
        for each in chain(*lists.values()):
            if restricted.get("runs") is not None:  # The cluster will see only what both have.
                own = restricted["runs"] = _entries(restricted["runs"])
                self._require(_singles(_names(run_spans(own, "runs"), own)), "runs")
                self._require(each.singles, each.path)
            restricted = _within(restricted, each.runs, each.run_names, each.times)
        if search.get("window") is not None and lists["good_runs"]:
            both: Json = {}
            for each in lists["good_runs"]:
                both = _within(both, each.runs, each.run_names, each.times)
            if "times" in both:
                both["times"] = packed(times.intervals(both["times"], "times"))
            restricted["delayed_scope"] = both
        return restricted

    def kept(self, search: Json, restricted: Json) -> Json:
        """For a result: the search's own scope, and the lists apart from it, so that each can be replaced.

        A list of the prompt's runs alone, as from `--runs`, becomes part of the scope.
        """
        lists = self.named_in(search)
        of_prompt = lists["prompt_good_runs"]
        lists["prompt_good_runs"] = [each for each in of_prompt if each.times is not None]
        if not any(lists.values()):
            return restricted
        kept = {key: restricted[key] for key in restricted if key not in ("runs", "times", "delayed_scope")}
        kept |= {key: copied(search[key]) for key in ("runs", "times") if search.get(key) is not None}
        for each in (each for each in of_prompt if each.times is None):
            if "runs" in kept:
                kept["runs"] = _entries(kept["runs"])
            kept = _within(kept, each.runs, each.run_names, None)
        for key, some in lists.items():
            if contents := [each.as_dict() for each in some]:
                kept[key] = contents[0] if len(contents) == 1 else contents
        return kept

    @cached_property
    def _numbers(self) -> set[int]:
        return {run["run"] for run in self._describe_runs()}

    def _require(self, singles: set[int], place: PathLike) -> None:
        if singles and not singles <= self._numbers:
            raise InputError(
                f"{place}: run {min(singles - self._numbers)} is not in this snapshot. "
                "Remove it, or give a range, which skips missing runs."
            )

    def named_in(self, search: Json) -> dict[str, list["_List"]]:
        texts = {key: dict(map(_text_and_name, _each_list(search.get(key)))) for key in _KEYS}
        last, ignores = self._last, consent(search.get("ignore_remarks", False), "ignore_remarks")
        lists = {
            (text, ignores): last.get((text, ignores)) or _List(text, name, self._describe_runs, ignores)
            for some in texts.values()
            for text, name in some.items()
        }
        self._last = lists or last
        return {key: [lists[text, ignores] for text in some] for key, some in texts.items()}


class _List:
    """A list, as it applies to one snapshot. It may name every run of ten years, so no step is quadratic."""

    def __init__(
        self, text: str, path: PathLike, describe_runs: Callable[[], list[Json]], ignore_remarks: bool
    ) -> None:
        if text.lstrip().startswith("<"):
            raise InputError(
                f"{path} is XML, and a good-run list is text or JSON: write its runs one a line, "
                'or as {"RUN": [[START, END]]} with times in place of luminosity blocks'
            )
        if text.lstrip().startswith(("{", "[")):
            content = parse_json(text, path)
        else:
            content = entries_of(text, path, ignore_remarks, lambda: [run["run"] for run in describe_runs()])
        if not content:
            raise InputError(f"{path} lists no runs")
        if text[-1].isdecimal():
            warnings.warn(f"{path}: {CUT_SHORT}", stacklevel=2)
        self.content = content = [*map(without_point, content)] if isinstance(content, list) else content
        self.runs = run_spans(content, str(path))
        self.run_names = _names(self.runs, content)
        self.path, self.singles = path, _singles(self.run_names)
        self.times = None
        if isinstance(content, dict) and any(ranges is not None for ranges in content.values()):
            self.times = _time_spans(content, self.runs, path, describe_runs())

    def as_dict(self) -> Json:
        content = self.content if isinstance(self.content, dict) else dict.fromkeys(map(str, self.run_names))
        return dict(copied(content))


def check(path: PathLike, ignore_remarks: bool) -> None:
    """Fails unless it is a list, whatever runs there are."""
    _List(read_text(path), path, list, ignore_remarks)


def with_content(search: Json, describe_runs: Callable[[], list[Json]]) -> Json:
    """The search with the content of its lists, for any snapshot."""
    lists = GoodRunLists(describe_runs).named_in(search)
    return search | {key: [each.as_dict() for each in some] for key, some in lists.items() if some}


def narrowed(
    search: Json, runs: Sequence[str] | None, intervals: Any, good_runs: Sequence[str] | None
) -> Json:
    """`search` within these runs, times and lists, where given, as well as within its own scope."""
    within = intervals and times.scope(intervals, "times")
    if runs:
        listed = dict.fromkeys(map(str, _names(run_spans(runs, "runs"), runs)))
        search = search | {"prompt_good_runs": [*_each_list(search.get("prompt_good_runs")), listed]}
    if good_runs:
        search = search | {"good_runs": [*_each_list(search.get("good_runs")), *map(Path, good_runs)]}
    return _within(search, [], None, within and united(within, touching=True))


def _within(
    search: Json, runs: list[Span], run_names: list[int | str] | None, spans: list[Span] | None
) -> Json:
    search = dict(search)
    if run_names is not None and (own := search.get("runs")) is not None:
        # Runs that only touch stay apart, since a single run must exist.
        search["runs"] = _names(
            intersection(runs, united(run_spans(own, "runs"), touching=False)), own, run_names
        )
    elif run_names is not None:
        search["runs"] = list(run_names)
    if spans is not None and search.get("times") is not None:
        spans = common_times(times.scope(search["times"], "times"), spans)
    if spans is not None:
        search["times"] = times.as_scope(spans)
    return search


def _each_list(good_runs: Any) -> list[Any]:
    """Text in a list would more likely be runs than paths."""
    if good_runs is None or isinstance(good_runs, str):
        return [] if good_runs is None else [Path(good_runs)]
    lists = good_runs if isinstance(good_runs, list) else [good_runs]
    if not lists or not all(isinstance(each, os.PathLike | dict) for each in lists):
        raise InputError("good_runs must be the path of a list; to name the runs themselves, use `runs`")
    return lists


def _text_and_name(one: PathLike | Json) -> tuple[str, PathLike]:
    return (encode(one).decode(), "good_runs") if isinstance(one, dict) else (read_text(one), one)


def _entries(runs: Any) -> list[Any]:
    return [runs] if isinstance(runs, str | Number) else list(runs)


def _singles(*entries: Iterable[Any]) -> set[int]:
    return {int(entry) for each in entries for entry in each if "-" not in str(entry)}


def _names(runs: list[Span], *entries: Iterable[Any]) -> list[int | str]:
    """A single number must exist and a range need not, so only a run that `entries` name singly is one."""
    singles = _singles(*entries)
    return [start if end == start + 1 and start in singles else f"{start}-{end - 1}" for start, end in runs]


def _time_spans(ranges_by_run: Json, keys: list[Span], path: PathLike, runs: list[Json]) -> list[Span]:
    """A run's ranges count only within that run; null stands for all of it."""
    whole = [key for key, ranges in zip(keys, ranges_by_run.values(), strict=True) if ranges is None]
    timed = [key for key, ranges in zip(keys, ranges_by_run.values(), strict=True) if ranges is not None]
    for before, after in pairwise(sorted(united(whole, touching=False) + timed)):
        if after[0] < before[1]:
            raise InputError(
                f"{path}: run {after[0]} is listed twice, so split the range of runs that has it"
            )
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
            spans += common_times([span], inside)
    return united(spans, touching=True)
