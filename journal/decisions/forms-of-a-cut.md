# Forms of a cut

## The problem

`./dev bench detectors` drew standard searches that cost 10 to 50 times their plain form. Profiles gave four causes:

- A table was bounded by its least and greatest value over all runs, and might always be NaN. So no code of `energy` ever said yes.
- `exp`, `log`, `~` and powers other than squares had no bounds. `energy**0.99 * scale` set no limit on `energy`, and a correctly rounded `pow` ran on every row: 1,500 ns an entry.
- A radius or a distance by hand was bounded from x, y and z, one at a time. That gave no table for `r`, no sphere, and so no index of any kind.
- `not a != b` and `abs(a - b) < 1` were not known for equal columns.

## Options

| Option | |
|---|---|
| Rewrite a sum of squares into `distance` | Not built. It is the same bits only under `sqrt` and in the order x, y, z. Two sums can share one root, so `sum < D**2` is no limit on `distance` at all, to the last bit |
| Mark such sums in the tree when parsing, as brackets are | Not built. Live time and sweeps replace parts of trees, and a mark would go stale |
| **Know the sum when estimating** (`expr/lengths`) | Built. The exact program stays as written. The estimate comes from `r`, `rho` or `distance` by the triangle inequality, with 1e-12 for rounding. It covers centres, ovals and midpoints too |
| Invert each operator to find a column's limits | Not built: each inverse needs its own argument about rounding. Bisection over estimates (`proved_values`) is right for any expression |

A sieve now judges each column of a term with the others only where its tables let them be, so `r < 17 m` keeps wild fits out of an energy's correction.
If one column leaves under a quarter of its rows in doubt, the term becomes a choice between that column's sure codes and the estimate, and no other column is tried.
That needed no change in the pass, which already drops an event from a choice at its first yes. Two masks are split on the commonest value of one.

## What it gained

CPU ms of five nodes for 20 million entries, before and after, on a machine at a load of 45 to 100. The means are of four standard searches, and two of each other kind. All answers were the loop's.

```sh
./dev bench detectors --detectors 841235 18 --seed 1 --entries 2e7 --searches 2 --nodes 5 --cores 28 --give-up 5 --baseline FOLDER
```

| | Detector 841235 | Detector 18 |
|---|---|---|
| Standard | 2,405; 229 | 1,304; 276 |
| Low threshold | 433; 75 | 5,001; 106 |
| Bi-Po | 5,402; 184 | 475; 493 |
| Singles | 37; 65 | 12,951; 316 |
| Off-time | 1,037; 879 | cut off; 1,677 |
| Dearest wording by the cheapest | 1.6; 1.4 | 5.5; 1.2 |

One standard search with three vetoes was then put in each form, on 12 million entries of detector 18. Median CPU ms of the nodes, at a load of 65 to 100. The forms in the lower rows select a little more.

| | Without skims | With skims and the next two changes |
|---|---|---|
| Plain | 40 | 9.7 |
| `r` by hand | 31 | 10.1 |
| Distances by hand | 33 | 11.7 |
| A scale by run | 40 | 9.9 |
| A power, a scale and a map by `r` | 63 | 11.7 |
| Two masks, in two wordings | 35, 43 | 10.7, 10.4 |
| An oval | 42 | 12.8 |
| The midpoint's radius | 59 | 13.0 |
| A centre by run | 68 | 17.9 |
| The power and map, the centre, two masks and distances by hand | 103 | 21.9 |

- A sieve now works out once what its segment settles, such as a table by run (`Estimator::within`). Look-ups were 7% of the last row. It was not timed by itself.
- Brackets bisect when a search is planned, and each step looked for lengths that it could not use. Leaving that out took the last row from 28 to 22.

## Wrong guesses and side effects

- `~` can't be estimated without types: it is `not` for a bool. A column's estimate now says when it is no bool.
- Once estimates knew that a table is NaN outside its edges, live time took those edges for the detector's. It now hides a table's place first.
- Moving `widened` out of its file put a call into every sum. A profile showed it at 3%.

## Left

- Without a volume cut, a correction by `r` sets no upper limit on `energy`, since the last code of `r` holds wild fits. Splitting off that code would mend it.
- A limit on the distance by hand is still estimated for each pair inside the sphere.
- A distance from a track that is written out by hand gets no tube.
