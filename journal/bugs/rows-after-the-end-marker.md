# Rows after an upload's end marker are dropped, and the call ends well

A known issue of programs that use Flight themselves, such as one that sends the marker after each batch. Open: a second fix, `a375613a`, was undone too.

**Cause.** A node read nothing after the marker. It can't wait for the stream's end, since 0.7.0 lets a program read to the call's end before it closes its side.

| Tried | |
|---|---|
| Read to the stream's end, after the answer | [Undone](flaws-in-the-clients-fixes.md) (Y1): such a program hung |
| Leave late rows to fail in the client | A wrong guess. Arrow's client drops a write in silence once the call has ended well |
| Look for 10 ms, before the answer | It caught 200 of 200 small batches, and none of 20 large ones. gRPC lets only 4 MiB come unasked |
| Look before the answer, and after it for as long again as the call has taken, up to 5 s | Built. It caught 200 of 200, and 20 of 20 batches of 24 MB that followed their like |

gRPC's blocking streams have no read that gives up, so that fix used its C interface.

**Its cost.** No answer waited, and nor did a client that closes its side. One that reads on without closing took 48 ms for a dry run of one row, where one that closes took 32.

**What has no fix.** A program that pauses after the marker looks the same as one that waits for the call's end. That end must come, and rows sent after it reach no node. With pauses of up to 30 ms after such a dry run, 89 of 200 were missed.
So can a batch be that is far larger than all before it.

**Why it was undone.** Its tester found no crash or leak in 8,500 appends, but two new bugs. A program that reads to the call's end before it closes, as 0.7.0's manual allows, took twice as long: a saved load of 4 s timed out at a deadline of 7.5 s.
And the error came after the commit, though an error of kind `input` promises that nothing changed. So it harmed programs that keep the protocol, to warn only some of those that don't.

**Test.** `test_rows_after_the_end_marker_fail_the_call` in `tests/ingest/test_plain_flight.py`, which is expected to fail.
