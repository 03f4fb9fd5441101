# A time that was multiplied by a condition on the pair was still rounded

**Found by** the tester of the fixes to searches. 0.6.0 has it too.

**How it showed.** `(delayed.time - delayed.cable) * (dt > 0) + delayed.tof > prompt.time` counted 681 of 1,000 pairs, all of which pass.

**Cause.** [The check](time-less-int64-rounds.md) judged an integer of several events as if they were one. `dt` and a near's count are then 0, conditions on both members
have one outcome, and so the product was 0. The new test showed a second cause: `(time - cable) * flag` could pass 128 bits by its types if `flag` is an int64. It was then a float already, and nothing was checked.

**Fix.** The integer is judged under each outcome of its conditions, and again with each factor of several events at 1 where it would be 0 (src/search/exact/one_event.h). A comparison and its opposite go together,
so a choice between two times, less a third, stays allowed. Where a product of integers that became a float is a term of a sum, its factors are checked.

**What was turned down.** Checking each product by itself refuses `delayed.time * c + prompt.time * (1 - c) - prompt.time + tof`, which is exact.

**Cost.** Up to 32 scans for such a sum, and two or three as a rule. A sum may be refused for an outcome that no pair has. `time * time + x` is refused, and `time * 1.0 * time + x` is not.

**Test.** tests/search/test_exact_numbers.py: `test_a_time_that_is_multiplied_by_a_condition_on_the_pair_is_not_rounded`, the one after it, and a case of `ROUNDED`.
