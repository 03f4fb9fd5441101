"""Writing a dataset's snapshots into a folder. The manifest comes last, and names only whole files."""

import warnings
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from corrow import fetch
from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.errors import ConflictError
from corrow.progress import Progress
from corrow.second_site import names, restrictions
from corrow.second_site.folder import Folder
from corrow.second_site.history import History
from corrow.second_site.pieces import RunFiles, schema_of, stored_rows
from corrow.second_site.shares import for_each, share_of
from corrow.wire import Json


@dataclass(frozen=True)
class _Stored:
    """A version of a run, and where to read it."""

    made: Json
    run: Json  # As the action `runs` describes it.
    snapshot: str
    first_row: int

    @property
    def id(self) -> str:
        return f"{self.made['id']}_{self.run['end']}{'_live' * self.run['live']}"

    @property
    def rows(self) -> range:
        return range(self.first_row, self.first_row + self.run["rows"])


class _Snapshots:
    """Those that an export holds, as they are now."""

    def __init__(self, db: Connection, dataset: str, known_citations: Json) -> None:
        self.citations = names.citations(db, dataset, known_citations)
        self.tags: Json = db.read("tags", dataset=dataset)["tags"]
        self.latest: str = db.read("snapshot", dataset=dataset, brief=True)["id"]
        self.history = History(db, dataset)
        self.runs: dict[str, dict[int, str]] = {}
        self.versions: dict[int, dict[str, _Stored]] = defaultdict(dict)
        cited = [snapshot for some in self.citations.values() for snapshot in some]
        for snapshot, table in self.history.tables([self.latest, *self.tags.values(), *cited]):
            self.runs[snapshot], first_row = {}, 0
            for run in self.history.read("runs", snapshot=snapshot)["runs"]:
                stored = _Stored(table[run["run"]], run, snapshot, first_row)
                first_row += run["rows"]
                if run["rows"] or run["recorded"] or "of" in run:
                    self.runs[snapshot][run["run"]] = stored.id
                    self.versions[run["run"]].setdefault(stored.id, stored)

    def numbered(self, run: int, numbering: str) -> list[str]:
        """Every version of the run with that numbering, even one that has expired."""
        return [each["id"] for each in self._ever(run) if each.get("numbering") == numbering]

    def is_renumbered(self, run: int) -> bool:
        return len({each.get("numbering") for each in self._ever(run)}) > 1

    def _ever(self, run: int) -> list[Json]:
        live = self.history.current.get(run)
        return [*self.history.versions(run), *([live] if live and not live["span"] else [])]


def export(db: Connection, place: PathLike, part: Sequence[int] | None) -> Json:
    is_own = share_of(part)
    with Progress("exporting", "B") as progress:
        folder = Folder(place, db.dataset, progress)
        earlier = folder.manifest() or {}
        history = History(db, db.dataset)
        if history.origin and earlier.get("origin", history.origin) != history.origin:
            raise ConflictError(f"{folder} holds another dataset of this name: export to a new folder")
        if history.is_published or earlier.get("kind") == "published":
            manifest = names.export(history, folder, is_own)
        else:
            manifest = _Export(db, folder, earlier.get("citations", {})).run(is_own)
        if manifest is not None:
            manifest = {
                "dataset": db.dataset,
                "origin": history.origin,
                **restrictions.described(db, manifest),
                **manifest,
            }
            folder.write_manifest(manifest)
        return folder.report(manifest is not None)


