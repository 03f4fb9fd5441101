# The column named `energy` is the main size

**Problem.** On 708691, a detector of modules, [every kind of search cost 2 to 5 times](../measurements/drawn-detectors-0.9.0.md) what it did in 0.8.0.
The rig's list of skims showed why. Its outer detector fires at 397 Hz and its modules at 106, so most rows have outer hits and no energy. The writer takes the size that most rows have for the main one, and aimed all skims of pairs at `outer_hits`.

That rule was itself the mend for [a detector on which outer hits had won](standard-search.md#counting-the-falls). No share of rows tells the two apart, so a third guess would fail on a third detector.

**Decision.** The name decides. If a column named `energy` is a size, its ladder comes first. The guesses remain for data without one, and [the manual](../../docs/skims.md) says so.
A key in the dataset that names the column would serve other names too. It needs a new field in the catalog, and was not built.

## Whole nodes

`./dev bench detectors --entries 2e7 --nodes 5 --cores 3 --searches 4 --baseline OLD`, with the builds in turn three times, and every answer checked. The test suite ran on other cores.
The rule was made for 708691 (seed 875968374), so that detector is no longer an unseen one.

| 708691, ms of the nodes' CPU | Before | After | Gain on the loop, after |
|---|---|---|---|
| Standard | 142, 169, 160 | 13, 12, 15 | 3.4 to 3.8 |
| Low threshold | 125, 150, 137 | 34, 43, 40 | 0.8 to 0.9 |
| Bi-Po | 170, 186, 177 | 97, 118, 110 | 0.3 to 0.4 |
| Singles | 130, 173, 139 | 62, 84, 83 | 0.2 to 0.4 |
| Li-9 | 129, 166, 134 | 10, 12, 11 | 2.3 to 3.3 |

Its index grows from 20.7 to 24.1 bytes an entry. Bi-Po and single events still lose to the loop.

Three new detectors of modules (`--draw 1`, seeds 41771 to 41773) kept the same bytes an entry, so their skims are probably the same, and their differences noise:

| Standard, ms | Before | After |
|---|---|---|
| 796191 | 12, 12, 12 | 10, 8.5, 8.9 |
| 311068 | 8.3, 8.5, 8.4 | 8.6, 9.2, 7.2 |
| 325347 | 12, 18, 13 | 13, 19, 12 |

It was not timed at 100 million entries, nor beside 0.8.0.
