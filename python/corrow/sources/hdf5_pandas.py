"""What the numbers mean in an HDF5 table that pandas wrote. pandas' own reader would unpickle."""

import re

import numpy as np
import pyarrow as pa

from corrow.errors import InputError
from corrow.sources.hdf5_file import Node

HOW_TO_SAVE = "save it with to_hdf(..., format='table', data_columns=True), or load the DataFrame in Python"


def is_frame(group: Node) -> bool:
    return group.attribute("pandas_type") is not None


def holds_table(frame: Node) -> bool:
    return str(frame.attribute("pandas_type")).endswith("_table")


def is_bookkeeping(frame: Node, name: str, child: Node | None) -> bool:
    """Any other child is the frame's table, or was saved under a key such as `day1/late`."""
    if child is not None and child.is_group:
        return name == "meta" and not is_frame(child)
    return not holds_table(frame)


def decoded(frame: Node, table: Node, name: str, stored: pa.Array) -> pa.Array:
    """The values of one column of `table`, the child of `frame`."""
    if re.fullmatch(r"values_block_[0-9]+", name):
        raise InputError(f"pandas joined columns into it, without their names: {HOW_TO_SAVE}")
    if str(table.attribute(f"{name}_meta")) == "category":
        categories = frame.child("meta").child(name).child("meta")
        listed = categories.child("table")
        values = listed.read_table(["values"], 0, listed.rows or 0, ["values"])("values")
        codes = stored.to_numpy()
        return decoded(categories, listed, "values", values).take(pa.array(codes, mask=codes < 0))
    kind = str(table.attribute(f"{name}_dtype") or table.attribute(f"{name}_kind"))
    if match := re.match(r"(datetime64|timedelta64)(?:\[(\w+))?", kind):
        times = pa.array(stored.to_numpy().view(np.dtype(f"{match[1]}[{match[2] or 'ns'}]")))
        return times if match[2] else times.cast(pa.int64())  # pandas 2.0 names no unit, whichever it is.
    if kind == "date" or (kind == "integer" and "Vfreq\n" in str(frame.attribute("info"))):
        raise InputError("pandas stored its dates or periods as codes: load the DataFrame in Python")
    return stored
