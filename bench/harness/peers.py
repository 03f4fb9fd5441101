"""The engines that Corrow is timed against and checked by. Each has the events in memory beforehand."""

from abc import ABC, abstractmethod
from collections.abc import Iterable

import duckdb
import polars as pl
import pyarrow as pa

from bench.harness import setup
from bench.harness.answers import Times, digest, times_of
from bench.harness.cuts import float32_limit
from bench.harness.searches import Cuts
from bench.harness.selection import Search
from bench.harness.sql_plan import Step, plan


def frame_of(batches: Iterable[pa.RecordBatch]) -> pl.DataFrame:
    """The columns that the peers search. The batches must be in event order."""
    parts = [pl.DataFrame(batch).drop("run", "event", "raw", strict=False) for batch in batches]
    return pl.concat(parts, rechunk=True).with_row_index("nth")


class SqlEngine(ABC):
    """`formulation` counts up to `formulations`. Which is fastest depends on the search, so try them all."""

    name: str
    formulations: int

    def __init__(self, events: pl.DataFrame) -> None:
        self._columns = events.columns

    def answer(self, search: Search, count: bool, formulation: int = 0) -> int | str:
        """The count, or the digest of the rows."""
        table = self._table(search, count, formulation)
        return int(table[0][0].as_py()) if count else digest(times_of(table))

    def times(self, search: Search) -> Times:
        return times_of(self._table(search, False, 0))

    def _table(self, search: Search, count: bool, formulation: int) -> pa.Table:
        return self._execute(plan(search, self._columns, count, formulation % 2 == 1), formulation // 2)

    @abstractmethod
    def _execute(self, steps: list[Step], variant: int) -> pa.Table: ...


class DuckDb(SqlEngine):
    """Variant 1 leaves it to DuckDB which steps to materialize."""

    name = "DuckDB"
    formulations = 4

    def __init__(self, events: pl.DataFrame) -> None:
        super().__init__(events)
        self._connection = duckdb.connect(config={"threads": setup.cores()})
        self._connection.execute("SET enable_progress_bar = false")
        self._connection.from_arrow(events.to_arrow()).create("events")

    def _execute(self, steps: list[Step], variant: int) -> pa.Table:
        kept = "" if variant else "MATERIALIZED"
        named = (
            f"{step.name} AS {kept if step.kept else 'NOT MATERIALIZED'} ({step.sql})" for step in steps[:-1]
        )
        return self._connection.sql(f"WITH {', '.join(named)} {steps[-1].sql}").to_arrow_table()


class Polars(SqlEngine):
    """Variant 0 is the streaming engine, and variant 1 the in-memory one."""

    name = "Polars"
    formulations = 4

    def __init__(self, events: pl.DataFrame) -> None:
        super().__init__(events)
        self._events = events

    def _execute(self, steps: list[Step], variant: int) -> pa.Table:
        def collect(rows: pl.LazyFrame) -> pl.DataFrame:
            return rows.collect(engine="in-memory" if variant else "streaming")

        context = pl.SQLContext(events=self._events)
        for step in steps:
            rows = context.execute(step.sql)
            context.register(step.name, collect(rows) if step.kept else rows)
        return collect(rows).to_arrow()


class PolarsByHand:
    """Counting written for Polars alone, which takes about a quarter less time than the general plan.

    It knows neither vetoes nor a volume cut.
    """

    name = "Polars, by hand"

    def __init__(self, events: pl.DataFrame) -> None:
        self._events = events.select("time", "energy", "x", "y", "z")

    def count(self, cuts: Cuts) -> int:
        def band(low: float, high: float) -> pl.Expr:
            return pl.col("energy").is_between(float32_limit(low, True), float32_limit(high, False))

        def squared_distance(kind: type[pl.DataType]) -> pl.Expr:
            x, y, z = ((pl.col(f"{axis}_right").cast(kind) - pl.col(axis).cast(kind)) ** 2 for axis in "xyz")
            return x + y + z

        time = pl.col("time")
        start, end = cuts.window
        wanted = band(min(cuts.prompt[0], cuts.delayed[0]), max(cuts.prompt[1], cuts.delayed[1]))
        events = self._events.lazy().filter(wanted).collect(engine="streaming").lazy()
        prompts = events.filter(band(*cuts.prompt)).with_columns(bucket=time // (end - start))
        delayed = events.filter(band(*cuts.delayed))
        twice = pl.concat(delayed.with_columns(bucket=(time - end) // (end - start) + i) for i in (0, 1))
        later = prompts.join(twice, on="bucket").filter(
            (pl.col("time_right") - time).is_between(max(start, 1), end)
        )
        found = [later.filter(squared_distance(pl.Float32) <= 1.001 * cuts.distance**2)]
        if start == 0:
            tied = events.filter((time == time.shift(1)) | (time == time.shift(-1))).with_row_index()
            ties = tied.filter(band(*cuts.prompt)).join(tied.filter(band(*cuts.delayed)), on="time")
            found.append(ties.filter(pl.col("index_right") > pl.col("index")))
        near = pl.concat(pairs.select("^[xyz](_right)?$") for pairs in found).collect(engine="streaming")
        return len(near.filter(squared_distance(pl.Float64).sqrt() <= cuts.distance))