class _Export:
    def __init__(self, db: Connection, folder: Folder, known_citations: Json) -> None:
        self._db, self._folder = db, folder
        self._own = _Snapshots(db, db.dataset, known_citations)
        made = (each.made for some in self._own.versions.values() for each in some.values())
        of = next((each["of"] for each in made if "of" in each), None)
        self._base = _Snapshots(db, of, {}) if of else None
        self._entries: dict[int, dict[str, Json]] = {}  # Of each run's descriptions, by `_Stored.id`.

    def run(self, is_own: Callable[[int], bool]) -> Json | None:
        """Returns the manifest, unless other jobs have yet to end."""
        runs = sorted(self._own.versions)
        for_each(filter(is_own, runs), self._export_run)
        others = [run for run in runs if not is_own(run)]
        if not all(map(self._has_had_its_job, others)):
            return None
        for_each(others, self._export_run)
        return self._manifest()

    def _has_had_its_job(self, run: int) -> bool:
        """What a live run has gained since then is left to the last job."""
        done = {description["write"] for _, description in RunFiles(self._folder, run).versions.values()}
        return all(each.made["id"] in done for each in self._own.versions[run].values())

    def _manifest(self) -> Json:
        own, base = self._own, self._base
        snapshots = {
            snapshot: {str(run): self._entries[run][each]["id"] for run, each in runs.items()}
            for snapshot, runs in own.runs.items()
        }
        versions = {
            str(run): {entry["id"]: entry for entry in self._entries[run].values()}
            for run in sorted(self._entries)
        }
        manifest: Json = {"kind": "friend" if base else "events", "revision": own.history.revision}
        if base:
            manifest["of"] = {"dataset": base.history.dataset, "origin": base.history.origin}
        else:
            manifest["renumbered"] = [run for run in sorted(self._entries) if own.is_renumbered(run)]
        manifest |= {"key": own.history.key, "latest": own.latest, "tags": own.tags}
        return manifest | {"citations": own.citations, "snapshots": snapshots, "versions": versions}

    def _export_run(self, run: int) -> None:
        files, versions = RunFiles(self._folder, run), [*self._own.versions[run].values()]
        most = {each.made["id"]: each.run["rows"] for each in versions}  # The later are the longer.
        entries = {}
        for stored in sorted(versions, key=lambda each: -most[each.made["id"]]):
            own = (
                self._add_values(files, stored, self._base) if self._base else self._add_events(files, stored)
            )
            numbered = (self._base or self._own).numbered(run, stored.made["numbering"])
            span = None if self._base else [stored.run["start"], stored.run["end"]]
            entry, description = files.versions[own]
            entries[stored.id] = {
                "id": own,
                "rows": description["rows"],
                "span": span,
                "numbered_as": numbered,
                **entry,
            }
        self._entries[run] = entries

    def _add_events(self, files: RunFiles, stored: _Stored) -> str:
        if stored.id in files.versions:
            return stored.id
        write, run = stored.made["id"], stored.run
        others = [description for _, description in files.versions.values()]
        # A live run only grows, so its pieces serve again.
        starts = [_first_pieces(each["pieces"], run["rows"]) for each in others if each["write"] == write]
        pieces = max(starts, key=_rows_in, default=[])
        schema = schema_of(run["columns"]).append(pa.field("address", fetch.ADDRESS))
        request = {"dataset": self._db.dataset, "snapshot": stored.snapshot}
        tables = stored_rows(self._db, request, schema, run["run"], stored.rows[_rows_in(pieces) :])
        pieces = [*pieces, *files.add_pieces(self._db, write, _rows_in(pieces), tables)]
        description = _describe(stored, stored.id, pieces) | {"recorded": run["recorded"], "end": run["end"]}
        description |= {"declared": stored.made["declared"], "vouched": stored.made["vouched"] or run["live"]}
        within = {write: run["end"]}
        for other in sorted(others, key=lambda each: each["rows"]):
            may_hold = other["rows"] >= run["rows"] and _records_in(other) & _records_in(description)
            if other["write"] not in within and may_hold and files.contains(other, description):
                within = other["within"] | within
        files.add_version(description | {"within": within})
        return stored.id

    def _add_values(self, files: RunFiles, stored: _Stored, base: _Snapshots) -> str:
        """A friend is read through the versions that it holds for, and those may lack some of its events."""
        write, run = stored.made["id"], stored.run
        versions = (each for each in base.versions[run["run"]].values() if each.rows)
        fitting = [each for each in versions if each.made["numbering"] == stored.made["numbering"]]
        fitting.sort(key=lambda each: (-each.run["rows"], each.id))
        partial = f"{write}_{zlib.crc32(' '.join(each.id for each in fitting).encode())}"
        if not fitting:
            warnings.warn(
                f"run {run['run']} of {self._db.dataset!r} fits no exported snapshot, so its values are left "
                f"out. To keep them, tag {run['of']}",
                stacklevel=2,
            )
        for own in (write, partial) if fitting else (partial,):
            if own in files.versions:
                return own
        pieces = list(files.add_pieces(self._db, write, 0, self._values(stored, base, fitting)))
        own = write if _rows_in(pieces) == run["rows"] else partial
        files.add_version(_describe(stored, own, pieces) | {"fits": bool(fitting)})
        return own

    def _values(self, stored: _Stored, base: _Snapshots, fitting: list[_Stored]) -> Iterator[pa.Table]:
        schema, count = schema_of(stored.run["columns"]), 0
        seen: list[np.ndarray] = []
        for events in fitting:
            if count == stored.run["rows"]:
                return
            earlier = np.concatenate([np.empty(0, np.uint64), *seen])
            request: Json = {"dataset": base.history.dataset, "snapshot": events.snapshot}
            request["search"] = {"friends": [f"{self._db.dataset}@{stored.snapshot}"]}
            for table in stored_rows(self._db, request, schema, stored.run["run"], events.rows):
                given = np.any([column.is_valid().to_numpy() for column in table.columns[2:]], axis=0)
                if len(table := table.filter(given & ~np.isin(table["event"].to_numpy(), earlier))):
                    count += len(table)
                    seen += [table["event"].to_numpy()] if events is not fitting[-1] else []
                    yield table


def _describe(stored: _Stored, own: str, pieces: list[Json]) -> Json:
    kept = {key: stored.run[key] for key in ("run", "version", "columns")}
    return {"id": own, "write": stored.made["id"], **kept, "rows": _rows_in(pieces), "pieces": pieces}


def _rows_in(pieces: list[Json]) -> int:
    return sum(piece["rows"] for piece in pieces)


def _first_pieces(pieces: list[Json], rows: int) -> list[Json]:
    return pieces[: int(np.searchsorted(np.cumsum([piece["rows"] for piece in pieces]), rows, "right"))]


def _records_in(description: Json) -> set[str]:
    return {entry["path"] for piece in description["pieces"] for entry in piece["records"]}
