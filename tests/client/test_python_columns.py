"""A column from Python keeps each of its values exactly, or is refused by name. No cluster is needed."""

import array
import datetime
import random
from decimal import Decimal

import awkward as ak
import corrow
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from tests.client.samples import T0
from tests.client.test_sources import read, refused_columns

FORMS = [list, tuple, iter, lambda values: pd.Series(values, dtype=object), lambda values: objects(values)]
PULSES = [np.array([100, 2047, -5], np.int16), np.array([7, 8], np.int16)]


def objects(values):
    cells = np.empty(len(values), object)
    cells[:] = values
    return cells


def loaded(values):
    """Times are in nanoseconds."""
    column = read({"a": values})["a"]
    if pa.types.is_timestamp(column.type):
        column = column.cast(pa.timestamp("ns", "UTC")).cast(pa.int64())
    return column.to_pylist()


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("empty", [np.array([]), np.array([], np.int64), [], ()])
def test_an_empty_waveform_leaves_the_others_alone(form, empty):
    found = read({"raw": form([empty, PULSES[0], None, empty, PULSES[1]])})["raw"].to_pylist()
    assert found == [b"", PULSES[0].tobytes(), None, b"", PULSES[1].tobytes()]
    assert read({"raw": form([empty, None])})["raw"].to_pylist() == [b"", None]


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("odd", [np.array([1], np.int32), [1], [0.5], b"ab"])
def test_no_waveform_changes_the_type_of_another(form, odd):
    assert refused_columns({"raw": form([*PULSES, odd])}) == ["raw"]


@pytest.mark.parametrize("rows", [slice(2, 5), slice(1, None, 2), [4, 3, 0]])
def test_part_of_an_awkward_array_keeps_its_own_waveforms(rows):
    waveforms = ak.mask(ak.Array([[index] * (index + 1) for index in range(6)]), np.arange(6) != 3)
    part = ak.Array({"raw": waveforms})[rows]
    assert read(part)["raw"].to_pylist() == [each and np.array(each).tobytes() for each in part.raw.tolist()]


def test_bytes_in_pandas_keep_their_zeros():
    records = [b"\1\0\2\0", b"\0\0\0\3"]
    assert read({"raw": pd.Series(np.frombuffer(b"".join(records), "S4"))})["raw"].to_pylist() == records


