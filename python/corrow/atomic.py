"""Files that appear only when they are complete."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from corrow.errors import Error, InputError

PathLike = str | os.PathLike[str]
PRIVATE = 0o600


@contextmanager
def replacing(path: PathLike, mode: int = 0o666) -> Iterator[Path]:
    """Yields an empty file beside `path`, which takes its place if the block ends without an error."""
    path = Path(path)
    draft = path.with_name(f".{path.name}.{os.urandom(4).hex()}.tmp")
    if path.is_dir():
        raise InputError(f"can't write {path}: it is a folder")
    try:
        draft.touch(mode, exist_ok=False)
    except OSError as error:
        raise InputError(f"can't write {path}: {error.strerror}") from None
    try:
        yield draft
        with draft.open("rb") as file:
            os.fsync(file.fileno())
        draft.replace(path)
    except OSError as error:
        raise Error(f"can't write {path}: {error.strerror or error}") from error
    finally:
        draft.unlink(missing_ok=True)


def write_text(path: PathLike, text: str, mode: int = 0o666) -> None:
    with replacing(path, mode) as draft:
        draft.write_text(text, encoding="utf-8")
