# After a failed append, the client's guess of the next start was wrong in five cases

**Found by** a tester, in [the last fix](failed-appends-leave-live-time.md), and the known issue that this left.

**How it showed.** A left-out batch's time was live if an empty batch passed it, if its clock was ahead throughout, or if its end was far and only the cluster knew its times: 67 Hz for 100.
A batch that came again without a stray early event lost its time up to its first event. And the made-up `since` let three hours through.

**Cause.** The client compared the first and last times of batches, which are just what is wrong in a refused one, and tried one `since` after another.

**Fix.** Two questions are now apart. The client decides whether a batch brings a failed one: it has events, and the same `until` or its first rows. One that lacks its last rows leaves those pending, and one that would span a left-out batch is refused. It sends the end of the others as `left_out`.
The node, which knows the times, starts recording there or at the first new event, whichever is earlier. The limit of an hour still applies.

**Wrong at first.** Any one shared time counted as bringing the batch. A second tester dropped a batch whose last event rightly began the next, and its second was live.

**Cost.** A new key of `append`, which a node of 0.9.0 ignores, so there the time is live as it was in 0.9.0. After a failed batch whose end was too late, the time up to the next event is off, as in a resumed run.

**Test.** tests/client/test_going_on.py: `test_a_refused_batch_is_off_whatever_was_wrong_with_it`, and the two after it.
