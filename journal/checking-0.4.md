# The independent check of 0.4.0

The checker wrote none of the product. It worked from the promises, the manual and the harness, and saw only the few
source lines that planted bugs need as anchors. [testing.md](../docs/testing.md#faults) has the method.

## What the harness lacked

| New in this release | Why the old workload missed it | Added |
|---|---|---|
| Shortlists | Its searches had fixed cuts, on a few discrete energies. No value fell between a list's margin and the search's own. | `--harsh`: moving cuts on continuous values, while neighbours are reprocessed, compacted and trimmed |
| Eviction, and lists that are half built | The cache held everything. | `--cache-bytes`, and kills under it |
| Tables, multiplicities, sums, shifts, sweeps | Not asked for. | Among the analysts' eleven kinds |
| `trim` | The checker held that a watermark never goes back. | It goes back at the first batch after a trim, and never otherwise |
| Results in parts | Large results were read only after the faults. | Parts from 128 KiB on; `full` streams whole runs throughout |
| Extents | Truncation was undone before a restart. | `short_extents`, also with no scrub |
| Conversion, recoding, recovery | Only tests without load. | `convert`, `grow`, `restore` |
| Slow disks | One kind, with slow syncs only. | `slow_reads`, `two_slow_disks`; the report gives the slowest search |

## What it found

No run gave a wrong answer or lost an acknowledged write. Two failed otherwise:

| Run | Fault |
|---|---|
| `restore --seed 832 --nodes 12` | The restore hung for good, once in 11. Two founders gave the order at once. One restored and deleted its `restore.db`, and the rest then waited for it to have one. |
| `restore --seed 834 --nodes 12` | A valid reprocessing was refused for an overlap. The neighbouring run's first and last events had moved about alike by chance, so its recorded time had moved 350 us into the gap between them. |

The checker's own mistakes, each of which first showed as a violation or a crash:

- It expected a step `where` in the cut flow of a search that has none.
- It expected every watermark to be the end of a batch. While the first batch after a trim is under way, `latest` can have the
  watermark at that batch's start. Such a snapshot is exact, so the checker now allows that one value. The same record then passed.
- It read the nodes' counters from a status without a quorum, which lists no nodes. That ended two runs, which were repeated with the same seeds.

## Runs while the code was changing

On 24 shared cores, at load averages of 30 to 220. Times are for faults of one or two machines.

| Commit | Run | Faults | Slowest search | Longest stall | Violations |
|---|---|---|---|---|---|
| `708888d` | `local --seed 801 --episodes 16 --large` | 42 | 2.6 s | 2.0 s | 0 |
| `af175c8` | `local --seed 812 --episodes 9 --nodes 12 --harsh --cache-bytes 1500000`, the three faults of disks | 15 | 0.6 s | 1.1 s | 0 |
| `3dedd88` | Short extents with no scrub, seed 822 | 16 | | 1.0 s | 0 |
| `3dedd88` | `convert --seed 821` | 8 power cuts | 0.5 s | 0.7 s | 0 |
| `823768c` | `local --seed 811 --episodes 16 --harsh` | 39 | 1.3 s | 1.6 s | 0 |
| `823768c` | `restore --seed 831`, two rounds | 4 | | | 0 |
| `aa678c4` | `restore --seed 832 --nodes 12` | | | | **It hung** |
| `aa678c4` | `restore --seed 833 --harsh` | 10 | | | 0 |
| `6b3e3aa` | `grow --seed 841`, with at least 259 MB recoded | 13 | 0.7 s | 1.5 s | 0 |
| `6b3e3aa` | `convert --seed 822 --nodes 12` | 8 power cuts | | | 0 |
| `d13f405` | `local --seed 802 --episodes 16 --nodes 12 --large` | 46 | 2.1 s | 2.3 s | 0 |
| `d13f405` | Seed 812 as above | 15 | 0.5 s | 1.7 s | 0 |
| `d13f405` | `local --seed 815 --episodes 10 --harsh --cache-bytes 0`, slow disks only | 15 | 0.8 s | 3.1 s | 0 |
| `e599fb2` | `local --seed 816 --episodes 12 --harsh --cache-bytes 3000000`, six kinds | 29 | 0.7 s | 1.4 s | 0 |
| `e599fb2` | `restore --seed 834 --nodes 12` | 10 | | | **1** |

`plant` caught 14 of its 15 bugs at `2aabb40`, after the anchor of the trusted token was moved. It missed the node that keeps quiet about
a dead disk, whose trial had been replaced meanwhile. At `6b3e3aa` it caught that one, a new one (a stale shortlist), and the two usual trials
by schedule. The seven bugs in extents and recoding came later: their anchors apply, but only their author has run them.
