"""Cuts a CSV file into blocks of whole rows, and refuses lines that Arrow would join or mistake for rows."""

import re
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from corrow.errors import InputError
from corrow.sources.csv_layout import Layout, may_head_another_table
from corrow.sources.source import COMPRESSIONS

MISSING = ["", "NA", "N/A", "n/a", "#N/A", "NULL", "null", "None"]
_LAST_BYTES = 1 << 16
_LONGEST_ROW = 4 << 20
_COMMENT = rb"#(?!N/A|[A-Z/0]+[!?])[^\r\n]*"  # But not a spreadsheet's #N/A or #REF!.
_STRAY_QUOTE = 'remove the stray quote, or write the cell in quotes with each " doubled'


def open_bytes(path: Path) -> pa.NativeFile:
    return pa.input_stream(str(path), COMPRESSIONS.get(path.suffix.lower()))


def finds(block: pa.Buffer, pattern: bytes) -> bool:
    """Without a copy, and without Python's lock. A pattern that starts with a fixed byte is fastest."""
    offsets = pa.array([0, len(block)], pa.int32()).buffers()[1]
    whole = pa.Array.from_buffers(pa.binary(), 1, [None, offsets, block])
    return bool(pc.match_substring_regex(whole, pattern)[0].as_py())


def may_have_joined_lines(block: pa.Buffer, rows: int) -> bool:
    """Once a block is split into `rows`, counting its lines is quicker than following its quotes."""
    if not finds(block, b'"'):
        return False
    codes = np.frombuffer(block, np.uint8)
    room = np.frombuffer(pa.allocate_buffer(len(block)), bool)  # Arrow's pool spares the page faults.
    feeds = np.equal(codes, ord("\n"), out=room)
    lone_returns = np.count_nonzero((codes[:-1] == ord("\r")) > feeds[1:]) if finds(block, b"\r") else 0
    return bool(np.count_nonzero(feeds) + lone_returns + (codes[-1] == ord("\r")) != rows)


