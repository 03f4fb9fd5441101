"""The search and snapshot that a result came from."""

import json
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, fields, replace

from corrow.copies import copied
from corrow.errors import InputError
from corrow.named_files import MADE_FROM, RECORD, RECORDS, SCHEME, is_url
from corrow.wire import Json, encode

ORIGIN_KEY = "corrow"
_ORIGIN_FORMAT = 2
# Only a search with one of these is saved in format 2. In format 1, `good_runs` held for the prompt alone.
_OF_FORMAT_2 = frozenset({"good_runs", "prompt_good_runs", "quality", "published"})


@dataclass(frozen=True)
class Origin:
    """What a saved result needs to be made again. docs/files.md gives its JSON."""

    dataset: str
    snapshot: str
    search: Json
    watermark: int
    final_until: int | None
    output: str = "rows"  # Or "cut_flow" or "live_time", with their `options`.
    options: Json | None = None
    steps: list[str] | None = None  # What chose these rows from the search's, such as "part 3/200".
    # Of a saved part: its number of `rows`, and the `[run, event, time]` of some `members` of earlier parts.
    earlier: Json | None = None
    # A checksum of the rows' runs and events: see `corrow.seal`.
    numbers: str | None = None
    # Of a saved comparison: the `snapshots` and other sources that its other result came from.
    compared_with: Json | None = None

    @property
    def members(self) -> list[str]:
        """Whose columns it may have: "prompt", and "delayed" unless the search is for single events."""
        return ["prompt", "delayed"] if "window" in self.search else ["prompt"]

    @property
    def named(self) -> list[str]:
        """The members, and a near that picks all: every event of a row."""
        nears = self.search.get("near") or {}
        return [*self.members, *(name for name, near in nears.items() if near.get("pick") == "all")]

    @property
    def snapshots(self) -> tuple[str, ...]:
        """All that its rows came from, each as "DATASET@ID": first its own, and then its friends'."""
        friends = [name for keys in _with_its_sweep(self.search) for name in keys.get("friends") or ()]
        others = (self.compared_with or {}).get("snapshots", ())
        return tuple(dict.fromkeys([f"{self.dataset}@{self.snapshot}", *friends, *others]))

    @property
    def uses(self) -> tuple[str, ...]:
        """Its sources beside its `snapshots`."""
        return sources_in(self.search, self.compared_with or {})

    @property
    def sources(self) -> tuple[str, ...]:
        """All that it is hidden with."""
        return (*(name.partition("@")[0] for name in self.snapshots), *self.uses)

    def using(self, sources: Iterable[str]) -> "Origin":
        """The origin of what has also been made from these."""
        return replace(self, search=with_sources(self.search, sources))

    def beside(self, other: "Origin") -> "Origin":
        """The origin of a table that also has rows of `other`."""
        snapshots = [*dict.fromkeys([*self.snapshots[1:], *other.snapshots])]
        compared_with = with_sources({"snapshots": snapshots, RECORD: []}, [*self.uses, *other.uses])
        return replace(self, compared_with=compared_with)

    def moved(self, snapshots: dict[str, str]) -> "Origin":
        """The same on another cluster, where its `snapshots` have these names."""
        search = copied(self.search)
        for keys in _with_its_sweep(search):
            if keys.get("friends"):
                keys["friends"] = [snapshots[name] for name in keys["friends"]]
        dataset, snapshot = snapshots[self.snapshots[0]].split("@")
        other = self.compared_with
        other = other and other | {"snapshots": [snapshots[name] for name in other["snapshots"]]}
        return replace(self, dataset=dataset, snapshot=snapshot, search=search, compared_with=other)

    def to_repeat(self) -> Json:
        """A copy of the search, for any snapshot."""
        search = dict(copied(self.search))
        for keys in _with_its_sweep(search):
            if isinstance(keys.get("events"), dict):
                keys["events"] = Picked(keys["events"], self)
        return search

    def columns_for(self, purpose: str, fields: Sequence[str], present: Sequence[str]) -> list[str]:
        """The names of these columns of each event of a row. Fails unless all are `present`."""
        names = [f"{member}_{field}" for member in self.named for field in fields]
        if missing := [name for name in names if name not in present]:
            raise InputError(
                f"{purpose} needs {', '.join(missing)}, which the result lacks: "
                "add them to the search's `columns`, or leave `columns` out"
            )
        return names

    def to_json(self) -> str:
        said = {
            field.name: value
            for field in fields(self)
            if (value := getattr(self, field.name)) != field.default
        }
        is_new = any(keys.keys() & _OF_FORMAT_2 for keys in _with_its_sweep(self.search))
        return encode({"format": 2 if is_new else 1, **said}).decode()

    @staticmethod
    def from_json(text: str | bytes) -> "Origin":
        said = json.loads(text)
        if said["format"] > _ORIGIN_FORMAT:
            raise InputError("a later version of Corrow saved this result: upgrade the client")
        return Origin(**_fields_in(said))

    def __getstate__(self) -> Json:
        return vars(self) | {"format": _ORIGIN_FORMAT}

    def __setstate__(self, state: Json) -> None:
        vars(self).update(_fields_in({"format": 1} | state))


def sources_in(*searches: Json) -> tuple[str, ...]:
    """Those that these searches, or their sweeps, list."""
    parts = [keys for search in searches for keys in _with_its_sweep(search) if isinstance(keys, dict)]
    return tuple(dict.fromkeys(each for keys in parts for key in RECORDS for each in listed_in(keys, key)))


def listed_in(search: Json, key: str) -> list[str]:
    record = search.get(key) or []
    if not isinstance(record, list) or not all(isinstance(source, str) for source in record):
        raise InputError(f"`{key}` is Corrow's list of what a search was made from: leave it out")
    return record


def with_sources(search: Json, sources: Iterable[str]) -> Json:
    """The same search, which has also been made from these."""
    lists = {key: dict.fromkeys(listed_in(search, key)) for key in RECORDS}
    for source in sources:
        lists[RECORD if is_url(source) else MADE_FROM][source] = None
    return search | {key: [*own] for key, own in lists.items() if own}


def uncited(source: str) -> str:
    """The same source, for `with_sources` not to list under `published`."""
    return source.removeprefix(SCHEME)


def _fields_in(said: Json) -> Json:
    for keys in _with_its_sweep(said["search"]) if said["format"] == 1 else ():
        if "good_runs" in keys:
            keys["prompt_good_runs"] = keys.pop("good_runs")
    return {field.name: said[field.name] for field in fields(Origin) if field.name in said}


class Picked(dict[str, list[int]]):
    """A result's `events` by run. The numbers are those of its snapshot."""

    def __init__(self, numbers: Json, origin: Origin) -> None:
        super().__init__(numbers)
        self.origin = origin


def _with_its_sweep(search: Json) -> list[Json]:
    return [search, *(search["sweep"] if isinstance(search.get("sweep"), list) else ())]
