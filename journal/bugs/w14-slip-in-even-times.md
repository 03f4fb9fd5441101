# A reprocessing of a pulser run gave every event its neighbour's record

It was known as K10, and the client tester showed it: a run with even times lost its first row, was numbered afresh and had its times corrected.

**Cause.** Only times were compared, and even gaps don't change in a slip.

**Fix.** Stretches of up to 128 events are looked for in each changed column of the stored version. A match at another place is a slip, unless the times or an unchanged column rule that place out. A column that only rises rules nothing out, since it may count the rows.

This session's tester of the fixes found that a slip in the last stretch was missed. So stretches of 8 distinct values are tried there too.

That still accepted whatever it could not prove wrong: any slip where no unchanged column varies. And the tester of the clients found that a slip of over 256 events in the middle passed, as did one in the last seven events of random times.

**The second fix** turns the default round at the run's ends. A slip comes from events that are lost or gained, so the upload ends before or after the saved run. There the numbers pass only if
every other place for the outermost 128 events is ruled out: by the gaps, by an unchanged column, by a recalibrated one that rises and falls as before, or because it would need a correction 16 times as large.
A correction that breaks within those events, and would go on if the last were its neighbour, is a slip too. A column that stops matching in even times is looked for throughout.

**What is left.** A run that loses as many as it gains, with even times and no column that follows the saved values. A clock corrected by that many pulses sends the very same rows, and refusing both would refuse every
correction of a pulser's clock. A slip together with a correction that cancels it looks like no change at all.

**Cost.** A short search in each changed column, and if times have changed, two reads of up to 768 saved rows for each segment. A pulser run that loses an end, has its clock corrected by over a sixteenth of a pulse and has no telling column needs `trust_numbers`.

**Test.** `tests/ingest/test_slips.py`. The case that is left is expected to fail.
