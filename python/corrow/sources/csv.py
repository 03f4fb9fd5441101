"""CSV files as people save them. Arrow splits the cells and parses the numbers.

Arrow's own guess at types would turn a 64-bit mask into a float, and holds only for the first block. So cells
are read as text, and each column takes the first of _TYPES that holds all its values.
"""

from collections.abc import Iterator
from functools import partial, reduce
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from corrow import workers
from corrow.errors import InputError
from corrow.sources.csv_layout import Layout, find_layout
from corrow.sources.source import ReadOptions, Source, WidenedError

_TYPES = (pa.int64(), pa.uint64(), pa.float64(), pa.bool_())
_FLOATS = ("energy", "x", "y", "z")
_MISSING = ["", "NA", "N/A", "n/a", "#N/A", "NULL", "null", "None"]
_HEAD_BYTES = 1 << 16
_BLOCK_BYTES = 2 << 20
_BLOCKS_AT_ONCE = 6
_LIKE_A_NUMBER = r"^\s*[-+]?[0-9.,' ]+([eE][-+]?[0-9]+)?\s*$"
_MAYBE_THOUSANDS = r"^\s*[-+]?[1-9][0-9]{0,2},[0-9]{3}\s*$"


def open_file(path: Path, _part: str, options: ReadOptions) -> list[Source]:
    with pa.input_stream(str(path)) as file:
        head = file.read(_HEAD_BYTES)
    lines = [line.decode("utf-8-sig", "replace") for line in head.splitlines()]
    layout = find_layout(lines[:-1] if len(head) == _HEAD_BYTES else lines, options.inputs())
    names = options.choose(filter(None, layout.names))
    has_data = len(head) == _HEAD_BYTES or any(line.strip() for line in lines[layout.lines_before_data :])

    def blocks() -> Iterator[pa.RecordBatch]:
        return _text_blocks(path, layout, names) if has_data else iter(())

    sample = next(blocks(), None) or pa.record_batch({name: pa.nulls(0, pa.string()) for name in names})
    cells = _Cells(str(path), options, options.decimal or _decimal_mark(sample))
    schema = pa.schema(
        (name, cells.first_type(name, column)) for name, column in zip(names, sample.columns, strict=True)
    )

    def batches() -> Iterator[pa.RecordBatch]:
        return workers.in_order((partial(cells.parse, block, schema) for block in blocks()), _BLOCKS_AT_ONCE)

    return [Source(str(path), schema, None, batches)]


def _text_blocks(path: Path, layout: Layout, names: list[str]) -> Iterator[pa.RecordBatch]:
    ragged: list[str] = []

    def on_ragged(row: pyarrow.csv.InvalidRow) -> str:
        if not row.text.strip(f" \t{layout.separator}") or row.text.startswith("#"):
            return "skip"
        ragged.append(
            f"the row {row.text!r} has {row.actual_columns} cells, and the header {row.expected_columns}"
        )
        return "error"

    if len(set(names)) < len(names):
        raise InputError(f"it has two columns called {max(names, key=names.count)!r}")
    reading = pyarrow.csv.ReadOptions(
        use_threads=False,
        block_size=_BLOCK_BYTES,
        skip_rows=layout.lines_before_data,
        column_names=layout.names,
    )
    parsing = pyarrow.csv.ParseOptions(delimiter=layout.separator, invalid_row_handler=on_ragged)
    converting = pyarrow.csv.ConvertOptions(
        column_types=dict.fromkeys(names, pa.string()),
        include_columns=names,
        null_values=_MISSING,
        strings_can_be_null=True,
    )
    try:
        with pa.input_stream(str(path)) as file:
            for block in pyarrow.csv.open_csv(file, reading, parsing, converting):
                if all(column.null_count for column in block.columns):
                    block = block.filter(reduce(pc.or_, (column.is_valid() for column in block.columns)))
                if block.num_rows:
                    yield block
    except pa.ArrowInvalid as error:
        raise InputError(ragged[0] if ragged else str(error)) from None


def _decimal_mark(sample: pa.RecordBatch) -> str:
    doubtful = None
    for name, column in zip(sample.column_names, sample.columns, strict=True):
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
    return pc.replace_substring_regex(texts, r"[.,]00?\s*$", "") if name in ("run", "event") else texts


class _Cells:
    """Turns one file's text into numbers."""

    def __init__(self, file: str, options: ReadOptions, decimal: str) -> None:
        self._file = file
        self._widened = options.widened
        self._decimal = decimal

    def first_type(self, name: str, texts: pa.Array) -> pa.DataType:
        """A column is text only if most of it is; text among numbers is a mistake to point out."""
        if known := self._widened.get((self._file, name)):
            return known
        if name in _FLOATS or (len(texts) and texts.null_count == len(texts)):
            return pa.float64()
        if pc.any(pc.match_substring_regex(texts, r"(?i)^\s*0x")).as_py():
            return pa.uint64()
        if kind := self._type_for(_whole(name, texts), _TYPES):
            return kind
        numeric = pc.sum(pc.match_substring_regex(texts, _LIKE_A_NUMBER)).as_py()
        return pa.float64() if 2 * numeric >= len(texts) - texts.null_count else pa.string()

    def parse(self, block: pa.RecordBatch, schema: pa.Schema) -> pa.RecordBatch:
        columns = []
        for field, texts in zip(schema, block.columns, strict=True):
            numbers = texts if field.type == pa.string() else self._cast(texts, field.type)
            if numbers is None and (numbers := self._cast(_whole(field.name, texts), field.type)) is None:
                raise self._misfit(field, texts)
            columns.append(numbers)
        return pa.RecordBatch.from_arrays(columns, schema=schema)

    def _misfit(self, field: pa.Field, texts: pa.Array) -> Exception:
        wider = _TYPES[_TYPES.index(field.type) + 1 : -1]
        if kind := self._type_for(texts, wider):
            self._widened[self._file, field.name] = kind
            return WidenedError(f"{self._file}: {field.name} changes from {field.type} to {kind} part way")
        while len(texts) > 1:
            half = texts[: len(texts) // 2]
            texts = texts[len(half) :] if self._type_for(half, (field.type, *wider)) else half
        mark = " in a file with decimal commas" if self._decimal == "," else ""
        return InputError(f"{field.name} holds {texts[0].as_py()!r}, which is not a number{mark}")

    def _type_for(self, texts: pa.Array, kinds: tuple[pa.DataType, ...]) -> pa.DataType | None:
        return next((kind for kind in kinds if self._cast(texts, kind) is not None), None)

    def _cast(self, texts: pa.Array, kind: pa.DataType) -> pa.Array | None:
        if self._decimal == "," and kind == pa.float64():
            texts = pc.replace_substring(pc.replace_substring(texts, ".", "?"), ",", ".")
        try:
            return texts.cast(kind)
        except pa.ArrowInvalid:
            bare = pc.utf8_ltrim(pc.utf8_trim_whitespace(texts), "+")
        try:
            return pc.if_else(pc.equal(bare, ""), None, bare).cast(kind)
        except pa.ArrowInvalid:
            return None
