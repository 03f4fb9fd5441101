# Checking 0.6.1 and 0.6.2

All on one machine, with 5 to 12 nodes as separate processes. The testers had written none of the code. No run in the table lost a write or gave a wrong answer.

| Code | Run | Checked | Faults |
|---|---|---|---|
| `1bd28fc` (0.6.1) | A tester's own workloads and checker | 54,000 calls | 490 on nodes, 11,100 late tries |
| | `grow`, `convert`, `sketches`, `lose` | 12,400 calls | 28 |
| | `status` | 9,620 statuses | 60 episodes |
| `f308286` | A tester's own, with restores | 2,053 snapshots, 626 appends | 30, of them 4 power cuts of all |
| | The same with full-size segments and restores | 7.2 million events, 47 searches, 306,129 records | 17, of them 4 power cuts of all |
| | `local` | 3,000 searches, appends and fetches | 13 |
| `efafc5e` (0.6.2) | `restore --seed 905`, run by a developer | 9,800 calls | 18, of them 8 restores |
| | `upgrade --seed 906` from 0.6.1, likewise | 2,600 calls | 19 |
| `e9e6c7b` | A tester's own workloads and checker, with 4 restores | 41,830 calls | 185 on nodes, 7,545 late tries |
| | The same with full-size segments, and 4 restores | 18.6 million events, 243 searches, 3.2 million records | 73, of them 14 power cuts of all |
| | Chains of 184 restores, 67 without a backup | 12,623 writes, 19,601 snapshots | 159 power cuts of all |
| | `local` twice, `grow`, `sketches`, `lose` | 41,200 calls | 132 |
| | `status` | 2,626 statuses | 16 episodes |
| | Another tester's 589 restores, with upgrades, retirements and late disks | 23,611 writes, 37,661 snapshots | |
| `4632527` | A tester's own, for under two minutes | 367 writes, 341 snapshots | 4 power cuts of all, 4 restores |
| `8c9532e` | A tester's cuts of extents and tables, also beside 0.6.1 | 120 rounds, and 4 runs of the harness | |
| `36116ce` | `restore --seed 905`, run by a developer | 10,700 calls | 18, of them 8 restores |

On `e9e6c7b`, `local --harsh` [flagged a right refusal](../bugs/harness-live-time-refusal.md), and a chain [stalled](../bugs/woken-voter-stalls-restore.md). `convert` had no program of 0.3.0 there, and so converted nothing;
the fixtures of formats 1 and 2 were converted under 14 power cuts instead. A test of the suite, on the same code, [did lose an object](../bugs/cut-frame-comes-back.md).

Of three new seeds of `restore` on `e9e6c7b`, one passed, and two gave no verdict. Neither was repeated.

- `--seed 93101`: two absent disks came back in the eighth restore, and raised a doubt about a live run just as the harness agreed to the files. Its record shows no violation, but lacks the audit.
  The doubt may be about a batch that was never acknowledged; that is not shown. The harness agrees to any such doubt that it sees in time, and leaves it to the checker to miss a write.
- `--seed 93103 --changes` stopped with "nothing was written off". It had probably chosen a volume without live data.

Two runs on `f308286` gave no verdict.

- `restore --seed 905` did not end its third recovery. Its logs fit [the bug](../bugs/third-restore-never-ends.md) that `44e81fe` mended, and it passed after that.
- `upgrade --seed 906` from 0.5.0 ended with "ingest has stopped". The harness's writer had sent a `trim` in the form of 0.6.0 to a node of 0.5.0, which refused it.
  Users upgrade their clients last, so the fault was the harness's. Its writer now trims as a client of 0.5.0 does, and the same seed passes: 2,500 calls, one trim, 19 faults.

`plant` was not run whole: 13 of its 33 bugs were tried. Two of those were stale, and are caught since they were mended.

Two first cases no longer run as they were written. That of [plain uploads](../bugs/c10-uploads-pass-budgets.md) gives `open_run` a key that is now refused, and passes without it.
That of the large note loads more runs than one upload may now have, and passes with 2,010.
