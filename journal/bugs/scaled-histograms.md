# Scaled histograms lost their variances or flow bins

C4 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** `on - off / 10` had NaN variances. A NumPy scale on the left left the flow bins unsubtracted. Histograms with `by` failed if one lacked a value.

**Cause.** Numbers were left to the library, NumPy made the histogram an array, and categories had to be equal.

**Fix.** A number or array is an operand without variance, NumPy defers to the histogram, and categories are united. `__array_ufunc__ = None` was turned down, since it would break `np.sqrt(histogram)`. A first try told integer axes by their class, which failed; it now looks at their values.

**Cost.** Scaled counts have a weight, so their `sum()` has `value` and `variance`.

**Test.** tests/client/test_histogram_arithmetic.py, the last two.