class Lines:
    """The part of a file below its header. A row is one line, unless a cell in quotes has more."""

    def __init__(self, path: Path, start: int, layout: Layout, on_comment: Callable[[str], None]) -> None:
        self._path, self._start, self._layout, self._on_comment = path, start, layout, on_comment
        self._separator = None if layout.aligned else layout.separator.encode()
        marks = rb" \t" if layout.aligned else re.escape(layout.separator.encode())
        quoted, bare = rb'"[^"]*+(?:""[^"]*+)*+"', rb"[^%b\r\n]*+" % marks
        cell = rb'(?:%b|(?!"))%b' % (quoted, bare)
        row = rb"%b(?:[%b]%b)*+" % (cell, marks, cell)
        self._row = re.compile(rb"(?:(%b)|%b)[\r\n]" % (_COMMENT, row))
        self._rows = re.compile(rb"(?:(?:%b|%b)[\r\n])*+" % (_COMMENT, row))
        # For Arrow, whose expressions can't look ahead. A quote counts only at the start of a cell.
        plain = rb'(?:(?:"(?:[^"\r\n]|"")*")?(?:[^"%b\r\n][^%b\r\n]*)?)' % (marks, marks)
        self._closed_quotes = rb"\A(?:%b[%b\r\n])*\z" % (plain, marks)
        self._empty = re.compile(
            rb'(?:[%b \t"]|%b)*+' % (marks, b"|".join(re.escape(word.encode()) for word in MISSING if word))
        )

    def blocks(self, size: int) -> Iterator[pa.Buffer]:
        """At least one. Arrow's own streaming reader would split them on a single thread."""
        with open_bytes(self._path) as file:
            file.read(self._start)
            rest = b""
            while True:
                block = pa.allocate_buffer(len(rest) + size)
                room = memoryview(block).cast("B")
                room[: len(rest)] = rest
                if not (more := file.readinto(room[len(rest) :])):
                    break
                block = block[: len(rest) + more]
                if end := self._end_of_rows(block):
                    yield block[:end]
                rest = block[end:].to_pybytes()
                if len(rest) > _LONGEST_ROW:
                    self.checked(pa.py_buffer(rest + b"\n"))
                    raise InputError(f"it has a line of over {_LONGEST_ROW:,} bytes")
            yield pa.py_buffer(rest + b"\n")

    def checked(self, block: pa.Buffer, trust_quotes: bool = False) -> pa.Buffer:
        """The block as Arrow is to split it: with no comments, and single spaces between aligned cells."""
        if np.frombuffer(block, np.uint8).min(initial=1) == 0:
            raise InputError("it has zero bytes among its rows, as a crash leaves them: mend or cut it there")
        commented = finds(block, b"#") and any(finds(block, start + b"#") for start in (b"^", b"\n", b"\r"))
        spans = (
            (commented or not trust_quotes) and finds(block, b'"') and not finds(block, self._closed_quotes)
        )
        if commented or spans:
            block = pa.py_buffer(b"".join(self._kept(block.to_pybytes(), b'[#"]' if spans else b"#")) + b"\n")
        if self._layout.aligned:
            lines = block.to_pybytes().splitlines()
            block = pa.py_buffer(b"\n".join(b" ".join(line.split()) for line in lines) + b"\n")
        return block

    def without_empty_rows(self, block: pa.Buffer) -> pa.Buffer:
        """Of a checked block. A row is empty only if its skipped cells are too."""
        rows = (row[0] for row in self._row.finditer(block.to_pybytes()))
        kept = (row for row in rows if not self._empty.fullmatch(row, 0, len(row) - 1))
        return pa.py_buffer(b"".join(kept) + b"\n")

    def _end_of_rows(self, block: pa.Buffer) -> int:
        """0 if no row ends in it. The last lines nearly always tell, since no row has two full ones."""
        end = len(block)
        for last, before in pairwise(block[max(end - _LAST_BYTES, 0) :].to_pybytes().splitlines(True)[:0:-1]):
            end -= len(last)
            if self._is_full(last) and self._is_full(before):
                return end
        rows = self._rows.match(block.to_pybytes())
        return rows.end() if rows else 0

    def _is_full(self, line: bytes) -> bool:
        """Whether it could be a row by itself."""
        return len(line.split(self._separator)) >= len(self._layout.names)

    def _kept(self, text: bytes, signs: bytes) -> Iterator[bytes]:
        """All but the comments. Only lines with one of the `signs` need a look."""
        start, pattern = 0, re.compile(signs)
        while sign := pattern.search(text, start):
            first = max(start, text.rfind(b"\n", start, sign.start()) + 1)
            first = max(first, text.rfind(b"\r", first, sign.start()) + 1)
            yield text[start:first]
            if not (row := self._row.match(text, first)):
                line = text[first : first + _LAST_BYTES].splitlines()[0]
                raise InputError(f"a quote in the row {_shown(line)} is never closed: {_STRAY_QUOTE}")
            start, lines = row.end(), row[0].splitlines()
            if row[1]:
                self._refuse_if_row(row[1])
                self._on_comment(row[1].decode(errors="replace"))
            elif len(lines) > 1 and sum(map(self._is_full, lines)) > 1:
                raise InputError(
                    f"a quote in the row {_shown(lines[0])} closes only in {_shown(lines[-1])}, "
                    f"which would make {len(lines):,} rows into one: {_STRAY_QUOTE}"
                )
            else:
                yield row[0]
        yield text[start:]

    def _refuse_if_row(self, comment: bytes) -> None:
        cells = comment.split(self._separator)
        width = len(self._layout.names)
        as_wide = len(cells) == width or (len(cells) > width and b'"' in comment)
        if as_wide and any(re.match(rb'[#"\s]*[-+]?[.,]?[0-9]', cell) for cell in cells):
            raise InputError(
                f"the line {_shown(comment)} may be a comment, or a row whose first cell starts with #: "
                "delete the line, or its #"
            )
        if may_head_another_table(comment.decode(errors="replace"), self._layout):
            raise InputError(
                f"the line {_shown(comment)} may be a comment, or the header or units of the rows below it: "
                "delete the line, or save each table in a file of its own"
            )


def _shown(line: bytes) -> str:
    return repr(line[:200].decode(errors="replace"))
