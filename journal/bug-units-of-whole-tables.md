# Units of a whole table were ignored, and so was a later heading of bad runs

The rest of U7 of the list for 0.8, and two leads. The tester of the fixes to files found them.

| Seen | Cause | Fix |
|---|---|---|
| keV in a DataFrame's `attrs` loaded as MeV | Only its columns were taken | What `attrs` say of units becomes the table's metadata, also for a frame from an iterator |
| So did `edep` under `units = "keV"`, and cm under `length_unit` | A unit held only for a standard column, or the one that it named | It holds for the standard columns of its kind. If there are none, it is shared as in HDF5 |
| Runs below a later `# bad runs` counted as good | Only titles were read | Refused, unless the bad runs are commented out or a heading of good ones follows |

Sharing the unit even beside a standard column would have refused `energy = charge * 0.002` in a table whose `units = "MeV"` plainly means its `energy`.

**Cost.** pandas keeps `attrs` when a column is converted, so a frame with stale ones is refused until they are mended.

**Tests.** `tests/client/test_metadata_units.py`, and the lists of `test_run_list*.py`.

## More of the same

V11 and V12, from a later tester of the clients. These are now read: `attrs` in Arrow's own form of a frame, a `units` that is no JSON, an HDF5 group's units, `Runs #4100, #4101`, and more titles of bad runs.
GPS time is taken with or without its leap seconds, and no advice adds an epoch to a step that already adds over a year.

A group's `start_time` is not asked of a column whose values are dates already.

**Left.** Under `run remark`, `4100 - 5000 events` is a range with a remark, since `4100 - 4102 all fine` has the same form.
