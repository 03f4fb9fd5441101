# Rows after an upload's end marker were dropped, and the call ended well

A known issue of programs that use Flight themselves, such as one that sends the marker after each batch. Mostly fixed.

**Cause.** A node read nothing after the marker. It can't wait for the stream's end, since 0.7.0 lets a program read to the call's end before it closes its side.

| Tried | |
|---|---|
| Read to the stream's end, after the answer | [Undone](bug-flaws-in-the-clients-fixes.md) (Y1): such a program hung |
| Leave late rows to fail in the client | A wrong guess. Arrow's client drops a write in silence once the call has ended well |
| Look for 10 ms, before the answer | It caught 200 of 200 small batches, and none of 20 large ones. gRPC lets only 4 MiB come unasked |
| Look before the answer, and after it for as long again as the call has taken, up to 5 s | Chosen. It caught 200 of 200, and 20 of 20 batches of 24 MB that followed their like |

gRPC's blocking streams have no read that gives up, so `TimedRead` uses its C interface.

**Cost.** No answer waits, and nor does a client that closes its side. One that reads on without closing took 48 ms for a dry run of one row, where one that closes took 32.

**What has no fix.** A program that pauses after the marker looks the same as one that waits for the call's end. That end must come, and rows sent after it reach no node. With pauses of up to 30 ms after such a dry run, 89 of 200 were missed.
So can a batch be that is far larger than all before it.

**Tests.** In `tests/ingest/test_plain_flight.py`: `test_rows_after_the_end_marker_fail_the_call`, and `test_rows_after_the_calls_end_fail_in_the_client`, which is expected to fail.
