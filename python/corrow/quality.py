"""A search's `quality`, from a dict or a file to what a result keeps and what a request holds."""

import os
import re
from array import array
from base64 import b64encode
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from functools import lru_cache
from itertools import chain
from pathlib import Path
from typing import Any

from corrow import times
from corrow.atomic import PathLike
from corrow.copies import copied
from corrow.errors import InputError
from corrow.text_files import parse_json, parse_toml, read_text
from corrow.wire import Json

LISTS = ("off", "quiet", "undecided")
KEYS = ("longest_gap", "parts", *LISTS)
_ENTRY_KEYS = ("times", "runs", "why")
# The cluster names a bad entry by its place, so these first ones keep theirs. Later ones are joined.
_KEPT_APART = 1000
_BEYOND_MICROSECONDS = re.compile(r":[0-9]{2}\.[0-9]{6}0*[1-9]")


class Prepared:
    """A quality that is read and packed once, for many searches."""

    def __init__(self, quality: Any) -> None:
        self.content, self.packed = prepared(quality)

    def forgives(self, error: InputError) -> bool:
        """Whether the error is that a run ended before its entry's times. If so, that is an error no more.

        Nodes of 0.9.0 know neither the error nor the key.
        """
        if "lie outside its runs" not in str(error) or "accepted" in self.packed:
            return False
        self.packed = self.packed | {"accepted": True}
        return True


def prepared(quality: Any) -> tuple[Json, Json]:
    """Its content, which must not be changed, and the same packed for a request."""
    if isinstance(quality, Prepared):
        return quality.content, quality.packed
    if isinstance(quality, str | os.PathLike):
        return _of_file(read_text(quality), os.fspath(quality))
    if not isinstance(quality, Mapping):
        raise InputError(f"quality must be a dict, or the path of a TOML or JSON file; not {quality!r:.80}")
    content = _content(copied(dict(quality)), "quality")
    return content, _packed(content, "quality")


def is_json(path: PathLike, text: str = "") -> bool:
    return Path(path).suffix.lower() == ".json" or text.lstrip().startswith("{")


@lru_cache(maxsize=2)  # A script names the same file in every search.
def _of_file(text: str, path: str) -> tuple[Json, Json]:
    said = parse_json(text, path) if is_json(path, text) else parse_toml(text, path)
    if not isinstance(said, dict) or not said:
        raise InputError(f'{path} holds no quality, which has keys such as longest_gap = "2 s" and [[off]]')
    content = _content(said, path)
    if _BEYOND_MICROSECONDS.search(text):
        entries = chain.from_iterable(content.get(name, ()) for name in LISTS)
        for end in chain.from_iterable(pair for entry in entries for pair in _pairs(entry.get("times", ()))):
            if isinstance(end, datetime):
                raise InputError(f"{path}: put {end.isoformat()} in quotes, or TOML drops its nanoseconds")
    return content, _packed(content, path)


def _content(said: Json, place: str) -> Json:
    content = _lowered({key: value for key, value in said.items() if value is not None}, KEYS, place)
    if unknown := [key for key in content if key not in KEYS]:
        raise InputError(f"{place}: unknown key {unknown[0]!r}. The keys are {', '.join(KEYS)}")
    for name in content.keys() & LISTS:
        entries = [content[name]] if isinstance(content[name], Mapping) else content[name]
        if not isinstance(entries, list | tuple) or not all(
            issubclass(sort, Mapping) for sort in set(map(type, entries))
        ):
            raise InputError(
                f'{place}: `{name}` must be a list of entries, each as {{"times": [START, END]}}. '
                f"In TOML, head each with [[{name}]]"
            )
        content[name] = _entries(entries, f"{place}: {name}")
    return content


