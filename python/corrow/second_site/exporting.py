"""Writing a dataset's snapshots into a folder. The manifest comes last, and names only whole files."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from corrow import fetch
from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.errors import ConflictError, InputError
from corrow.progress import Progress
from corrow.second_site import names
from corrow.second_site.folder import Folder
from corrow.second_site.history import History
from corrow.second_site.pieces import RunFiles, schema_of, stored_rows, stored_values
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
        self.history = History(db, dataset, for_export=True)
        if self.history.latest is None:
            raise InputError(f"there is no dataset {dataset!r}")
        self.tags, self.latest = self.history.tags, self.history.latest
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
        live = self.history.current.get(run)
        ever = [*self.history.versions(run), *([live] if live and not live["span"] else [])]
        return [each["id"] for each in ever if each.get("numbering") == numbering]

    def lines(self) -> Json:
        """The ids of the versions that each run can be reverted to, if it has several."""
        return {
            str(run): [each["id"] + ("" if "of" in each else f"_{each['span'][1]}") for each in line.values()]
            for run, line in self.history.lines(since=self.history.revision).items()
            if len(line) > 1
        }


def export(db: Connection, place: PathLike, part: Sequence[int] | None) -> Json:
    is_own = share_of(part)
    with Progress("exporting", "B") as progress:
        folder = Folder(place, db.dataset, progress)
        earlier = folder.manifest() or {}
        history = History(db, db.dataset)
        if history.origin and earlier.get("origin", history.origin) != history.origin:
            raise ConflictError(f"{folder} holds another dataset of this name: export to a new folder")
        unpublishes = any(each["action"] == "unpublish" for each in history.changes[-1:])
        if history.is_published if history.latest else unpublishes or earlier.get("kind") == "published":
            manifest = names.export(history, folder, is_own)
        else:
            manifest = _Export(db, folder, earlier.get("citations", {})).run(is_own)
        if manifest is not None:
            manifest = {
                "dataset": db.dataset,
                "origin": history.origin,
                **_restrictions(db, manifest),
                **manifest,
            }
            folder.write_manifest(manifest)
        return folder.report(manifest is not None)


def _restrictions(db: Connection, manifest: Json) -> Json:
    """Its `readers` and `open`, and the origin of each dataset that it is `hidden_with`."""
    of = manifest.get("of")
    sources = {of["dataset"]: of["origin"]} if of else manifest.get("origins", {})
    hidden = {
        name: origin for name, origin in sources.items() if not db.read("readers", dataset=name)["open"]
    }
    return db.read("readers") | {"hidden_with": hidden}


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
            known = own.history.numberings
            manifest["renumbered"] = [
                run for run in sorted(self._entries) if known.get(run, {}).get("renumbered")
            ]
            manifest["numberings"] = {str(run): each["groups"] for run, each in known.items()}
        manifest |= {"sequence": own.history.sequence, "lines": own.lines()}
        manifest |= {"key": own.history.key, "latest": own.latest, "tags": own.tags}
        return manifest | {"citations": own.citations, "snapshots": snapshots, "versions": versions}

    def _export_run(self, run: int) -> None:
        files, versions = RunFiles(self._folder, run), [*self._own.versions[run].values()]
        most = {each.made["id"]: each.run["rows"] for each in versions}  # The later are the longer.
        entries, sources = {}, {}
        for stored in sorted(versions, key=lambda each: -most[each.made["id"]]):
            own = self._add_values(files, stored) if self._base else self._add_events(files, stored)
            numbered = (self._base or self._own).numbered(run, stored.made["numbering"])
            entry, description = files.versions[own]
            entry = {"id": own, "rows": description["rows"], "span": None, "numbered_as": numbered, **entry}
            if self._base:
                added_to, exported = stored.made["added_to"], self._base.versions[run].values()
                fits = added_to is not None and any(each.made["id"] in numbered for each in exported)
                entry |= {"id": f"{own}@{added_to}", "added_to": added_to, "fits": fits}
            else:
                entry["span"] = [stored.run["start"], stored.run["end"]]
            entries[stored.id], sources[stored.id] = entry, len(description.get("within", ()))
        # An import stores equally large versions in this order, so those that can inherit records come last.
        self._entries[run] = {key: entries[key] for key in sorted(entries, key=sources.__getitem__)}

    def _add_events(self, files: RunFiles, stored: _Stored) -> str:
        if stored.id in files.versions:
            return stored.id
        write, run = stored.made["id"], stored.run
        others = [description for _, description in files.versions.values()]
        # Under one id a live run only grows, so its pieces serve again.
        starts = [_first_pieces(each["pieces"], run["rows"]) for each in others if each["write"] == write]
        pieces = max(starts, key=_rows_in, default=[])
        schema = schema_of(run["columns"]).append(pa.field("address", fetch.ADDRESS))
        tables = stored_rows(self._db, stored.snapshot, schema, run["run"], stored.rows[_rows_in(pieces) :])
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

    def _add_values(self, files: RunFiles, stored: _Stored) -> str:
        write, run = stored.made["id"], stored.run
        if write not in files.versions:
            tables = stored_values(self._db, stored.snapshot, schema_of(run["columns"]), run["run"])
            pieces = list(files.add_pieces(self._db, write, 0, tables))
            files.add_version(_describe(stored, write, pieces) | {"fits": True})
        return str(write)


def _describe(stored: _Stored, own: str, pieces: list[Json]) -> Json:
    kept = {key: stored.run[key] for key in ("run", "version", "columns")}
    return {"id": own, "write": stored.made["id"], **kept, "rows": _rows_in(pieces), "pieces": pieces}


def _rows_in(pieces: list[Json]) -> int:
    return sum(piece["rows"] for piece in pieces)


def _first_pieces(pieces: list[Json], rows: int) -> list[Json]:
    return pieces[: int(np.searchsorted(np.cumsum([piece["rows"] for piece in pieces]), rows, "right"))]


def _records_in(description: Json) -> set[str]:
    return {entry["path"] for piece in description["pieces"] for entry in piece["records"]}
