# A reprocessing of a run with one lost segment failed an internal check

**Found by** the fixer of the catalog, in one run of `test_a_write_off_gives_no_partial_answer_and_deletes_nothing`. No release had it.

**How it showed.** A reprocessing without `raw` that corrected times ended in "appended tables have one schema".

**Cause.** The new check for [slips at a run's ends](silent-slips.md) joins the stored rows around each end. The rows that are rebuilt from
the packs for a lost segment have no selection fields. The first guess, that a live run's segments differ in their types, was not the cause.

**Fix.** It joins the columns that all those rows have.

**Cost.** Beside a lost segment, the check goes by the times alone.

**Test.** `LostIndex.TheTimesOfARunThatLostOneOfItsSegmentsCanBeCorrected`.
