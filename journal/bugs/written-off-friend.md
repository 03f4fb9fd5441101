# A friend's run could not be stored again after a write-off

V7 of the list for 0.8. A test of the operator's tools found it. 0.7.0 has it too.

**How it showed.** `add_columns` with all values and `replace=True` was a conflict. It advised a reprocessing, which a friend refuses.

**Cause.** The merge read every earlier part that the call overlaps. The search for types that 0.7.0 did not record read lost parts too, even those of other runs.

**Fix.** A run with a lost part starts afresh if the call replaces all columns, has as many events as the run had, spans the lost parts' numbers, and leaves out no value that can still be read.
Any other call merges as before, and where it needs the lost part the message now says what to do for a friend.

Taking just the lost parts off the list was rejected: values that they had replaced would come back, and one corrected value would turn a refused search into a wrong count.

**Limit.** Which events a lost part had is unknown, so as many other events in the same range pass for all of them.

**Test.** `test_a_run_that_is_written_off_is_added_again` in `tests/friends/test_adding_again.py`.
