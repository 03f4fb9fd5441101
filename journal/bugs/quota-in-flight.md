# Batches in flight were all saved past the quota

G2 of the list for 0.8, from a test of deleting with `submit`.

**Cause.** The quota was checked when a call arrived, before its predecessors had committed.

**Fix.** The commit checks, and writes the user's `charge/` key as a load does, so live runs in several datasets can't share the same room either.
A recovery may bring back a batch that was stored and never committed. So there is also a check before it is stored, and under a quota no batch is stored ahead of its turn.
One that loses a race with another dataset's between the two checks may still come back in a restore.

**Cost.** Only for users with a quota: submitted batches are stored one after another, and her datasets' commits take turns.

**Test.** `test_batches_in_flight_stop_with_the_one_that_passes_the_quota`, with one writer and with six.
