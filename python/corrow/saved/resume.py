"""Resuming a file of raw records. A half-written file can't be continued, but its records can be copied."""

import glob
import os
from collections.abc import Callable, Iterator
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import Self

import pyarrow as pa

from corrow import fetch

_WORTH_KEEPING_BYTES = 16 << 20
_COUNT_BYTES, _DIGEST_BYTES = 8, 16


def _label(addresses: pa.Array) -> bytes:
    """Says which records a draft is for. Their lengths and checksums may well be those of others."""
    digest = blake2b(fetch.fields_or_zeros(addresses).tobytes(), digest_size=_DIGEST_BYTES).digest()
    return len(addresses).to_bytes(_COUNT_BYTES, "little") + digest


def _label_file(draft: Path) -> Path:
    return draft.with_suffix(".label")


class Leftover:
    """`.NAME.resume`, the longest draft of an earlier try. If the block fails, `draft` may become it.

    It ends in its label. While a draft is being written, the label lies beside it.
    """

    def __init__(self, path: Path, draft: Path) -> None:
        self._file = path.with_name(f".{path.name}.resume")
        self._draft = draft
        # A program that is killed leaves its draft where `replacing` made it.
        self._drafts = f".{glob.escape(path.name)}.{'[0-9a-f]' * 8}.tmp"

    def __enter__(self) -> Self:
        for abandoned in set(self._draft.parent.glob(self._drafts)) - {self._draft}:
            self._keep_if_longer(abandoned)
            with suppress(OSError):
                abandoned.unlink()
                _label_file(abandoned).unlink()
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        if kind is not None:
            self._keep_if_longer(self._draft)
        _label_file(self._draft).unlink(missing_ok=True)

    def records(
        self,
        read_draft: Callable[[Path, pa.Array], Iterator[pa.Array]],
        addresses: pa.Array,
        described: Callable[[pa.Array], pa.Array],
    ) -> Iterator[pa.RecordBatch]:
        """Yields its records, if it was for these addresses or their first, as far as they are undamaged.

        Then it deletes it. `described` gives addresses their records' own lengths and checksums.
        """
        _label_file(self._draft).write_bytes(_label(addresses))
        if not self._file.exists():
            return
        expected = described(addresses)  # If the cluster is away, the file must stay.
        with suppress(Exception):  # Whatever a reader makes of a torn file, the rest can be fetched.
            with self._file.open("rb") as file:
                file.seek(-_COUNT_BYTES - _DIGEST_BYTES, os.SEEK_END)
                label = file.read()
            addresses = addresses[: int.from_bytes(label[:_COUNT_BYTES], "little")]
            if label != _label(addresses):
                raise LookupError
            addresses = expected[: len(addresses)]
            for records in read_draft(self._file, addresses):
                asked, addresses = addresses[: len(records)], addresses[len(records) :]
                present = records.filter(asked.is_valid()) if asked.null_count else records
                if not fetch.Wanted.of(asked).met_by(present):
                    break
                yield fetch.spread(asked, present)
        self._file.unlink(missing_ok=True)

    def _keep_if_longer(self, draft: Path) -> None:
        with suppress(OSError):
            if draft.stat().st_size <= (
                self._file.stat().st_size if self._file.exists() else _WORTH_KEEPING_BYTES
            ):
                return
            label = _label_file(draft).read_bytes()
            _label_file(draft).unlink()
            with draft.open("r+b", buffering=0) as file:
                end = file.seek(0, os.SEEK_END)
                with suppress(OSError):
                    file.write(label)
                if file.tell() < end + len(label):  # The disk is full.
                    file.seek(-len(label), os.SEEK_END)
                    file.write(label)
            draft.replace(self._file)
