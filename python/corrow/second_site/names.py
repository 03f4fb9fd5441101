"""Published names. Versions keep their numbers, and a result comes to name the copies of its snapshots."""

import re
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa

from corrow import members, published, publishing, saved, seal
from corrow.connection import Connection
from corrow.errors import ConflictError, InputError
from corrow.lookup import Lookup
from corrow.origin import Origin
from corrow.second_site.copies import find_copy
from corrow.second_site.folder import Folder
from corrow.second_site.history import NO_CHANGES, History
from corrow.second_site.switch import Switch
from corrow.wire import Json


def citations(db: Connection, dataset: str, known: Json) -> dict[str, list[str]]:
    """The dataset's snapshots that each published result holds, by the result's id."""
    found = {}
    for each in published.listed(db, "*"):
        if each["kind"] != "result":
            continue
        name = f"{each['name']}@{each['version']}"
        try:
            version = db.read("published", dataset=each["name"], version=each["version"])
            if version["id"] in known:
                found[version["id"]] = known[version["id"]]
            elif dataset in version["holds"]:
                found[version["id"]] = _cited_by(db, name, dataset)
        except InputError as error:  # Anyone may have published it, and that must not stop an export.
            if any(each["version"] == now["version"] for now in published.listed(db, each["name"])):
                warnings.warn(f"what {name} cites is left out: {error}", stacklevel=2)
    return found


@contextmanager
def _reading_result() -> Iterator[None]:
    """The cluster takes any bytes for a result."""
    try:
        yield
    except (TypeError, AttributeError, LookupError, ValueError, RecursionError) as error:
        raise InputError(f"a published result is malformed: {error!r:.200}") from None


def _cited_by(db: Connection, result: str, dataset: str) -> list[str]:
    with _reading_result(), published.brief_copy_of(db, result) as copy:
        held = [str(name).partition("@") for name in saved.read_origin(copy.path).snapshots]
    own = [snapshot for name, _, snapshot in held if name == dataset]
    return [db.read("snapshot", dataset=dataset, snapshot=each, brief=True)["id"] for each in own]


def export(history: History, folder: Folder, is_own: Callable[[int], bool]) -> Json | None:
    """Returns the manifest, unless other jobs have yet to end."""
    standing = sorted(history.current.values(), key=lambda made: made["version"])
    versions = [
        history.read("published", version=made["version"]) | {"run": made["run"]} for made in standing
    ]

    def whole() -> dict[tuple[str, int], Json]:
        return {
            (path.partition(".")[0], entry["bytes"]): entry
            for path, entry in folder.listed("published").items()
        }

    def key_of(version: Json) -> tuple[str, int]:
        return f"published/{version['version']}-{version['id']}", version["bytes"]

    files = whole()
    for version in versions:
        if is_own(version["version"]) and key_of(version) not in files:
            name = f"{history.dataset}@{version['version']}"
            with _reading_result(), published.brief_copy_of(history.db, name) as copy:
                folder.write(key_of(version)[0], version["suffix"], copy.path.read_bytes())
    files = whole()
    if not all(key_of(version) in files for version in versions):
        return None
    held = sorted({name for version in versions for name in version["holds"]})
    used = {each.partition("@")[0] for version in versions for each in version["uses"]} - {history.dataset}
    return {
        "kind": "published",
        "hidden_names": [
            name for name in sorted(used) if not history.db.read("readers", dataset=name)["open"]
        ],
        "sequence": history.sequence,
        "versions": [version | files[key_of(version)] for version in versions],
        "unpublished": [_name(made) for made in _ever(history) if made["run"] not in history.current],
        "origins": {name: History(history.db, name, NO_CHANGES).origin for name in held},
    }