NANOS = [T0, T0 + 333]
DAY = 1_767_225_600 * 10**9


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (
            [pd.Timestamp(NANOS[0], tz="UTC"), pd.Timestamp(NANOS[1], tz="Europe/Paris"), pd.NaT],
            [*NANOS, None],
        ),
        ([np.datetime64(DAY // 10**9, "s"), np.datetime64(T0, "ns"), np.datetime64("NaT")], [DAY, T0, None]),
        ([datetime.date(2026, 1, 1), datetime.datetime(2026, 1, 1, 0, 0, 1)], [DAY, DAY + 10**9]),
        ([datetime.timedelta(seconds=1), pd.Timedelta(40, "ns"), np.timedelta64(2, "8ns")], [10**9, 40, 16]),
        ([np.float16(1.5), 0, np.float16(0.75)], [1.5, 0, 0.75]),
    ],
)
def test_objects_keep_their_values(form, values, expected):
    assert loaded(form(values)) == expected


def test_members_of_records_keep_their_values():
    found = read(
        {"a": [{"dt": pd.Timedelta(1, "ns"), "q": np.float16(1.5)}, {"dt": pd.Timedelta(0), "q": 2}]}
    )
    assert found.to_pydict() == {"a_dt": [1, 0], "a_q": [1.5, 2]}


@pytest.mark.parametrize("form", [np.asarray, ak.Array])
def test_numpys_times_keep_their_units(form):
    assert loaded(form(np.array([1, "NaT", 3], "timedelta64[8ns]"))) == [8, None, 24]
    days = np.array(["2026-01-01", "2026-01-02"], "datetime64[D]")
    assert loaded(form(days)) == [DAY, DAY + 86_400 * 10**9]
    assert refused_columns({"a": form(np.array([2**62], "timedelta64[8ns]"))}) == ["a"]


NUMBERS = [0, -3, 2**53 + 1, 2**63, True, 0.1, 1e300, Decimal("0.1"), np.float16(1.5), np.float32(0.1)]
NUMBERS += [
    np.int8(-7),
    np.uint8(200),
    np.int32(2**24 + 1),
    np.uint64(2**64 - 1),
    np.int64(-(2**60) - 1),
    None,
]


@pytest.mark.parametrize("seed", range(20))
def test_any_mixture_of_numbers_is_exact_or_refused(seed):
    rng, accepted = random.Random(seed), 0
    for _ in range(50):
        values = rng.choices(NUMBERS, k=rng.randint(1, 3))
        try:
            found = loaded(rng.choice(FORMS)(values))
        except corrow.InputError as error:
            assert "--skip a" in str(error)
            continue
        assert found == [value.item() if isinstance(value, np.generic) else value for value in values]
        accepted += 1
    assert accepted > 20


def test_labels_are_no_values():
    frame = pd.DataFrame({"t": [10, 20], "energy": [5.0, 6.0]}, index=[7, 3])
    assert read(frame.to_dict()).to_pydict() == frame.to_dict("list")
    assert refused_columns({"a": {1, 2}, "b": frame.set_axis([0, 1], axis=1)}) == ["a", "b"]


@pytest.mark.parametrize("form", [pd.Series, dict])
def test_columns_must_agree_on_the_order_of_their_rows(form):
    first, second = pd.Series([1, 2, 3]), pd.Series([6.0, 4.0, 5.0])
    assert read({"a": first, "b": form(second)}).to_pydict() == {"a": [1, 2, 3], "b": [6, 4, 5]}
    with pytest.raises(corrow.InputError, match="'a' and 'b' have different indexes"):
        read({"a": first, "c": [0] * 3, "b": form(second.sort_values())})


@pytest.mark.parametrize(
    "form",
    [
        dict,
        pa.table,
        pl.DataFrame,
        lambda columns: pd.DataFrame(columns, copy=False),
        lambda columns: pa.table(columns).to_pandas(types_mapper=pd.ArrowDtype),
        lambda columns: ak.zip(columns, depth_limit=1),
    ],
)
def test_a_generator_may_fill_one_buffer_again(form):
    def refilled(form):
        buffer = np.zeros(2, np.int64)
        for number in range(3):
            buffer[:] = number
            yield form({"a": buffer})

    assert read(refilled(form))["a"].to_pylist() == [0, 0, 1, 1, 2, 2]
    stream = pa.RecordBatchReader.from_batches(pa.schema({"a": pa.int64()}), refilled(pa.record_batch))
    assert read(stream)["a"].to_pylist() == [0, 0, 1, 1, 2, 2]
    records = read(refilled(lambda columns: pd.DataFrame({"raw": [columns["a"]]})))["raw"].to_pylist()
    assert records == [np.full(2, number).tobytes() for number in range(3)]


def test_a_table_from_a_generator_is_read_as_any_other():
    waveforms = pl.DataFrame({"raw": pl.Series(PULSES, dtype=pl.Object)})
    assert refused_columns(iter([waveforms])) == ["raw"]
    masked = np.ma.array([1, -999], object, mask=[False, True])
    assert read(iter([{"a": masked}]))["a"].to_pylist() == [1, None]
    frame = pd.DataFrame(
        {"a": pd.array([1, None], "Int64"), "b": pd.Categorical([3, 4])}, pd.Index([7, 8], name="c")
    )
    assert read(iter([frame])) == read(frame)


def test_a_generator_may_fill_an_array_of_the_standard_library_again():
    def refilled():
        buffer = array.array("q", [0])
        for buffer[0] in range(3):
            yield {"a": buffer}

    assert read(refilled())["a"].to_pylist() == [0, 1, 2]


def test_lazy_columns_are_not_taken_for_an_empty_batch_the_second_time(db):
    batch = {"time": iter([T0]), "event": iter([0])}
    with db.open_run(1) as run:
        run.append(batch, until=T0 + 1)
        with pytest.raises(corrow.InputError):
            run.append(batch, until=T0 + 2)