def _entries(given: Sequence[Any], place: str) -> list[Json]:
    """There may be a million, so each set of keys is checked once."""
    entries = []
    spelled: dict[tuple[str, ...], tuple[str, ...]] = {}
    for index, each in enumerate(given):
        if (keys := tuple(each)) not in spelled:
            spelled[keys] = tuple(_lowered(each, _ENTRY_KEYS, f"{place}[{index}]"))
            if misplaced := [key for key in keys if key in KEYS]:
                raise InputError(
                    f"{place}[{index}] has `{misplaced[0]}`: move it above the first [[heading]]"
                )
        is_tidy = type(each) is dict and spelled[keys] == keys
        entry = each if is_tidy else dict(zip(spelled[keys], each.values(), strict=True))
        if hasattr(entry.get("times"), "to_numpy"):  # A result must be able to save it.
            entry["times"] = entry["times"].to_numpy()
        entries.append(entry)
    return entries


def _lowered(keys: Mapping[str, Any], known: tuple[str, ...], place: str) -> Json:
    """A column's name keeps its letter case."""
    lowered = {low if (low := str(key).lower()) in known else key: value for key, value in keys.items()}
    if len(lowered) < len(keys):
        raise InputError(f"{place} gives a key twice, in different letter case: {', '.join(keys)}")
    return lowered


def _packed(content: Json, place: str) -> Json:
    return content | {
        name: _packed_list(content[name], f"{place}: {name}") for name in content.keys() & LISTS
    }


def _packed_list(entries: list[Json], place: str) -> list[Json]:
    joined: dict[object, Json] = {}
    for first in range(0, len(entries), _KEPT_APART):
        batch = dict(enumerate(entries[first : first + _KEPT_APART], first))
        given = {index: _pairs(entry["times"]) for index, entry in batch.items() if "times" in entry}
        known = times.read_at_once(pairs for pairs in given.values() if not hasattr(pairs, "dtype"))
        alike = defaultdict(list)
        for index, entry in batch.items():
            alike[(first and _shared(entry)) or index].append(index)
        for key, indices in alike.items():
            entry = {name: value for name, value in batch[indices[0]].items() if name != "why"}
            if "times" in entry:
                edges = _joined_edges({index: given[index] for index in indices}, place, known)
                joined.setdefault(key, entry | {"times": bytearray()})["times"].extend(edges)
            elif isinstance(entry.get("runs"), list):
                runs = chain.from_iterable(batch[index]["runs"] for index in indices)
                joined.setdefault(key, entry | {"runs": []})["runs"].extend(runs)
            else:
                joined[key] = entry
    return [
        each | {"times": b64encode(each["times"]).decode()} if "times" in each else each
        for each in joined.values()
    ]


def _shared(entry: Json) -> str | None:
    """What the entries that can be joined with this one say too."""
    shared = added = "times" if "times" in entry else "runs"
    if added == "runs" and not isinstance(entry.get(added), list):
        return None
    for key, value in entry.items():
        if key not in (added, "why"):
            if type(value) not in (int, str, list):  # An array's text is cut short.
                return None
            shared += f" {key!r}={value!r}"
    return shared


def _joined_edges(given: dict[int, Any], place: str, known: Mapping[str, int]) -> bytes:
    if len(given) > 1:
        with suppress(InputError, TypeError):  # One by one, the error names the entry.
            return _edges([*chain.from_iterable(given.values())], place, known)
    return b"".join(_edges(pairs, f"{place}[{index}].times", known) for index, pairs in given.items())


def _edges(pairs: Any, what: str, known: Mapping[str, int]) -> bytes:
    if times.numpy_kind(pairs):
        return bytes(pairs.astype("<i8").tobytes())
    try:
        return array("q", chain.from_iterable(times.intervals(pairs, what, known))).tobytes()
    except OverflowError:
        raise InputError(f"{what}: a time must lie between the years 1678 and 2261") from None


def _pairs(given: Any) -> Any:
    """One [start, end], or a list of those. Only integers in two columns stay an array."""
    if type(given) is list and given and type(given[0]) in (int, str):
        return [given]
    if times.numpy_kind(given) == "i" and given.shape[1:] == (2,):
        return given
    if times.numpy_kind(given):
        given = list(given) if getattr(given, "ndim", 0) else None
    try:
        is_one = isinstance(given[0], str) or not hasattr(given[0], "__len__")
    except (TypeError, LookupError):
        return given
    return [given] if is_one else given
