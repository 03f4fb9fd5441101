# The same bits on every machine

`exp`, `log`, `log10`, `sin`, `cos`, `atan2` and `pow` came from each node's C library. Which holder searches a slice
depends on load, so on mixed machines one search could have two answers.

A million values from 0.01 to 20, on a busy machine. "Wrong" counts results that are not the float64 nearest to the
113-bit result.

| ns a value (wrong) | `exp` | `log` | `log10` | `sin` | `atan2` | `pow` |
|---|---|---|---|---|---|---|
| glibc 2.36 | 4-6 (723) | 3-4 (286) | 6-8 (101,107) | 16 (1,449) | 12 (3,806) | 9 (869) |
| openlibm 0.8.1 | 7 (98,445) | 5 (49,371) | 7 (3,967) | 15 (31,889) | 14 (234,241) | 38 (98,144) |
| libquadmath alone | 620-730 | 590-630 | 700 | 570 | 500 | 1,600 |
| Long double, and libquadmath in doubt | 60 (0) | 40 (0) | 40 (0) | 180 (0) | 67 (0) | 430 (0); a cube 49 |

Not measured:

- **Highway's math** has no `pow`, and its functions state ranges outside which the result is not defined.
- **glibc's static library** still picks its code by the processor, with or without fused multiply-add.

The last row was chosen. It is 6 to 50 times as slow as glibc, but squares and square roots do not go through it, and no
example search uses anything else. Its result is defined by arithmetic rather than by a release of some library, so an old
snapshot keeps its answer through upgrades. It changes under 0.4% of earlier last bits, but for `log10`. With openlibm's
long doubles in place of glibc's, all seven million results were again the nearest.

They did come to matter, and pipeline.md makes them quicker with the same results. openlibm was the other way. It is one more package, its version becomes part of
the answer, and it changes up to a quarter of earlier last bits.

## Nulls in a TTree

A TTree has no nulls, and a null integer was saved as 0. The usual one is the gap to the last muon, so a pair with no muon
looked like one with a muon at the same instant: a false peak in the first bin of a lithium-9 fit. A float64 with NaN would
round times and masks. The type's largest value falls outside any histogram, and reads as "longer ago than the window".
