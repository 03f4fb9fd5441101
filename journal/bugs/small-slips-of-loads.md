# Units beside row numbers, a split run beside other columns, and a frame's columns

**Found by** a tester of files.

| Seen | Cause | Fix |
|---|---|---|
| Under `# units: ns,keV`, a file with pandas' row numbers took `edep * 1 MeV`, so 700 keV loaded as 700 MeV | The list had to have a cell for the column without a heading too | It may have one for just the headed columns |
| If two files of one run differed in a type, a third of another run and other columns was refused as holding that run | One shared run put all files into one upload | Files are then grouped by their columns' names, and a refusal names the groups that share the run |
| `,time`, as pandas writes one column, had "no header" | Over half of a header's cells had to be words | Fewer do if the load reads them all. Not between tabs or spaces, which may be padding |
| `columns=frame.columns` raised a bare ValueError, and `set=5` a TypeError | The list's truth was asked for, and its items' types were not | Any list of texts is taken, and anything else is named |

**Options.** Merging only the groups that share a run would have split loads that were atomic, and stored other types for them than 0.7.0 did.

**Cost.** The loads that were refused take a second dry run.

**Tests.** In `tests/client/test_comment_units.py` and `test_loading.py`: `test_a_list_of_units_may_leave_out_columns_without_a_heading`, `test_files_that_share_a_run_leave_those_with_other_columns_apart` and `test_columns_may_be_those_of_a_frame`. In `test_csv_layouts.py`: `test_half_of_the_columns_may_lack_a_heading`.

## The first mend shifted units

**Found by** a tester of the mend.

**How it showed.** `#,s,ns` over `,sec,sub,nhits` advised `sub * 1 s`, and `# Energy, keV` over `,time,edep` was refused. 0.7.0 loads both.

**Cause.** The number of cells alone decided that a list leaves out the row numbers.

**Fix.** Its first cell must be a unit, which that of row numbers never is. Only columns without a heading at either end may be left out.

**Options.** Undoing the mend would again take `edep * 1 MeV` under `# units: ns,keV`.

**Cost.** A short list like `# units: -,ns,keV` fits in two places, and is not read by place, as in 0.7.0.

**Tests.** `test_a_short_list_of_units_does_not_move_to_other_columns` and `test_a_title_beside_row_numbers_is_no_list_of_units`.
