"""What uproot leaves unchecked in an RNTuple: its pages' checksums, and arrays that it would misplace."""

from collections.abc import Iterator
from typing import Any

from corrow.errors import InputError
from corrow.extras import require

_CHECKSUM_BYTES = 8


def refuse_late_array(ntuple: Any, name: str) -> None:
    """Before a field that was added part way, uproot pads by entries where it should pad by elements."""
    for column, fields in _columns(ntuple, name):
        if column.first_element_index and any(field.repetition > 1 for field in fields):
            raise InputError(
                "it is a fixed array that was added part way through the file, which uproot misplaces "
                "unless it reads all entries at once: load uproot's arrays() in Python"
            )


def verify_pages(ntuple: Any, name: str, cluster: int) -> None:
    xxhash = require("xxhash", "root")
    links = ntuple.page_link_list[cluster]
    for column, _ in _columns(ntuple, name):
        for page in links[column.idx].pages if column.idx < len(links) else ():
            if not page.has_checksum:
                continue
            start, size = page.locator.offset, page.locator.num_bytes
            stored = ntuple.file.source.chunk(start, start + size + _CHECKSUM_BYTES).raw_data
            if xxhash.xxh3_64_intdigest(stored[:size]) != int.from_bytes(stored[size:].tobytes(), "little"):
                raise InputError(f"its page at byte {start:,} fails its checksum: the file is damaged")


def _columns(ntuple: Any, name: str) -> Iterator[tuple[Any, list[Any]]]:
    """Each column of this top-level field, with the fields from its own up to that."""
    records = ntuple.field_records
    for column in ntuple.column_records:
        path = [column.field_id]
        while (parent := records[path[-1]].parent_field_id) != path[-1]:
            path.append(parent)
        if records[path[-1]].field_name == name:
            yield column, [records[index] for index in path]
