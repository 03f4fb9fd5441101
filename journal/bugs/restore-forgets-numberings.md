# A restore forgot vouches and comparisons

From the list for 0.9.0, B37. A friend and a published result were refused after a restore, since the expiry was replayed and the comparison before it was not.

**Cause.** `numbering/` had no notes.

**Fix.** They are `findings` of a change. From level 9 the first node turns the old records into changes too. An expiry fails if it can't save its comparisons.

**Cost.** A search that compares old versions adds a change to the dataset, once for each run.

**Test.** `test_a_restore_changes_no_verdict`, `tests/faults/test_upgraded_numberings.py`, and the last of `tests/formats/test_numberings.py`.
