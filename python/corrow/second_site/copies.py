"""Finding the copy of a dataset that a friend, a result or a restriction refers to."""

from corrow.connection import Connection
from corrow.errors import InputError
from corrow.second_site.history import NO_CHANGES, History


def find_copy(db: Connection, dataset: str, origin: str) -> History:
    """The copy that has the latest export, and of several the one with its name. It lists no changes."""
    found = (History(db, each["name"], NO_CHANGES) for each in db.read("datasets")["datasets"])
    copies = [each for each in found if each.copy["origin"] == origin]
    if not copies:
        raise InputError(f"this needs {dataset!r}: import that first")
    latest = max(each.copy["sequence"] for each in copies)
    best = {each.dataset: each for each in copies if each.copy["sequence"] == latest}
    if dataset not in best and len(best) > 1:
        raise InputError(f"{dataset!r} was imported under several other names: import it under its own first")
    return best.get(dataset) or best.popitem()[1]
