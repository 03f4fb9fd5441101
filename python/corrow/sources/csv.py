"""CSV files as people save them. Arrow splits the cells and parses the numbers.

Arrow's own guess at types would turn a 64-bit mask into a float, and holds only for the first block. So each
column takes the first of _TYPES that holds all its values, and cells that Arrow refuses, or may have wrapped
or rounded, are read as text. Every block is held to the same rules as the first.
"""

import os
import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from decimal import Decimal, InvalidOperation
from functools import partial
from itertools import islice
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from corrow import workers
from corrow.errors import InputError
from corrow.sources.csv_layout import Layout, find_layout
from corrow.sources.csv_lines import MISSING, Lines, finds, may_have_joined_lines, open_bytes
from corrow.sources.faults import refusal, try_each
from corrow.sources.remarks import Remarks
from corrow.sources.source import COMPRESSIONS, ReadOptions, Source, WidenedError
from corrow.sources.units import Stated
from corrow.text_files import CUT_SHORT

_TYPES = (pa.int64(), pa.uint64(), pa.float64(), pa.bool_())
# For what a step reads. A float would lose the nanoseconds of decimal seconds.
_EXACT_TYPES = (pa.int64(), pa.uint64(), pa.decimal256(76, 38), pa.float64(), pa.bool_())
_FLOATS = ("energy", "x", "y", "z")
_HEAD_BYTES = 1 << 16
_FIRST_CELLS = 16
_TYPICAL_CELLS = 4096
_BLOCK_BYTES = 4 << 20
_MOST_BLOCKS_AT_ONCE = 12
_EXACT_IN_FLOAT = 2.0**53  # Every whole number below it is.
_LIKE_A_NUMBER = r"^\s*[-+\x{2212}]?[0-9.,'\p{Zs}]+([eE][-+]?[0-9]+)?\s*$"
_WITH_EXPONENT = (
    r"^\s*-?[0-9]([.,][0-9]+)?[eE]\+?(0?[0-9]|1[0-4])\s*$"  # Too small to lose digits as a float.
)
_ROUND_FROM_R = r"^-?[0-9](\.[0-9]{0,3}[1-9])?e"  # C and spreadsheets round to six digits, or write `E`.
_MAYBE_THOUSANDS = r"^\s*[-+]?[1-9][0-9]{0,2},[0-9]{3}\s*$"


