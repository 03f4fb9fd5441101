# The id of a batch that a restore had lost answered with other rows

**Found by** the restore fixer, in the code.

**How it showed.** A restore gave up a batch that ended at 30. The writer went on with one that ended at 40. The lost batch's id was then accepted, and gave the new batch's rows.

**Cause.** An id names the last appender whose first batch ends by its watermark. Within the new appender's first batch that is still the old one.

**Fix.** An appender also records the watermark before its first batch. No id with a watermark between the two can be of this history, so it is refused.

**Cost.** Nine bytes for each appender, which 0.6.0 keeps and ignores. A run that went on under an earlier release keeps the flaw.

**Test.** `LastBatches.TheIdOfOneThatWasGivenUpIsRefusedWithinALongerBatch`.
