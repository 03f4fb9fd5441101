# A null was true in a condition

E1 of the list for 0.8. A test of searches found it.

**How it showed.** `not mu_showering` dropped every pair without a muon: 98 of 99. So did a near's masks, a sparse friend's bool or label, a table of integers, and the test of `where()`.
`~`, `&` and `|` of a null bool gave null, which was true as well. The page on friends admitted one of these.

**Cause.** A bare value became `value != 0`, and a null passes `!=`, as NaN does.

**Fix.** It becomes a comparison of its own, `kLessOrGreater`, which a null fails like all the others. `Compiler::false_if_null` is the one place where a null leaves a condition.
The interval rules and the narrowing have the new comparison. No switch over operations in `src/expr` or `src/search` has a `default`, but one that passes on to a full one.

| Option | Why not |
|---|---|
| `value != 0 and not isnan(value)`, where the text suggests that it may be null | A second list of what can be null, and two clauses where live time and `why` expect one |
| `0 < abs(value)` | The coarse pass would lose the known bits of `flags & 1` |
| A null has no bits | `(mu_flags & 1) == 0` would pass, against the documented rule for NaN |

As a condition `a | b` is `a or b`. Otherwise a null integer on one side would have dropped what the other keeps, which 0.7.0 got right by luck.
A test of this fix found that `where(c, bits | flags, b)` still dropped it. The rule now follows a condition into the sides of `where()`, and the reference has it too: see `test_a_null_hides_no_bits_beside_it`.

**Two releases at one level.** A search spread over nodes of 0.7.0 and 0.8.0 would add up two rules. Planning now notes each use of a revised rule (`RevisedRules`).
The calls of such a search name a level that 0.7.0 refuses, and a new node refuses it from an old gateway. The slices go to other holders or stay at the gateway.
So a gateway of 0.7.0 still gives its wrong answer, whole. Rows that a client resumes on a gateway of the other release can still mix the two.

**Cost.** None for a value that can't be null. During an upgrade, such a search uses only the nodes of one release.

**Tests.** `tests/search/test_odd_values.py` draws conditions over stored columns, friends, nears and a table, and uses them in cuts, classes, quantities and vetoes, with and without sketches.
`tests/faults/test_mixed_nulls.py` has the two releases. `test_null_acts_as_nan_in_any_type` and the reference had the old rule, and now have the new.
