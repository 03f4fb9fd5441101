# A search whose data lay on hung disks ignored `timeout`

The tester of the leads hung the reads of all three holders. A count with a timeout of 3 s failed after 16 to 33 s.

**Cause.** The gateway's heartbeats kept the client waiting, whether or not any node worked.

**Fix.** A heartbeat says `stalled` once no node has worked on the search, or been busy with others, for 2 s. The client's timeout runs on through those.

**Considered.** Timing out whenever the cursor stands still would end sound searches that queue, or have one long page.

**Cost.** None.

**Test.** `StallTest` in `scatter_test.cc`, and `tests/client/test_long_calls.py`. The fault harness's slow disk can't show it, since it polls, and that counts as work.
