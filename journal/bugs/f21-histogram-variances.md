# Arithmetic on plain histograms lost their errors

**Found by** the tester of analyses.

**How it showed.** `(a + b).variances()` was None, and NaN after a further step.

**Cause.** Two unweighted operands were left to the library.

**Fix.** All go through the same rules. A sum of counts stays plain; other outcomes get a weight.

**What failed or was turned down.** Giving the sum a weight too would change what `sum()` returns for the commonest case.

**Cost.** `(a - b).sum()` is now a value with its variance.

**Test.** tests/client/test_histogram_arithmetic.py: `test_plain_counts_keep_their_variances`.
