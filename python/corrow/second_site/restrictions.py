"""What is hidden at the first site is never open at the second."""

from corrow.connection import Connection
from corrow.errors import DeniedError
from corrow.second_site.copies import find_copy
from corrow.wire import Json


def described(db: Connection, manifest: Json) -> Json:
    """Its `readers` and `open`, and the origin of each dataset that it is `hidden_with`."""
    of = manifest.get("of")
    sources = {of["dataset"]: of["origin"]} if of else manifest.get("origins", {})
    hidden = {name: origin for name, origin in sources.items() if not _is_open(db, name)}
    return db.read("readers") | {"hidden_with": hidden}


def keep(db: Connection, manifest: Json) -> None:
    """Before the first write. A restriction that the dataset has here stays as it is."""
    if manifest["open"] or db.read("readers")["readers"] is not None:
        return
    advice = f"first say who may read it here: `corrow restrict {db.dataset} --readers USERS`"
    if manifest["readers"] is not None:
        try:
            users = db.read("users")["users"]
        except DeniedError:
            raise DeniedError(f"the export is restricted, so {advice}") from None
        db.action("restrict", readers=[name for name in manifest["readers"] if name in users])
        return
    copies = [find_copy(db, *source).dataset for source in manifest["hidden_with"].items()]
    if any(_is_open(db, name) for name in copies or [db.dataset]):
        raise DeniedError(
            f"the export is made from what is restricted, and would be open. Import that again, or {advice}"
        )


def _is_open(db: Connection, dataset: str) -> bool:
    return bool(db.read("readers", dataset=dataset)["open"])