def import_versions(here: History, folder: Folder, manifest: Json) -> bool:
    """Any job stores all that are left. A version that was unpublished here stays so."""
    if here.latest and not here.is_published:
        raise ConflictError(
            f"{here.dataset!r} is a dataset here. Import under another name, or first "
            f"`corrow delete --all --dataset {here.dataset}`"
        )
    db, switch = here.db, Switch(here, manifest, {})
    exported = {each["run"]: _name(each) for each in [*manifest["versions"], *manifest["unpublished"]]}
    dropped = {each["run"] for each in here.changes if not each["version"] and each["action"] == "import"}
    had = {made["run"]: _name(made) for made in _ever(here) if made["run"] not in dropped}
    new = [version for version in manifest["versions"] if version["run"] not in had]
    if new and any(exported.get(run) != name for run, name in had.items()):
        raise ConflictError(
            f"{db.dataset!r} has versions that are not from {folder}: import under another name"
        )
    if new and not here.latest:
        switch.restrict()  # A restore may show what was staged.
    copy_of = cache(lambda name: History(db, find_copy(db, name, manifest["origins"][name]), NO_CHANGES))
    for version in new:
        if version["run"] not in here.staged:
            data, uses = folder.read(version), tuple(version.get("uses", ()))
            content = publishing.Content(version["kind"], version["suffix"], data, uses=uses)
            if content.kind == "result":
                content = _moved(db, content, copy_of)
            request = {"op": "import_published", "origin": manifest["origin"], "message": version["message"]}
            publishing.upload(db, db.dataset, content, request | _name(version))
    staged = History(db, db.dataset).staged
    standing = {*here.current, *(version["run"] for version in new)}
    standing -= {version["run"] for version in manifest["unpublished"]}
    if standing - staged.keys():
        raise ConflictError(f"{db.dataset!r} was changed during the import; run it again")
    if staged:
        switch.make({run: staged[run]["id"] for run in standing}, {}, set())
    return True


def _ever(history: History) -> list[Json]:
    return [made for made in history.changes if made["action"] == "publish" and not made["unseen"]]


def _name(version: Json) -> Json:
    """Its run was drawn at random, and tells it from any other of its number."""
    return {"version": version["version"], "run": version["run"]}


def _moved(
    db: Connection, result: publishing.Content, copy_of: Callable[[str], History]
) -> publishing.Content:
    if result.suffix not in published.SUFFIXES["result"]:
        raise InputError(f"a published result is in no {result.suffix!r:.20} file")
    with TemporaryDirectory(prefix="corrow-") as folder, _reading_result():
        (path := Path(folder, f"result{result.suffix}")).write_bytes(result.data)
        origin = saved.read_origin(path)
        origin = origin.moved({name: _held_by(copy_of, name) for name in origin.snapshots})
        table = saved.read_table(path)
        saved.save_table(
            path, _with_own_addresses(db, origin, table) if origin.output == "rows" else table, origin
        )
        return result._replace(data=path.read_bytes(), holds=origin.snapshots)


def _held_by(copy_of: Callable[[str], History], name: str) -> str:
    dataset, snapshot = name.split("@")
    copy = copy_of(dataset)
    if own := dict(copy.copy["snapshots"]).get(snapshot):
        return f"{copy.dataset}@{own}"
    raise InputError(f"a result needs the snapshot {name}: export and import {dataset!r} again first")


def _with_own_addresses(db: Connection, origin: Origin, table: pa.Table) -> pa.Table:
    is_intact = seal.is_intact(origin, table)  # Or else rows may be another snapshot's, as in a comparison.
    for name in [name for name in table.column_names if table[name].type == pa.binary(32)]:
        numbers = [re.sub("address$", each, name) for each in ("run", "event")]
        has_numbers = {*numbers} <= {*table.column_names}
        if not (has_numbers and is_intact):
            why = "its rows are not just one search's" if has_numbers else f"it lacks {' or '.join(numbers)}"
            warnings.warn(f"a result loses {name}, since {why}", stacklevel=2)
            table = table.drop_columns(name)
            continue
        events = table.select(numbers).rename_columns(["run", "event"])
        stored = Lookup(lambda: db._for_dataset(origin.dataset), origin.snapshot).stored(events)
        places, firsts = members.places(pa.concat_tables([stored.select(["run", "event"]), events]))
        addresses = stored["address"].take(firsts[places[len(stored) :]])
        table = table.set_column(table.column_names.index(name), name, addresses)
    return table
