"""Finding the copy of a dataset that a friend, a result or a restriction refers to."""

from corrow.connection import Connection
from corrow.errors import InputError


def find_copy(db: Connection, dataset: str, origin: str) -> str:
    """The name of the copy that has the latest export, and of several the one with the dataset's name."""
    copies = db.read("datasets", origin=origin)["datasets"]
    if not copies:
        raise InputError(f"this needs {dataset!r}: import that first")
    latest = max(each["sequence"] for each in copies)
    best = [each["name"] for each in copies if each["sequence"] == latest]
    if dataset not in best and len(best) > 1:
        raise InputError(f"{dataset!r} was imported under several other names: import it under its own first")
    return dataset if dataset in best else str(best[0])
