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

## Units beside a standard column, and lists

Testers of the clients found the first three, and reading the code the others.

| Seen | Cause | Fix |
|---|---|---|
| Under `length_unit = "cm"`, `z = depth` loaded as mm beside an `x`, in HDF5 and Arrow | Any standard column of that kind was taken to account for the unit | It also holds for a column that the step scales by under a tenth, or averages. A name like `depth_mm` keeps out |
| `"MeV, ns, mm, rad"` on four columns was refused | A list as long as the table went by place | It goes by kind if by place two standard columns lack their kind, and in some order all fit |
| With `--skip`, or pandas' index, keV in a list loaded as MeV | The list was held against the chosen columns | It is held against the file's own |
| So they did from a list of another length | It was ignored | It holds as in the first row, unless it has two units of that kind |
| `x = pos_0` was refused as a time | A table's units of three kinds passed for those of a vector's elements | They don't |

Holding the unit to every column, as when no standard one is there, would have refused `z = drift * 1.6`, which 0.7.0 loads rightly. So `z = depth * 2` still passes.

**Cost.** An unscaled column in mm beside an `x` in cm needs `* 1 mm`.

**Test.** `tests/client/test_units_of_tables.py`.

## A count read as the end of a range

Under `run remark`, `4100 - 5000 events` was the runs 4100 to 5000, also in 0.7.0. It is now refused if a plural or a unit follows the number.
The first try refused every spaced range with a remark, but 0.7.0 reads `4100 - 4102 calibration source` rightly. So a count of something in another language is still a range, which an expected failure in `test_run_lists.py` shows.

`# Bad runs (removed)` above the first run no longer refuses the list, unless another heading follows. Further down it still does, since the bad runs may be those below it.
