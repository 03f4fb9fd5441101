# Friend trees, clock ticks and unwritten HDF5 values

**Found by** the tester of files, from the known gaps.

**How it showed.** Friends were left out, ticks in Parquet or a table loaded as nanoseconds of 1970, and an array's fill value
loaded as energies.

**Cause.** uproot skips the friends; only three formats were asked for a unit; and only whole chunks are known to be unwritten.

**Fix.** A tree with friends is refused unless `friend_trees` is skipped. Every format is asked for a unit if a dataset's first
times lie before 2002. A value equal to an array's own fill is refused until it is marked as missing or as meant.

**What failed or was turned down.** Reading the tree's full metadata could fail on users' classes, so the class's name is looked
for in its bytes. Taking the fill for NaN would change a default weight of 1. HDF5's default fill, 0, can't be told from data,
which stays a limit.

**Cost.** A simulation that counts from 0 must say `time = time * 1 ns` for a dataset's first load.

**Test.** tests/client/test_root_gaps.py: `test_friends_are_left_out_only_by_request`. tests/client/test_hdf5_meanings.py:
`test_values_that_were_never_written_are_refused`. tests/client/test_whole_files.py:
`test_bare_times_of_1970_need_a_unit_in_every_format`.
