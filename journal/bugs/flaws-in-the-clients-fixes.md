# Flaws in the fixes of uploads, watches and files

Y1 to Y4. **Found by** a test of those fixes.

| Id | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| Y1 | A program that read an upload's messages to their end hung | The node waited for rows after the end marker, and the client for the node | That fix is undone, since a right program matters more than one that sends the marker early. A limit on the wait would slow each such upload, and still miss late rows | `test_an_upload_ends_before_the_client_closes_its_side` |
| Y2 | A watch of single events missed all late values of the live run | It kept that run's end from the last change of revision | The newest run's end follows the watermark | `test_late_values_of_the_live_run` |
| Y2 | Late pairs before a renumbered run never came | The search goes on only beyond the run that a friend no longer fits | [A look of several spans](watch-misses-changes.md#skipped-and-repeated-with-only-a-warning) | `test_late_values_before_a_renumbered_run` |
| Y3 | `ns (gps)` loaded as Unix time | Any remark after a unit was dropped | Only remarks known to be harmless are | `test_a_remark_may_change_what_a_unit_means` |
| Y3 | `ticks * 16 ns` was refused, and `* 1 ns` advised | A table's `time_unit` was held to whichever column made the time, though another was meant | Such a unit refuses only a column that is not converted at all | `test_a_tables_unit_leaves_other_columns_alone`, `test_a_groups_unit_may_be_another_arrays` |
| Y3 | `time=ns energy=MeV` was refused; units by place raised TypeError | The parsing | Both are read | `test_units_may_be_parted_by_spaces_or_go_by_place` |
| Y3 | `Runs #1, #2,` lost its next line. Runs below `# bad runs: HV trips` counted as good | Each line was judged alone; a colon ended the heading | A list goes on below a last comma. Those headings count | `test_run_lists.py` |
| Y4 | Joined results picked other events | Only runs renumbered since the first part's snapshot were checked | Every run that was ever renumbered is | `test_joined_picks.py` |

**Two refusals, mended later.** One was of [a list of units in another order](units-of-whole-tables.md). The other was of an int32 beside a float32 in what makes `time`: the client sent the integer's width as that of a float. Its test is `test_an_integer_beside_a_narrow_float_is_not_judged_as_one`.

**Cost.** Picks in a run that was ever renumbered are looked up first.
