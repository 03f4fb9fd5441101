# A sweep and a comparison could not be saved

**Found by** a tester. Each was computed, and then `save` failed.

**Cause.** The sweep was read with braces still in `events`, `runs` or `times`. Arrow does not join bools or long integers with floats.

**Fix.** Such a sweep is saved as a list of searches. A retyped column becomes a number that holds all its values, or else text.

**Tests.** `test_a_sweep_of_scopes_is_saved` and `test_a_comparison_across_a_new_type_is_saved`.
