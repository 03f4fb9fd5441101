# Advice changed right steps into wrong ones

U3 of the list for 0.8. A test of the fixes for E7 and E8 found it. No release had it.

**How it showed.** `time - width * 0.5 ns` was refused with the advice `width * 1 ns`, and `e * gain / 1000` with `e * gain * 1`.
A right date beside a `start_time` in GPS seconds was replaced by one ten years earlier. `(left + right) * 0.5 ns` was refused.

**Cause.** The advice only had to bring a column's scale near its unit, so it could delete a number that was there for something else.
Every number of nanoseconds counted as a clock's tick. Any date in the step was replaced.

**Fix.** Where something else varies in the sum, advice must keep every number that scales the column, or there is none.
A share of a time in its own unit, beside another time, is taken. A date is replaced only if it is one input's origin.

**Cost.** `e * gain / 1000` on MeV is still refused, since someone who believes in keV writes the same. `e * 1 MeV * gain / 1000` loads.
So is `time - delay * 2 ns`, which reads as a tick, and a GPS start without `+ 0 s`. A wrong tick below the stated unit passes beside another time, as in 0.7.0.

**Tests.** The last three of tests/client/test_hdf5_meanings.py.

## The three kinds that stayed refused

0.7.0 took them rightly, so they were regressions. Each is taken again on evidence that the mistaken step lacks.

| Step | Taken if |
|---|---|
| `e * gain / 1000` on MeV | The gain's median in the first batch undoes the factor. Someone who believes in keV has a gain near 1. The batch is read only after a refusal |
| `e * 50` | The factor is a tenfold or more from every conversion |
| `time - delay * 2 ns` | It names the stated unit, is no conversion, and is subtracted or stands beside a coarser clock |
| A start in GPS seconds, or an MJD | The added date is just that number from a known epoch |

Taking any date beside a bare number, as 0.7.0 did, was E8 itself. So an origin like `12.5` still needs `+ 0 s`.

**No fix** (U6's wrong unit): beside another time, `c * 0.025 ns` on a column in ns is the same text whether it means a weight or a tick of 25 ps. Naming another unit, or its factor, is refused.
Refusing every power of 1,000 was tried and undone, since `elapsed * 1e-6` is a drift of 1 ppm.

## A long tick in a correction

`time + c * 4 ns` on a column in ns passed for a weight, as in 0.7.0. A quantity of over twice the column's own unit now counts as a tick there too, as it does for the clock.
The message advises no step, and says that a weight is written `4 * c * 1 ns`.

Refusing every such quantity was considered, and dropped: `width * 0.5 ns`, `rise * 0.3 ns` and `delay * 2 ns` are ordinary corrections. So a wrong tick of 2 ns or less still passes, and has an expected failure.

**Cost.** A true weight above 2 that is joined to its unit, which 0.7.0 took, must be rewritten.

**Test.** `test_a_correction_takes_no_tick_that_is_not_its_unit`.
