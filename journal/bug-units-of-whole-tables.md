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
