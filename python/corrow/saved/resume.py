"""Resuming a file of raw records. A half-written file can't be continued, but its records can be copied."""

import glob
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Self

import pyarrow as pa

from corrow import fetch

_WORTH_KEEPING_BYTES = 16 << 20


class Leftover:
    """`.NAME.resume`, the longest draft of an earlier try. If the block fails, `draft` may become it."""

    def __init__(self, path: Path, draft: Path) -> None:
        self._file = path.with_name(f".{path.name}.resume")
        self._draft = draft
        # A program that is killed leaves its draft where `replacing` made it.
        self._drafts = f".{glob.escape(path.name)}.{'[0-9a-f]' * 8}.tmp"

    def __enter__(self) -> Self:
        for abandoned in set(self._draft.parent.glob(self._drafts)) - {self._draft}:
            with suppress(OSError):
                self._keep_if_longer(abandoned)
                abandoned.unlink()
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        if kind is not None:
            with suppress(OSError):
                self._keep_if_longer(self._draft)

    def records(
        self, read_draft: Callable[[Path, pa.Array], Iterator[pa.Array]], addresses: pa.Array
    ) -> Iterator[pa.RecordBatch]:
        """Yields its records as far as they match the addresses' checksums, and then deletes it."""
        if not self._file.exists():
            return
        with suppress(Exception):  # Whatever a reader makes of a torn file, the rest can be fetched.
            for records in read_draft(self._file, addresses):
                asked, addresses = addresses[: len(records)], addresses[len(records) :]
                present = records.filter(asked.is_valid()) if asked.null_count else records
                if not fetch.Wanted.of(asked).met_by(present):
                    break
                yield fetch.spread(asked, present)
        self._file.unlink(missing_ok=True)

    def _keep_if_longer(self, draft: Path) -> None:
        if draft.stat().st_size > (
            self._file.stat().st_size if self._file.exists() else _WORTH_KEEPING_BYTES
        ):
            draft.replace(self._file)