def open_file(path: Path, _part: str, options: ReadOptions) -> list[Source]:
    with open_bytes(path) as file:
        head = file.read(_HEAD_BYTES)
    lines = head.splitlines(keepends=True)[: -1 if len(head) == _HEAD_BYTES else None]
    texts = [line.decode("utf-8-sig", "replace").rstrip("\r\n") for line in lines]
    layout = find_layout(texts, options.inputs())
    spellings = {name: [heading.strip()] for name, heading in zip(layout.names, layout.headings, strict=True)}
    names = options.choose((name for name in layout.names if name and name not in layout.blank), spellings)
    blank = [name for name in layout.blank if not options.columns and not options.skips(name)]
    layout = replace(layout, blank=blank)
    *titles, header = texts[: layout.lines_before_data]
    remarks = Remarks()

    def note(comment: str) -> None:
        if comment != header:  # NumPy repeats it when it appends.
            remarks.add(comment)

    asides = (re.sub("^.*?(#|//|$)", "", heading) for heading in layout.headings[1:][-1:])
    for title in (*titles, layout.comment, *asides):
        note(title)
    body = Lines(path, sum(map(len, lines[: layout.lines_before_data])), layout, note)

    def split(block: pa.Buffer, schema: pa.Schema) -> pa.RecordBatch:
        _refuse_empty_cells(block, body, layout, [name for name in names if name in options.filled()])
        rows = _split(block, layout, schema)
        if all(column.null_count for column in rows.columns):
            return _split(body.without_empty_rows(block), layout, schema)
        return rows

    as_text = pa.schema((name, pa.string()) for name in names)
    halves = islice(body.blocks(_BLOCK_BYTES // 2), 2)  # A last line may come apart.
    sample = split(body.checked(pa.py_buffer(b"".join(halves))), as_text)
    _refuse_units(sample)
    cells = _Cells(str(path), options, options.decimal or _decimal_mark(sample))
    schema = pa.schema((name, cells.first_type(name, sample[name])) for name in names)
    stated = {name: Stated.by_heading(spellings[name][0]) for name in names}
    # Arrow's CSV reader has no decimals of this width. A column of huge floats would be split twice.
    direct = pa.schema(
        as_text.field(field.name)
        if pa.types.is_decimal(field.type) or cells.has_huge_floats(sample[field.name], field.type)
        else field
        for field in schema
    )

    def parse(block: pa.Buffer) -> pa.RecordBatch:
        if cells.decimal == ".":
            with suppress(InputError):  # Most blocks are clean, and need no detour through text.
                rows = split(body.checked(block, trust_quotes=True), direct)
                if may_have_joined_lines(block, len(rows)):
                    body.checked(block)
                if not _may_be_inexact(rows, block):
                    return cells.parse(rows, schema)
        return cells.parse(split(body.checked(block), as_text), schema)

    def batches() -> Iterator[pa.RecordBatch]:
        tasks = (partial(parse, block) for block in body.blocks(_BLOCK_BYTES))
        at_once = min(pa.cpu_count() + 2, _MOST_BLOCKS_AT_ONCE)
        yield from workers.in_order(tasks, at_once, at_first=at_once)

    return [Source(str(path), schema, None, batches, warning=_warning(path), remarks=remarks, stated=stated)]


def _refuse_empty_cells(block: pa.Buffer, body: Lines, layout: Layout, names: list[str]) -> None:
    def has_one(block: pa.Buffer, name: str) -> bool:
        cells = _split(block, layout, pa.schema({name: pa.string()}), missing=[])[name]
        return bool(pc.any(pc.match_substring_regex(cells, r"^\s*(#N/A)?\s*$")).as_py())

    for name in names:
        if has_one(block, name) and has_one(body.without_empty_rows(block), name):
            raise refusal({name: "it has an empty cell, or #N/A: fill it in, or write NaN for no value"})


def _warning(path: Path) -> str:
    """Many finished files end so too, and nothing tells them apart. A compressed one has a checksum."""
    with path.open("rb") as file:
        file.seek(-1, os.SEEK_END)
        if path.suffix.lower() in COMPRESSIONS or file.read() in b'\r\n"':
            return ""
    return CUT_SHORT


def _split(
    block: pa.Buffer, layout: Layout, schema: pa.Schema, missing: Sequence[str] = MISSING
) -> pa.RecordBatch:
    """The cells of the schema's columns."""
    ragged: list[str] = []

    def on_ragged(row: pyarrow.csv.InvalidRow) -> str:
        if not row.text.strip(f" \t{layout.separator}"):
            return "skip"
        ragged.append(
            f"the row {row.text[:200]!r} has {row.actual_columns} cells, "
            f"and the header {row.expected_columns}"
        )
        return "error"

    reading = pyarrow.csv.ReadOptions(use_threads=False, block_size=len(block) + 1, column_names=layout.names)
    parsing = pyarrow.csv.ParseOptions(delimiter=layout.separator, invalid_row_handler=on_ragged)
    converting = pyarrow.csv.ConvertOptions(
        column_types=pa.schema([*schema, *((name, pa.string()) for name in layout.blank)]),
        include_columns=[*schema.names, *layout.blank],
        null_values=missing,
        strings_can_be_null=True,
    )
    try:
        table = pyarrow.csv.read_csv(pa.BufferReader(block), reading, parsing, converting)
    except pa.ArrowInvalid as error:
        raise InputError(ragged[0] if ragged else str(error)) from None
    if causes := {
        name: f"it has no heading and starts empty, but later holds {value!r}"
        for name in layout.blank
        if (value := pc.max(pc.utf8_trim_whitespace(table[name])).as_py())
    }:
        raise refusal(causes)
    columns = table.drop_columns(layout.blank).columns
    return pa.record_batch(
        [column.chunk(0) if column.num_chunks == 1 else column.combine_chunks() for column in columns], schema
    )


def _is_huge(floats: pa.Array) -> bool:
    return bool(np.fmax.reduce(np.abs(floats.to_numpy(zero_copy_only=False)), initial=0) >= _EXACT_IN_FLOAT)


def _may_be_inexact(rows: pa.RecordBatch, block: pa.Buffer) -> bool:
    """Arrow rounds a whole number to fit a float, and takes the top bit of a hexadecimal one for a sign."""
    return any(column.type == pa.float64() and _is_huge(column) for column in rows.columns) or (
        any(finds(block, letter + b"[89a-fA-F][0-9a-fA-F]{15}") for letter in (b"x", b"X"))
        and any(column.type == pa.int64() and (pc.min(column).as_py() or 0) < 0 for column in rows.columns)
    )


def _refuse_units(sample: pa.RecordBatch) -> None:
    """Passing over them would load centimetres as millimetres."""
    rows = [[cell or "" for cell in row.values()] for row in sample.slice(0, 2).to_pylist()]
    has_number = [
        any(re.match(r"\W*([0-9]|(nan|inf|true|false)$)", cell, re.I) for cell in row) for row in rows
    ]
    if has_number == [False, True] and any(cell.strip() for cell in rows[0]):
        raise InputError(
            f"the row under the header has no numbers: {', '.join(rows[0])}. "
            "If those are units, delete the row, "
            "and convert what is not in ns, MeV and mm, as in --set 'x = x * 1 cm'"
        )


def _may_hold(texts: pa.Array, characters: bytes) -> bool:
    """Spares most columns a regular expression."""
    joined = bytes(texts.buffers()[2] or b"")
    return any(character in joined for character in characters)


def _may_be_long(texts: pa.Array) -> bool:
    """Whether a cell has as many digits as an integer that a float rounds."""
    return (pc.max(pc.binary_length(texts)).as_py() or 0) >= len(str(int(_EXACT_IN_FLOAT)))


def _decimal_mark(sample: pa.RecordBatch) -> str:
    doubtful = None
    for name, column in zip(sample.column_names, sample.columns, strict=True):
        if not _may_hold(column, b","):
            continue
        commas = column.filter(
            pc.match_substring_regex(column, r"^\s*[-+]?[0-9]*,[0-9]+([eE][-+]?[0-9]+)?\s*$")
        )
        if not pc.all(pc.match_substring_regex(commas, _MAYBE_THOUSANDS), min_count=0).as_py():
            return ","
        doubtful = doubtful or (len(commas) and f"{name} holds {commas[0].as_py()!r}")
    if doubtful:
        raise InputError(
            f"{doubtful}, where the comma may mark decimals or thousands: "
            "give --decimal , or save the file without thousands separators"
        )
    return "."


def _whole(name: str, texts: pa.Array) -> pa.Array:
    """Run 7.0 is run 7. Not so a time, where a point means seconds."""
    if name not in ("run", "event", "flags") or not _may_hold(texts, b".,eE"):
        return texts
    found = pc.match_substring_regex(texts, _WITH_EXPONENT).fill_null(False)
    written = pc.replace_substring(pc.utf8_trim_whitespace(texts.filter(found)), ",", ".")
    with suppress(pa.ArrowInvalid):  # Some have a fraction.
        plain = written.cast(pa.float64()).cast(pa.int64()).cast(pa.string())
        digits, length = pc.replace_substring_regex(written, r"\.|[eE].*", ""), pc.binary_length(plain)
        # It was not rounded in printing if it has all its digits, or is R's shorter form of a round number.
        is_short = pc.and_(
            pc.match_substring_regex(written, _ROUND_FROM_R), pc.less(pc.binary_length(written), length)
        )
        is_exact = pc.or_(is_short, pc.greater_equal(pc.binary_length(digits), length))
        texts = pc.replace_with_mask(texts, found, pc.if_else(is_exact, plain, written))
    return pc.replace_substring_regex(texts, r"[.,]00?\s*$", "")


def _is_hexadecimal(texts: pa.Array) -> bool:
    return _may_hold(texts, b"xX") and bool(pc.any(pc.match_substring_regex(texts, r"(?i)^\W*0x")).as_py())


def _are_printed_floats(texts: pa.Array) -> bool:
    """Numbers with an exponent are, unless they have digits that no float64 has."""

    def is_float(text: str) -> bool:
        number = Decimal(text.replace(",", "."))
        return Decimal(f"{float(number):.{len(number.as_tuple().digits)}g}") == number

    if not _may_hold(texts, b"eE"):
        return False
    cells = texts.filter(pc.match_substring_regex(texts, r"[0-9.,][eE]\+?[0-9]"))
    first = (text.as_py() for each in (cells, texts.drop_null()) for text in each[:_TYPICAL_CELLS])
    try:
        return len(cells) > 0 and all(map(is_float, first))
    except InvalidOperation:  # It is refused as no number.
        return False


def _refuse_rounding(texts: pa.Array, floats: pa.Array) -> None:
    """Whole numbers, such as masks, must not lose their last bits because another cell needs a float."""
    whole = pc.match_substring_regex(texts, r"^\D*[0-9]{16,}([.,]0*)?\s*$")
    for text, value in zip(texts.filter(whole).to_pylist(), floats.filter(whole).to_pylist(), strict=True):
        if int(re.findall("[0-9]+", text)[0]) != abs(value):
            raise InputError(
                f"its whole numbers fit neither int64 nor uint64, and a float would round {text.strip()}"
            )


def _parse(texts: pa.Array, kind: pa.DataType) -> pa.Array:
    """Arrow wraps a number round, with no error, if its digits or its power of ten are beyond a decimal."""
    if pa.types.is_decimal(kind):
        sizes = np.abs(texts.cast(pa.float64()).to_numpy(zero_copy_only=False))
        underflows = pc.match_substring_regex(texts.filter(pa.array(sizes == 0)), "[eE][-+]?0*[1-9][0-9]{2}")
        if (
            np.any(sizes >= 10.0 ** (kind.precision - kind.scale))
            or np.any((sizes > 0) & (sizes < 10.0**-kind.scale))
            or pc.any(underflows).as_py()
            or pc.any(pc.greater(pc.binary_length(texts), kind.precision)).as_py()
        ):
            raise pa.ArrowInvalid(f"a number does not fit {kind}")
    return texts.cast(kind)


class _Cells:
    """Turns one file's text into numbers."""

    def __init__(self, file: str, options: ReadOptions, decimal: str) -> None:
        self._file = file
        self._widened = options.widened
        self._exact_inputs, self._time_inputs = options.exact_inputs(), options.time_inputs()
        self._kept_as_read = options.kept_as_read
        self.decimal = decimal

    def first_type(self, name: str, texts: pa.Array) -> pa.DataType:
        """A column is text only if most of it is; text among numbers is a mistake to point out."""
        if known := self._widened.get((self._file, name)):
            return known
        if name == "raw_file" and pc.all(pc.match_substring(texts, "/"), min_count=0).as_py():
            return pa.string()
        if name in _FLOATS or (len(texts) and texts.null_count == len(texts)):
            return pa.float64()
        if _is_hexadecimal(texts):
            return pa.uint64()
        if kind := self._type_for(_whole(name, texts), self._types(name)):
            return pa.float64() if self._needs_floats(name, texts, kind) else kind
        numeric = pc.sum(pc.match_substring_regex(texts, _LIKE_A_NUMBER)).as_py()
        return pa.float64() if 2 * numeric >= len(texts) - texts.null_count else pa.string()

    def has_huge_floats(self, texts: pa.Array, kind: pa.DataType) -> bool:
        floats = self._cast(texts[:_TYPICAL_CELLS], kind) if kind == pa.float64() else None
        return floats is not None and _is_huge(floats)

    def parse(self, block: pa.RecordBatch, schema: pa.Schema) -> pa.RecordBatch:
        columns, causes = try_each(schema.names, lambda name: self._numbers(block[name], schema.field(name)))
        if causes:
            raise refusal(causes)
        if wider := [name for name, column in columns.items() if column is None]:
            raise WidenedError(f"{self._file}: the type of {', '.join(wider)} changes part way")
        return pa.RecordBatch.from_arrays(list(columns.values()), schema=schema)

    def _numbers(self, texts: pa.Array, field: pa.Field) -> pa.Array | None:
        """None if they need a wider type, which is then noted."""
        if field.type == texts.type:
            return texts
        if self._needs_floats(field.name, texts, field.type):
            self._widened[self._file, field.name] = pa.float64()
            return None
        numbers = self._cast(texts, field.type)
        if (
            numbers is None
            and (numbers := self._cast(whole := _whole(field.name, texts), field.type)) is None
        ):
            self._widened[self._file, field.name] = self._wider(field, whole)
        elif field.type == pa.float64() and _is_huge(numbers):
            _refuse_rounding(texts, numbers)
        elif pa.types.is_decimal(field.type) and self._kept_as_read(field.name) and _may_be_long(texts):
            _refuse_rounding(texts, self._cast(texts, pa.float64()))  # That is how it will be stored.
        return numbers

    def _needs_floats(self, name: str, texts: pa.Array, kind: pa.DataType) -> bool:
        """A decimal would hide the step of a float time. And it has no -0, which `atan2` tells from 0."""
        if not pa.types.is_decimal(kind):
            return False
        if name in self._time_inputs:
            return _are_printed_floats(texts)
        if not _may_hold(texts, b"-"):
            return False
        return bool(pc.any(pc.match_substring_regex(texts, r"^\s*-[0.,]+([eE][-+]?[0-9]+)?\s*$")).as_py())

    def _types(self, name: str) -> tuple[pa.DataType, ...]:
        return _EXACT_TYPES if name in self._exact_inputs else _TYPES

    def _wider(self, field: pa.Field, texts: pa.Array) -> pa.DataType:
        kinds = self._types(field.name)
        wider = kinds[kinds.index(field.type) + 1 : -1]
        if kind := self._type_for(texts, wider):
            return kind
        while len(texts) > 1:
            half = texts[: len(texts) // 2]
            texts = texts[len(half) :] if self._type_for(half, (field.type, *wider)) else half
        mark = " in a file with decimal commas" if self.decimal == "," else ""
        raise InputError(f"{field.name} holds {texts[0].as_py()!r}, which is not a number{mark}")

    def _type_for(self, texts: pa.Array, kinds: tuple[pa.DataType, ...]) -> pa.DataType | None:
        """Arrow casts every cell before it fails, and slowly, so the first few go ahead."""
        tries = (texts[:_FIRST_CELLS], texts)
        return next(
            (kind for kind in kinds if all(self._cast(part, kind) is not None for part in tries)), None
        )

    def _cast(self, texts: pa.Array, kind: pa.DataType) -> pa.Array | None:
        if kind == pa.int64() and _is_hexadecimal(texts):
            return None
        if self.decimal == "," and (kind == pa.float64() or pa.types.is_decimal(kind)):
            texts = pc.replace_substring(pc.replace_substring(texts, ".", "?"), ",", ".")
        try:
            return _parse(texts, kind)
        except pa.ArrowInvalid:
            bare = pc.replace_substring(
                pc.utf8_ltrim(pc.utf8_trim_whitespace(texts), "+"), "\N{MINUS SIGN}", "-"
            )
        missing = pc.match_substring_regex(bare, "(?i)^(-?nan)?$" if pa.types.is_decimal(kind) else "^$")
        try:
            return _parse(pc.if_else(missing, None, bare), kind)
        except pa.ArrowInvalid:
            return None
