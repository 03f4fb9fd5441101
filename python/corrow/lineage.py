"""What an input was made from. Each input passes that on to each output, which is published hidden with it.

A source is the URL of a published version that an output cites, or else "NAME@VERSION" or a dataset's name.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

from corrow import saved
from corrow.atomic import PathLike, replacing
from corrow.errors import InputError
from corrow.origin import Origin, uncited
from corrow.text_files import read_text

cited: dict[Path, str] = {}  # The URL of each copy that this process has made of a published version.


def sources_of(given: Any) -> tuple[str, ...]:
    """Of a result, stream, table or file, or a list of those. Anything else has none."""
    if isinstance(given, list | tuple):  # It may have a million pairs of run and event.
        others = (each for each in given if not isinstance(each, list | tuple))
        return tuple(source for each in others for source in sources_of(each))
    if isinstance(given, str | os.PathLike):
        path = saved.file_of(given)
        with suppress(InputError):  # The file's reader has its own words for that.
            if saved.names_its_origin(path):
                return (*saved.read_origin(path).sources, *sources_beside(path))
        return sources_beside(path)
    origin = own if isinstance(own := getattr(given, "origin", None), Origin) else saved.origin_of(given)
    return origin.sources if origin else ()


def sources_beside(path: PathLike) -> tuple[str, ...]:
    """Those that the file's own bytes don't name."""
    url, note = cited.get(Path(path)), _note_of(path)
    return (*([url] if url else ()), *(read_text(note).split() if os.path.isfile(note) else ()))


def note_sources(path: PathLike, sources: Iterable[str]) -> None:
    """For a file that has no place for them. The file may be edited, so none is cited."""
    with replacing(_note_of(path)) as draft:
        draft.write_text("".join(f"{each}\n" for each in dict.fromkeys(map(uncited, sources))))


def _note_of(path: PathLike) -> str:
    return f"{os.fspath(path)}.sources"
