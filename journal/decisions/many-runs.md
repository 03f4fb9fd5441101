# 100,000 runs, with 400 snapshots in use

**The problem.** A count of one run took 2 ms among 2,000 runs, and 127 ms among 100,000 with 25 snapshots in use.

| Cause | Fix |
|---|---|
| Each revision had its own table of all runs, and a list of their places: 9 MB, so a node kept seven | The table is a `SharedList`, and places are found by binary search |
| A timeline shared only the runs before its first change | It also shares those after a change that keeps the rows' numbers. The tables' differences are found by skipping what they share |
| A run with other columns changed `like_before` in every later run | That count starts again at each 1,024 runs |
| A reprocessing read all the dataset's changes twice, for one run's history | A node indexes them by run, once |
| The gateway asked of every segment whether it is in scope, and walked to the first | It finds the runs by their numbers |
| Reading ahead went through all a node's segments each second, for a tenth of a core | It rests 400 times as long as that takes |

The last two showed only once the others were mended. `./dev bench many-runs`, five nodes on three cores of a loaded machine, one run each. Half the snapshots differ by a last run, and half by a reprocessing.

| Median ms; all nodes' CPU | A count: 2,000 runs | 100,000 | A reprocessing: 2,000 | 100,000 |
|---|---|---|---|---|
| The first four fixes | 4.0; 2.0 | 11.9; 13.4 | 109; 59 | 82; 92 |
| All, but the gateway scans the runs' numbers | 3.7; 2.2 | 7.9; 6.2 | 105; 65 | 83; 62 |
| All | 7.0; 3.1 | 3.8; 2.2 | 89; 59 | 71; 46 |

The machine's load changed between the two sizes. Against the quickest run at 2,000, the last at 100,000 takes about as long.

**What remains.** Row numbers are absolute. So a reprocessing that changes a run's number of rows, or a run that is loaded before others, still copies all later runs: about 20 MB and some tens of ms at 100,000, by arithmetic.
A node keeps 128 MB of those. Numbers that count from each chunk would end that, but every reader of a timeline takes them as they are. After an expiry or a deletion, and for tags of friends, some calls still read all changes.
