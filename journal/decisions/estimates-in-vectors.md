# Estimates in vectors

**Problem.** A term of several columns was estimated for one candidate at a time, by a stack machine with a branch in every rule. That took 170 to 390 ns, and a quarter of one Bi-Po profile.

## Options

| Option | |
|---|---|
| Vector rules beside the scalar ones | Not built: two copies of each argument about NaN and rounding |
| float32 lanes, rounded outward | Not built. Twice the lanes, but times and integers lose their exactness, and each step needs a margin. In float64 a limit comes from the same operation as the value, and needs none |
| Powers and tables in vectors | Not built. A table needs gathers, and each function its own error bound |
| **One set of rules for vectors.** A single estimate fills every lane | Built |
| **Functions stay scalar, and are remembered by code.** A batch carries its codes through each step that reads one column | Built. It replaces a memo of verdicts by up to three codes, which cleared 32 kB for each term in each page |

A value that is the same in every lane is worked out once for the batch. So a table by run costs one look-up in 64 cases, also in `where`.

## What it gained

Nanoseconds for one case, by `experiments/estimates` at `d7885fde`: the least of nine turns on one Zen 4 core of a busy machine, with random codes in the processor's cache. It includes fetching the ranges, but a distance counts as one input.

| Formula | Steps | Before | Alone | In batches of 64 | And remembered by code |
|---|---|---|---|---|---|
| An oval in two pulse shapes | 17 | 213 | 119 | 9.1 | 9.1 |
| A power of `hits`, corrected by `r` | 17 | 257 | 162 | 53 | 12.1 |
| A radius about another centre | 25 | 322 | 233 | 21 | 21 |
| The radius of a pair's midpoint | 30 | 392 | 299 | 31 | 32 |
| The distance from a track | 12 | 174 | 117 | 14 | 14 |

That is 12 to 23 times less, but not the few nanoseconds that were the aim. An operator takes about 25 cycles for eight lanes, where its loads and stores need 4. The rest tests for NaN, infinity and integers beyond 2^53.

- **Wrong guess:** single estimates, which planning and sieves use, were expected to slow down. They got quicker.
- **Whole searches gain less.** In `experiments/index`, Bi-Po went from 8.3 to 5.4 ns a row on detector 816275, from 8.1 to 6.7 on 32458, and from 6.4 to 7.3 on 687414, whose profile has no formula. These are single runs, which differ by up to 40%.
- **A term keeps its sure codes.** It was a choice between a table and the formula, which cost four passes and a sort. That, and a distance by the common rules, gained from -2 to 7% on Bi-Po and low thresholds, with both programs on one core at once.
- **An exact power** went from 595 to 152 ns, by `exp2l` and `log2l` with the exponent split exactly. In 3 million draws its worst error was 3.6 units of the 16 allowed, and every result was libquadmath's.

## Left

- A flag that says a batch is all ordinary numbers would spare most of each rule, at the price of a second form of it.
- A midpoint could be tried by its members' `r` first, and by six coordinates only in doubt.
- A sieve still finds its tables by single estimates.
