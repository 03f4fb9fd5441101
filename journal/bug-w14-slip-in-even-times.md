# A reprocessing of a pulser run gave every event its neighbour's record

It was known as K10, and the client tester showed it: a run with even times lost its first row, was numbered afresh and had its times corrected.

**Cause.** Only times were compared, and even gaps don't change in a slip.

**Fix.** Stretches of up to 128 events are looked for in each changed column of the stored version. A match at another place is a slip, unless the times or an unchanged column rule that place out. A column that only rises rules nothing out, since it may count the rows.

This session's tester of the fixes found that a slip in the last stretch was missed. So stretches of 8 distinct values are tried there too.

**Cost.** A short search in each changed column, for a reprocessing without `raw`. A pulser run in which no unchanged column varies still shows nothing. One whose only such column is shifted on purpose needs `trust_numbers`.

**Test.** `tests/ingest/test_slips.py`.
