# One slow clock made `expire` take a young snapshot

D3 of the list for 0.8. A test of deleting found it: after a reprocessing through a node that was a year behind, `expire --older-than "90 d"` freed the version that had been current a moment before.
The suspected twin is real too: one change through a fast node stopped all later expiry until that date.

**Cause.** A change had its own node's date, and `expire` compared that with the median of all.

**Fix.** Before each change its node asks five machines for the time, and takes the middle of the first three that agree, or else the median of five or more. Nodes on one machine count once, now also in the median of all.
If it has neither, the change is made without a date, and ages from the next one that has one. So does one whose date is in the future, or before an earlier date: that is how it shows when most clocks were far off together.

The first fix took the median of however many answered, as `expire` always had. A tester of that fix showed that two wrong clocks win once a node is away.
Now `expire` takes the earlier of the median of all and such an agreed time, and waits if there is none.

| Turned down | Because |
|---|---|
| The median of all nodes for each change | Each of hundreds of loaders would call every node, and `open_run` would wait a second for a silent one in a failover |
| A cached median, carried on by the monotonic clock | It stays wrong for a while after the clocks are set right, and a suspended machine's falls behind |
| Dating changes afterwards, in the background | A new kind of record, which a restore would lose |
| Believing those dates of 0.7.0 that are in order | After a load 100 days ago, a clock that is 95 days slow stores the same bytes as a right one did 95 days ago |

So no date of 0.7.0 counts. What it superseded ages from the first change or `expire --yes` after the upgrade. Space may come back later, but nothing goes early.

**Cost.** One round of five small calls for each change of the run table. Appends make none. It waits a second only if no three answers agree and a node is silent.

**What is left.** Three of five clocks that are wrong together can still age a snapshot: slow ones by no more than the time since the change before or the dataset's last event, and fast ones at the expiry by their error.

## Every use of a wall clock in the server

Found by searching for `system_clock`, `wall_clock`, `clock_gettime`, `gpr_now` and file times.

| Use | With one slow clock | With one fast clock |
|---|---|---|
| A change's date | Expired early. Fixed | Blocked expiry. Fixed |
| The present of `expire` | Harmless | Harmless, but two and a node away expired early. Fixed |
| Times in the future (`writing/present.cc`) | The own clock never refuses: the median does | It lets in a client that is just as fast. See [the lockout](fast-writer-lockout.md) |
| Whether a run's start looks like Unix seconds (`writing/time_unit.cc`) | The client's clock counts if it is later | A start would have to lie in the first weeks of 1970 to be refused |
| A recovery's epoch | It is at least the last one plus 1 | Later ones count on from it. It frees nothing |
| The catalog's generation | A median, and at least the last plus 1 | The same |
| Two timed locks (`key_keeper.cc`, `memos.cc`) | A step back prolongs the wait for a disk that hangs | A step forward ends it early, and the call is repeated |

The epoch and the generation have older tests, in `drawn_restores_test.cc` and `test_restore_clocks.py`. The locks, and a fast clock beside a run's start, are from reading only. The sweepers' grace, abandoned loads, leases, heartbeats, the trust in old accounts and all timeouts use the monotonic clock. Receipts never expire, and certificates have fixed first and last days.

**Tests.** `tests/ingest/test_expiry_clocks.py`: six kinds of change and the expiry itself, through one or two slow or fast nodes. `Removal.ADateByOneNodesClockDoesNotCount` and `Removal.AChangeIsMadeThoughTooFewNodesTellTheTime`.
