# `!` negated all that followed

**Found by** a tester. `!muon & (energy > 8)` passed nearly all events, and the advice of two refusals led to the same reading.

**Cause.** `!` was a spelling of Python's loose `not`. The advice swapped an operator for a looser one.

**Fix.** `!` is refused unless C++ and Python agree on its operand, and `not` before an `&` or `|` that joins conditions. The advice has parentheses.

**Cost.** `!energy > 3` needs parentheses.

**Tests.** `Mistakes.AreRefusedWithTheirFix` and `Mistakes.LeaveHonestCutsAlone`.
