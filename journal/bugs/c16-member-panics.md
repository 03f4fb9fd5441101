# A member panicked as it left

**Found by** the tester of known bugs (K20).

**Showed as** "failed to find local ID in cluster members" in a drained voter's log.

**Cause.** etcd runs on for a moment after its own removal, and its node went on asking for its status.

**Fix.** The leader's node stops a member before it takes its seat. A member whose node does not answer can't be stopped, and may still end that way, harmlessly.

The member that died during a repair in [raw-limits.md](../measurements/raw-limits.md) also left a Go stack trace, and came back by itself. A voter that loses its seat does just that, so it may have been this.
Its log is gone, so that can't be shown. No log had a stack trace after six rounds on twelve local nodes under load, in each of which the leader and one more were silent for 15 s.

**Cost.** One more call for each removal.

**Test.** `test_a_member_is_stopped_before_its_seat_is_taken`.
