# Wrong answers under default settings

Each caveat in docs/ was read for a way to get a wrong result, or lose data, without an error. Each suspicion was first written
as a test. These failed; [time units](time-units.md) and [write-offs](../decisions/repair-brake.md#an-object-that-is-lost-for-good) have their own pages.

| Fault | Now | Not chosen |
|---|---|---|
| A reprocessing without `raw` and with `event = row` gave events the records of others, if a row was dropped or the files were grouped otherwise. | Refused if the run's count or first number changes. `event = row + 0` says that the numbers are right. | Refusing always would break the usual recalibration. Matching by time fails when times are recalibrated. Rows that only change places still pass. |
| An Arrow stream in a list was empty at its second reading, after a CSV file beside it needed a wider type. The load succeeded without its runs. | A stream is read once, at the start. | |
| A masked NumPy record array stored the values beneath its mask. | They are nulls. | |
| A `timedelta64` was cast to nanoseconds, which wraps round, rounds, and takes NaT and months. | Converted in exact fractions, or refused. | |
| `read_result` dropped the null rows of a CSV result with one column. | Empty lines count there. | |
| The status gave 0 B to repair until a holder had measured a new volume: 3 s, or until a dead first holder was down. | It says "not yet measured". | A size in each commit would be exact, but must pass through the whole write path for a figure that only guides. |
| `to_awkward` needed pandas, which the extra `root` lacked. The environment has every package, so no test saw it. | The extra has it, and each extra is tested with all other packages hidden. | |
