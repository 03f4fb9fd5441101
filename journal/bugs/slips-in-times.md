# Intervals and limits that changed a search without a word

| Slip | Cause | Now |
|---|---|---|
| A reversed interval vanished beside a good-run list | The client intersected the two before the cluster saw it | The one reader of intervals refuses it |
| `{"1-3": null, "1": [...]}` selected all of run 1 | The keys' times were united | Keys may overlap only if both are whole runs |
| A start in Unix seconds selected everything | It lies in 1970 | An end in 1970, after its first second, is refused unless events are as early. The client checks before it intersects, which would hide it |
| `dt <= 500 ps`, and bins under 1 ns | Stored times are rounded | Refused, for values that are made only of events' times |

Refusing every fraction of a nanosecond, as `window` does, would also refuse `dt < 1 s / 3` and a sweep's computed limits, for no gain. So it takes a limit under 1 µs, or one written in ps.
Bins of 2.5 ns still hold two and three values in turn, as they would in any histogram of the stored times.

**Tests.** `tests/search/test_scopes.py` and `test_fine_times.py`.
