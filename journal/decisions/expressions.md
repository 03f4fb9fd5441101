# Evaluating cuts exactly

## The problem

A cut must treat a time near 1.7e18 and a 64-bit mask exactly, where float64 steps by 256. It must give the same
answer with skims on and off, on any processor, for column types that are known only when it meets a run. And the
planner needs proofs from it that can never lose a row.

## Integers

| Option | Why not |
|---|---|
| float64 throughout | Wrong for times and masks. |
| int64 that wraps | `mask + 1` and `n < mask` go silently wrong on uint64 columns. |
| Check each row for overflow, and fail | Whether a search fails would depend on which rows it evaluates, so skims would change the outcome. |
| 128 bits throughout | Exact, but `flags & 1` would have no vector form. |
| **Bounds from the column types, at bind time** | Chosen. |

The first four were ruled out by reasoning, not built. Each integer node gets a range from its operands' ranges, and
runs in the first of int64, uint64 and 128 bits that holds it. If none does it is a float, and that too is decided
without data. No kernel can fail. What has no value (a null near column, `n % 0`) is a mask that only comparisons
read, so a null `mu_time` doesn't turn the other rows' times into floats.

`dt` is the exception: `int64 - int64` needs 65 bits, but windows are limited to 2^60 ns, so it gets the range 2^62.

A wrong bound would wrap silently, so a seeded test compares 4,000 random integer expressions with plain 128-bit
arithmetic, on values at the edges of their types.

## Speed

A program is a list of loops over chunks of up to 512 rows, sized so that all its slots fit in 32 kB. The loops are
plain C++, compiled by Highway for each instruction set. Constants are slots filled once, which spares a second and
third form of every kernel. Constant folding runs the same kernels, so there is one definition of each operator.

Million rows a second on one core; 65,536 rows in cache, float32 columns, best of seven. The machine (AMD EPYC with
AVX-512) was shared, at a load of about 45 on 32 cores, so differences of 15% are noise. The prompt's columns are
gathered in the last three.

| Cut | First version | Kernels at `-O3` | Rows listed by vector compress (kept) |
|---|---|---|---|
| `0.7 <= energy <= 12` | 1,494 | 1,357 | 1,659 |
| `(flags & 1) != 0` | 1,967 | 1,760 | 1,929 |
| The two, and `r < 17.2 m` | 435 | 428 | 495 |
| `distance <= 1.5 m` | 364 | 313 | 364 |
| `distance + dt * (1 m / 600 us) < 0.8 m` | 225 | 217 | 243 |
| `line_distance(...) < 3 m` | 288 | 285 | 316 |

Parsing takes 1 to 5 us, binding 2 to 7 us, and a call on one row 30 to 75 ns.

- **Wrong guess:** that `-O2` was leaving the loops scalar. It wasn't, and `-O3` gained nothing.
- Listing the passing rows was 13% of the profile, and is now 5%. The largest part, 28%, is loading floats, mostly
  gathered.
- **A hand-written loop is faster on the third cut:** 860 to 915. It skips the position of the 88% that fail on
  energy, and a program evaluates every term on every row. The remedy belongs in the scan, which can also skip
  *reading* those columns: it takes the energy ranges from `implied()`, and runs the rest on the survivors.

## Proofs

`implied()` works back from a cut's outcome, and `can_pass()` forward by interval arithmetic. Both carry NaN as a
separate possibility, and push `not` down to the comparisons, since the complement of a superset is no superset.
They don't know whether a column is an integer or a float. Below 2^53 that makes no difference; above it, limits are
widened and strict ones are treated as inclusive. A seeded test checks both against the evaluator on 3,000 random
cuts, with NaN, infinities and integers around 2^53.

Two things were added when their users needed them: known bits, so that a segment whose flags never have bit 0 rules
out `flags & 1`; and treating `x*x` as a square, so that a fiducial cut written out by hand has a bounding box.

## Loading

`--set` needs more than a cut does: `ticks * 2.5 ns` on a 60-bit count must not pass through float64. Sums, products
and division by constants work on 128-bit numerators over one denominator. Float seconds are scaled in 113-bit
floats, since in float64 `t * 1e9` would round a second time, to 256 ns.

Million rows a second, measured as above:

| Step | Whole columns | Blocks of 2,048 rows (kept) |
|---|---|---|
| `time = sec * 1 s + nsec * 1 ns` | 15 | 29 |
| `time = ticks * 2.5 ns` | 27 | 39 |
| `x = x * 1 cm` | 34 | 58 |
| `time = t * 1 s`, from float64 | 6 | 7 |

The last is bound by software floats. It was left, as the rarest form.

## Choices in the language

- `4 m**2` is refused. It reads as four square metres, and would parse as sixteen.
- Shifts may stand beside a comparison, since C++ and Python agree on them. Only `&` and `|` differ.
- Classes are written out into the cuts that use them, so proofs and the scan need to know nothing of plain classes.
  That can double a cut at each level, hence the limit on terms written out.
- `event = row` always numbers the rows. HiSPARC's CSV has a column `row` that restarts for each station, and
  with the column taking precedence the documented idiom would fail on it.
