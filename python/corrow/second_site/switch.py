"""The end of an import: the one step that readers see. What the first site hides is never open here."""

import warnings

from corrow.connection import Connection
from corrow.errors import DeniedError
from corrow.second_site.copies import find_copy
from corrow.second_site.history import History, order_of
from corrow.wire import Json


class Switch:
    """Making it finds out whether the cluster would refuse the import, and changes nothing."""

    def __init__(self, here: History, manifest: Json, tags: dict[str, str], base: str | None = None) -> None:
        """`tags` have the export's ids. `base` is the dataset here that a friend belongs to."""
        self._db, self._is_open = here.db, manifest["open"]
        revision, watermark = order_of(manifest.get("latest", "0-0"))
        hidden = [base or find_copy(here.db, *each) for each in manifest["hidden_with"].items()]
        hidden += manifest.get("hidden_names", ())
        if not (self._is_open or hidden or manifest["readers"] is not None):
            hidden = [here.dataset]
        self._step = {"origin": manifest["origin"], "dataset_revision": here.revision}
        self._request = self._step | {
            # The exports of release 0.9.0 have none.
            "sequence": manifest.get("sequence") or [0, manifest.get("revision", revision), watermark],
            "published": manifest["kind"] == "published",
            "friend": base is not None,
            "hidden": hidden,
            "key": manifest.get("key", []),
        }
        named = [{"name": name, "original": snapshot} for name, snapshot in tags.items()]
        removed = self._db.action("import", **self._request, tags=named, dry_run=True)["removed_tags"]
        for tag in removed:
            warnings.warn(f"the tag {tag!r} was removed here, and so can't come back", stacklevel=6)
        self.tags = {name: snapshot for name, snapshot in tags.items() if name not in removed}
        self._readers = _readers_to_set(self._db, manifest)

    def add_snapshot(self, runs: dict[int, str], watermark: int | None) -> str:
        """Of these stored versions. No reader sees it."""
        request = self._step | {"runs": _listed(runs), "watermark": watermark}
        return str(self._db.action("import_snapshot", **request)["snapshot"])

    def restrict(self) -> None:
        if self._readers is not None:
            self._db.action("restrict", readers=self._readers)
            self._readers = None

    def make(self, runs: dict[int, str], snapshots: dict[str, str], cited: set[str], **more: object) -> None:
        """`snapshots` gives the id here for each that is tagged or cited."""
        self.restrict()

        def held(original: str) -> Json:
            return {"original": original, "snapshot": snapshots[original]}

        request = self._request | {"runs": _listed(runs), "cited": [*map(held, sorted(cited))]}
        request["tags"] = [{"name": name} | held(original) for name, original in self.tags.items()]
        request["hidden"] = [*request["hidden"], *([] if self._is_open else [self._db.dataset])]
        self._db.action("import", **request, **more)


def _listed(runs: dict[int, str]) -> list[Json]:
    return [{"run": run, "id": each} for run, each in runs.items()]


def _readers_to_set(db: Connection, manifest: Json) -> list[str] | None:
    """A restriction that the dataset has here stays as it is."""
    if manifest["readers"] is None or db.read("readers")["readers"] is not None:
        return None
    try:
        users = db.read("users")["users"]
    except DeniedError:
        raise DeniedError(
            "the export is restricted, so first say who may read it here: "
            f"`corrow restrict {db.dataset} --readers USERS`"
        ) from None
    return [name for name in manifest["readers"] if name in users]
