# After several failed appends, a left-out batch's time was live

**Found by** a tester, in the fix of [B45](b45-dropped-batch-is-live.md).

**How it showed.** `rates` was 25 to 33% too low if the writer sent only the first or the last of several failed batches again, or left out a batch whose `until` was a day ahead.

**Cause.** The next batch tried only the earliest and the latest failed end as its `since`. Any acknowledgement forgot all failed ends, and an end beyond the next `until` was ignored.

**Fix.** The writer remembers each failed batch's extent until a saved batch has passed it. The next batch starts at the latest end before its own events, or at its first event if the failed end was too late.

**Cost.** Where only the cluster can work out the times (`set`, or times that are not integers), the next batch may be uploaded once for each failure. There an end that was too late is still ignored.

**Test.** `test_whichever_failed_batches_are_left_out_are_off` in `tests/client/test_going_on.py`.
