# A time that is multiplied by a condition on the pair is still rounded (open)

**Found by** the tester of the fixes to searches. 0.6.0 has it too.

**How it showed.** `(delayed.time - delayed.cable) * (dt > 0) + delayed.tof > prompt.time` counted 681 of 1,000 pairs, all of which pass.

**Cause.** [The check](bug-time-less-int64-rounds.md) judges an integer of several events as if they were one. `dt`, the distance and a near's count are then 0, and so is the product.

**Fix.** **None has been tried yet.** A condition or count on several events could be judged at both 0 and 1.

**Test.** tests/search/test_exact_numbers.py: `test_a_time_that_is_multiplied_by_a_condition_on_the_pair_is_not_rounded` is expected to fail.
