# A saved summary lost its options when searched again

**Found by** the tester of leads.

**How it showed.** A histogram lost its weight, and `--rates` of a saved live time lost `max_silence`.

**Cause.** An absent `--weight` was given as None, and saved options counted only for the same output.

**Fix.** Saved options hold wherever the new output takes them, and only options that were given replace them.

**Cost.** None.

**Test.** tests/client/test_saved_searches.py: `test_a_saved_summary_keeps_its_options`.
