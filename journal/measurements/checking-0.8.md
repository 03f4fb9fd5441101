# Checking 0.8.0

This release only fixes bugs. Ids from D1 to T5 are those of the list that it began with, at `9a86685f`. Each bug has its own `bug-*.md`.
Testers and fixers were models, and no tester checked its own code.

## Part 1 of 4, 2027-01-09

### The work that had been refused

Its commits were gone, but its tree was not. The speed work and the shorter manual are [patches](../../experiments/after-0.7.0/README.md), and its journal entries are here, marked as such. Its bugs joined the list:

| Id | Bug | Now |
|---|---|---|
| X1, X2 | [A drain let a last copy be wiped](../bugs/drained-before-first-look.md), after a start or when a disk was mounted | Fixed anew, by one mechanism |
| X3, X4 | [A failed try's numbers cost an acknowledged batch; a friend's copy was tried for ever](../decisions/late-gaps.md#two-cases-that-a-reading-suspected) | Taken over |
| X5 | [A load on slow disks never ended](../bugs/slow-loads.md) | Taken over |
| R1 | [A thinned place biases a rate](../bugs/thinned-place.md) | Open |
| X6 | A search that begins during a restart reads from afar for minutes | Open. The fix is in the first patch, among that of G3 |
| X7, X8 | At 95 billion entries, mixed traffic had not ended after 50 s; a restart can move a seat to a small machine | Open. Seen only with that patch, on real machines |

The tests of X2 to X5 were seen to fail on this line first. D1, E1 and M7, which it had also mended, were done again more widely.

### The list

| | Ids |
|---|---|
| Fixed | D1 to D3; E1 to E17; G1, G2, G4; J1 to J5; M4, M7; T2 |
| Fixed in part | E18 (only bins under 25 ns); M2 (noise in one part); M3 (unwritten rows at a column's end); M6 (clocks that went back) |
| Shown to have no fix | [M1](../bugs/old-disks-hide-writes.md)'s old disks; [the rest of M6](../bugs/fast-writer-lockout.md); M2's short outages |
| Tried, and open | [G5](../bugs/wide-friends.md) |
| Not worked on | G3; M1's batch in two datasets; M3's ties; M5; M8 to M11; T5 |

Of the leads, these were real and are fixed: [the cold start that prefers lost voters](../bugs/lost-voters-outrank.md) (L1), [a partly null `raw`](../bugs/partly-null-raw.md), an `of` that expires during an upload, [`expire` beyond its report](../bugs/expire-beyond-report.md),
[those of files](../bugs/leads-in-files.md), of watches and of live time, and the restore that waited for a removed node (O9). [The "unreadable" review](../bugs/review-says-unreadable.md) did not repeat in 59 restores, and its cause is unproven.
Untried: grouped commits on a full catalog, a parked seat in a power cut, a histogram `by` a class, and `events=` with a missing run. Each addition still lists all earlier ones.

### Three testers of 0.7.0

| Part | What held | Finds |
|---|---|---|
| The core, with a record of calls | About 12,700 calls under 215 faults on 7 to 13 nodes, and audits of 192,000 records. Its checkers caught 12 of 12 spoiled records. They cover about 40 promises, and none of the requests behind the known bugs | O1, O2, O10 |
| The clients | 63 dying writers, 36 interrupted fetches, 415 saved results, 672 sweeps, 973 rates | C1 to C12 |
| The operator's tools | 59 restores; writes through an upgrade | O1 to O9 |

| Id | Bug | Id | Bug |
|---|---|---|---|
| O1 | [A drain counted nodes](../bugs/drain-counts-nodes.md) | C1 | [`submit` went on after a refusal](../bugs/submit-after-refusal.md) |
| O2 | [Votes gathered on one machine](../bugs/votes-gather.md) | C2 | [A comparison fetched nulls](../bugs/fetch-of-padded-columns.md) |
| O3 | [A restore preferred a stale copy](../bugs/restore-prefers-one-stale-copy.md) | C3 | [Joined results lost members](../bugs/joined-results-lose-members.md) |
| O4 | [A late load was reclaimed](../bugs/late-load-reclaimed.md) | C4 | [Scaled histograms](../bugs/scaled-histograms.md) |
| O5 | [A lost index after an expiry](../bugs/lost-heir-of-expired.md) | C5 | [`filter` and a sorted index](../bugs/filter-sorted-index.md) |
| O6 | [A user removed in a recovery](../bugs/user-removed-in-recovery.md) | C6 | [A changed search](../bugs/changed-search-spoils-result.md) |
| O7 | [Freed stripes came back](../bugs/late-disk-revives-freed-stripes.md) | C7, C8, C11 | Sweeps: [parentheses](../bugs/sweep-parentheses-tags.md), [options](../bugs/saved-sweep-options.md), [shifts](../bugs/sweep-on-and-off-time.md) |
| O8 | [A late deletion was undone](../bugs/late-deletion-is-undone.md) | C9 | [A hidden missing run](../bugs/missing-run-beside-list.md) |
| O9 | [A restore waited for a removed node](../bugs/restore-waits-for-removed-node.md) | C10 | [Names in exports](../bugs/exports-and-users-names.md) |
| O10 | [A deleted log still counted](../bugs/deleted-catalog-log-counts.md) | C12 | [The C++ example](../bugs/example-resumes-without-friends.md) |

All are fixed but O8, and one corner each of O5 and C2.

### Five testers of the fixes

Every group of fixes but the quotas had flaws, and many were regressions. Fixes that judge by a rule of thumb, those of units and of live time, had the most.

| Fixes | Finds | Outcome |
|---|---|---|
| Catalog, clocks, quotas, drains | L1's fix missed voters that joined in the lost history; D3's bore only one wrong clock while nodes were away; a trial could not drain | All mended |
| Files, nulls, `why` | U1 to U8, all in files: [remarks taken for units](../bugs/remarks-taken-for-units.md), [advice that changed right steps](../bugs/advice-changes-right-steps.md), [an unused float](../bugs/unused-float-coarsens-time.md), [swapped origins](../bugs/origins-swapped.md). 30 of its 36 failing cases were regressions | Mended, in part by undoing pieces of E6 and E7. Half of U7 is open. Three kinds of right step are still refused, with an upgrade step |
| Friends, watches | Old friends cut off by the upgrade; a partly null `raw` with corrected times; tags; [W1 and W2](../bugs/watch-after-trim.md#what-the-fix-broke) | Mended, but for F2, F3 and a part of W2 |
| Live time, the client | `max_silence` took out quiet time; errors of true pairs were too large; three checks that could be hidden; advice in a circle | Mended, but for R2 and R3. The first is now a refusal, where 0.7.0 was right |
| Restores, the catalog's files and forks | O8's fix could take writes from after the restore; O5's gave dropped events' records to others; L1's second fix misranked two declarations, and forgot the first | O8's is undone. O5's is narrowed. L1's is mended |

**No tester has seen these last fixes.** Each passes the case that asked for it.

Of 372 ordinary requests for rates, 0.7.0 refused 137 and the first fix 132. Two right answers are newly refused, which the target does not allow (R3). They were not counted again after the second fixes.
`src/live_time` grew by 650 lines.

### Open, beside the list's

| Id | Bug | Expected failure |
|---|---|---|
| F1 | A friend follows two kinds of renumbering by 0.7.0 | Yes |
| F2 | Untyped nulls in `set` round large integers | Yes |
| F3 | Friends are refused after a sparse `raw` with drifting times, and after some reprocessings by 0.7.0. This is the price of E4 and E5 | The first only |
| R1, R2 | A thinned place; one module's dead tagger | Yes |
| R3 | Three right rates are refused; advice in a circle; Poisson's error in a long window with a `where` | No |
| W2 | A watch misses a friend's run that was deleted and added again | Yes |
| W3 | A bare `since` can be ambiguous; `why` with `shifts` is slow | No |
| U6, U7 | A coarse float or wrong unit in a correction; units in `attrs` | All but the wrong unit |
| O8, C2 | Late removals; C2's corner | Yes |
| O5 | An heir that dropped events is refused | No: a test holds the refusal |
| O11 | The brief false alarm after a restore | No |

M8, M11, X6 to X8 and M10's open connections have no such test either.

### Changed tests

Second readers found these as strict as before, with the exceptions named.

| Test | Change | Verdict |
|---|---|---|
| `DeclaredGapsDoNotGrowABatchsCommit` | Leaves out volumes' records, with a lower limit | Those records now have no bound. Not yet mended |
| `test_rates.py` | Long windows' errors | Was weaker, and now holds them exactly. That second change has had no reader |
| `test_closure.py` | It had asserted E10 itself | As exact |
| `test_comment_units.py`, `test_parted_histograms.py`, `test_null_acts_as_nan_in_any_type`, the reference's nulls | They follow the fixes | As strict. The reference lacks the new rule for `a \| b` |
| Two tests that drop a record on purpose | They say `drop_columns` | As strict |
| `retire` in `repair_test.cc`; `test_retired_keys.py`; `size_test.cc` | Asks for the disks first; shares a helper; holds repair back | As strict for their subjects |

No fault test's limits, timing, workload or seed changed.

### Tests that fail now and then

**T1 was not found.** The seven shards of `asan/dataset_test` at `9a86685f` passed 17 of 17 runs, at loads of 130 to 550 on four cores; shard 4 ran twice. The refused tree had other tests in that shard, so the cause may be among those taken over.
**T4:** `ACodedWriteThatNeedsASlowNode...` passed 262 times, sixteen at once on one core. A guess from reading: marking a node overdue also pings it, and a ping that takes over 12 ms makes it silent.
A failing `./dev test` now ends with each failed test and its assertion. The tests of datasets that sleep were not rewritten.

The whole run that began after the first hour got only as far as clang-tidy in 30 minutes, since it ran at the lowest priority at a load of 200 to 500. It was given up, and its stages were run singly on later commits.

The whole run on `25cc9bf7` **failed** in its C++ stage, for two causes:

- Both sanitizers found a read of freed memory, made by the fix of E5. `Inheritance::fill_addresses` took a span of the times and then added the address column. A single row's bytes lie inside its column, and so moved.
  No fixer had run a sanitizer, to spare the machine. The column is now added first, and the tests that failed are its tests.
- `Size.GivesNewNodesAnEvenShareWhenItDoubles/48` had reached 0.462 of 0.475 after its 60 s under ASan. The release build passed 27 of 27, all in 9.3 to 9.8 s, and ASan 4 of 4 in 40 to 46 s, so it looks slow and not stuck.
  It now waits while the shares grow, with the same targets. That change has had no second reader.

The later stages were then started beside what was left of that run, which raised the load to 450. Seven of its eight sanitized shards of the simulation failed or timed out, nearly all in `SimulationOnSeveralDisks`.
The failures that were read were calls that timed out and writes that outlasted the grace period, and no wrong answer. That is how T4 looked. Run once more unchanged, at a load of about 140, all eight passed.

There was no time for another whole run. On `0c1d3dfb`, after which only text changed, these passed singly: the linters, the sanitized shards of datasets and the one of the cluster, 104 fault tests, 3,791 other Python tests and 35 timed ones.
The demo, the older cases, and the list's cases but those of G3 and G5 passed on `8c2f7194`.

Once, outside the suite, five nodes went from 0.7.0 to this release under load, with three going back on the way, and the records of both releases' clients showed no violation.

### Speed

Start (release) `9a86685f`, candidate (main) `ec838137`. Three runs each, alternating, no warm-up, on 32 AMD EPYC cores of a shared host.

    ./dev bench detectors --seed 8 --entries 1e7 --detectors harsh juno --rows standard live-time --searches 3
    ./dev bench friends --seed 8 --seconds 4000 --turns 30
    ./dev bench ingest --seed 8 --seconds 8
    ./dev bench fetch --seed 8 --records 10000 --turns 3 --small-turns 10

| Figure | Release | Main | Main / release, medians |
|---|---|---|---|
| Standard search, harsh, CPU ms | 12.6, 12.2, 10.4 | 18, 12.6, 11.8 | 1.03 |
| Live time, harsh, CPU ms | 1018, 1277, 921 | 1451, 1314, 1156 | **1.29** |
| Standard search, juno, CPU ms | 8.74, 9.93, 7.41 | missing, 7.26, 9.19 | 0.94 |
| Live time, juno, CPU ms | 268, 265, 229 | missing, 311, 320 | **1.19** |
| Friends: pairs, dense, CPU ms | 13.67, 10.79, 14.23 | 10.23, 8.92, 9.84 | **0.72** |
| Friends: pairs, sparse, CPU ms | 12.19, 4.37, 3.79 | 4.90, 6.65, 4.12 | 1.12 |
| Friends: singles, dense, CPU ms | 21.67, 22.59, 15.01 | 23.99, 14.50, 19.64 | 0.91 |
| Friends: singles, sparse, CPU ms | 2.52, 2.54, 1.73 | 3.27, 1.89, 2.35 | 0.93 |
| Friends: pairs, position, CPU ms | 2.80, 2.96, 2.53 | 3.67, 2.36, 2.88 | 1.03 |
| Append, 90 MB/s, median ms | 81, 74.8, 60.7 | 80.5, 63.3, 66.1 | 0.88 |
| Append, 90 MB/s, p99 ms | 146, 149, 142 | 147, 110, 138 | **0.95** |
| Append, 100 kHz, median ms | 96.3, 99, 76.6 | 98.1, 88.9, 89.6 | 0.93 |
| Append, 100 kHz, p99 ms | 166, 141, 118 | 135, 135, 121 | 0.96 |
| Fetch 10,000 records, GB/s (higher is better) | 1.14, 1.20, 1.32 | 1.18, 1.31, 1.22 | 1.02 |
| Fetch 40 records, median ms | 17.8, 17.2, 15 | 17.7, 15, 17.4 | 1.01 |
| Fetch 40 records, p99 ms | 19.8, 21.6, 16.7 | 19.3, 17.6, 20.3 | 0.97 |

Bold: main's median is outside the release's range.

Main's first run printed no juno figures, so those ratios use two runs. The cause is unknown: the output filter dropped any error. Both commits miss the fetch target of 2 GB/s. Timings are noisy: whole runs took 117-183 s (release) and 144-235 s (main).

The first command ran again on `25cc9bf7`, which has the last fixes of live time. All five runs of each ended well.

| CPU ms | Release | Main | Medians |
|---|---|---|---|
| Standard search, harsh | 9.25, 10.8, 12.5, 12.4, 14.3 | 9.54, 17.2, 11.6, 12.5, 10.7 | 0.94 |
| Live time, harsh | 967, 921, 1073, 1044, 1125 | 1091, 1128, 1202, 1133, 1149 | **1.09** |
| Standard search, juno | 6.37, 5.85, 6.44, 7.86, 7.29 | 8.02, 7.87, 8.16, 7.82, 11.3 | **1.25** |
| Live time, juno | 218, 179, 225, 220, 245 | 286, 336, 322, 346, 322 | **1.46** |

## Part 2 of 4, 2027-01-09

Part 1 passed the project's CI and landed.

### What was open

| | Ids |
|---|---|
| Fixed | [G5](../bugs/wide-friends.md); [T5](../bugs/restore-trial-without-verdict.md); [M1's batch in two datasets](../bugs/late-batch-in-two-datasets.md); [O11](../bugs/review-says-unreadable.md); [R1](../bugs/thinned-place.md), [R2, R3](../bugs/dead-tagger-or-no-beam.md); [W2, W3](../bugs/watch-misses-changes.md); [F2](../bugs/untyped-nulls-round.md); [U7](../bugs/units-of-whole-tables.md); C2; [X6](../bugs/search-during-restart.md). Several keep a corner, which their files and the README name |
| Fixed in part | [G3](../bugs/overload-collapse.md) (not for ten times the cheapest searches, and one figure was 37%); [M5](../bugs/cold-start-without-two.md) (from nine machines on); [O8](../bugs/late-deletion-is-undone.md) (unless a write was answered since); [E18](../bugs/bins-of-one-tick.md) (axes of `dt`); M2 (3% is left); M8 (the stalls of [a rack](../bugs/rack-stalls-fetch.md), [a repair](../bugs/repair-starves-searches.md) and [two faults](../bugs/two-silent-gateways.md)); M9; [M10](../bugs/two-names-for-a-machine.md); U6 |
| Tried, and open | [M3's ties](../bugs/ties-by-row-order.md); [F1 and F3](../bugs/friends-refused-or-misled-by-old-steps.md); O5's corner. Their fixes are one patch, which gave new wrong answers |
| Open | [M10's connections](../bugs/open-connections-to-etcd.md) and [the square of additions](../bugs/additions-list-their-square.md), both tried only on paper; [M11](../bugs/etcd-3.5-never-ran.md); X7, X8; [T1 and T4](../bugs/tests-that-race.md), though two racing tests were found and mended |

The leads are in [those of operations](../bugs/leads-in-operations.md), [of the client](../bugs/leads-in-the-client.md), [`by` a class](../bugs/by-a-class.md) and [grouped commits](../bugs/grouped-commits-on-full-catalog.md).
Of the 372 ordinary rates, a tester who wrote no fix counted 137 refused by 0.7.0 and 130 now, none newly. That was before the last fix of live time. `src/live_time` grew by over 700 lines, with new statistical thresholds, against the aim.

### Three testers of part 1's code

The first tester of the core could not start for an hour, and tested nothing. A second took its place, on later code.

| Part | What held | Finds |
|---|---|---|
| The core | 4,359 calls under 27 faults, and an audit of 100,316 records. The checker caught 8 of 8 spoiled records, and covers only about 27 promises. Eight of eight power cuts ended within 4 s without two machines and with two old or empty disks | Y5 |
| The clients | 16 watchers, also under faults; 18 histories of friends; 115 loads | V9 to V14 |
| The operator's tools | 96 comparisons across upgrades, restores and power cuts; 14 drains and retirements | V1 to V8 |

| Id | Bug | Id | Bug |
|---|---|---|---|
| V1, V14 | [A friend's tag lost its hold](../bugs/friends-tag-loses-its-hold.md) | V7 | [A written-off friend could not be added again](../bugs/written-off-friend.md) |
| V2 | [A restore forgot inherited packs](../bugs/restore-forgets-inherited-packs.md) | V8 | [A stale fork disowned the catalog](../bugs/lost-voters-outrank.md) |
| V3 | [Two releases mixed a live time](../bugs/releases-mix-live-time.md) | V9, V10 | [Watches](../bugs/watch-misses-changes.md) lost or repeated pairs |
| V4, V5 | [Friends beside 0.7.0](../bugs/friends-beside-0.7.0.md) | V11, V12 | [Lists of runs, and units](../bugs/units-of-whole-tables.md) |
| V6 | [A late friend on other events](../bugs/late-friend-on-other-events.md) | V13 | [A correction dropped other values](../bugs/correction-drops-friends-values.md) |

All are fixed but V4, and a corner each of V1, V10 and V13. The suite itself found [L2](../bugs/lost-voters-start-alone.md), which is open.

### Testers of the fixes

| Fixes | Finds | Outcome |
|---|---|---|
| Uploads, watches, files | [Y1 to Y4](../bugs/flaws-in-the-clients-fixes.md) | The upload's fix is undone. The others are mended, but for half of Y2 and two refusals |
| Nine voters | Y5: seats gathered on one machine | Mended |
| Restores | Y6: five finds in the fixes of O8 and V6, of which four removed data and one hung | Mended. The fixes of V2, M1, O11, drains and the reserve were only read |
| Live time, bins, overload | Y7: a false clock moved exact counts; a thinned run's sound interval was 14% low; a source hid a dead tagger. 1,600 searches in bursts were exact | Mended |
| Ties, drifts, old steps | Two new wrong answers, and two new refusals | Not landed |

**No tester has seen these last mends,** nor those of V5 and V8. The fixes of the stalls had none either.

Not seen to fail without their fixes, though the testers' own cases had where there was one: the suite's tests of V1 to V3, V6, Y1, Y6, O11, T5, X6, R3's refusals, the nulls of `a | b`, and most unit tests of G3 and O8.
Open with no expected failure: the rest of G3, M8, E18, U6, O8, M1 and V1; M11; O5; X7, X8; and the README's small refusals and misreadings of files.

### Changed tests

| Test | Change | Second reader |
|---|---|---|
| `test_liveness.py`, `test_relays.py` | Two more nodes, for nine voters | As strict |
| `test_crowd.py` | Three voters stay away, not two | As strict |
| `test_relayed.py` | None, but nine voters leave three nodes behind relays, not five | Covers less |
| The five voters' cold start; `size_test.cc` | Longer limits | Looser. Both limits are back, the second only without a sanitizer |
| `test_lost_voters.py` | One order of the start is an expected failure | Looser, as it must be while L2 is open |
| Tests of datasets that slept; the harness's `restore`; the tests of watches and units | They wait for conditions, or follow the fixes | As strict |
| The error of true pairs; `door_test.cc` | A window of 2 ms for 5; a sleep before admission | **Weaker,** and not mended |
| `scale_test.cc`; the order of conversion | Retries; a wait for a round | The first is slightly looser |

### Whole runs

The run on `b6abe9e5`, beside other work, failed [two tests that race](../bugs/tests-that-race.md). A shard of searches under TSan then timed out at a load of 590, and the run was ended.
The Python tests ran apart on `27c31a88`. All 108 fault tests passed, and all others but two. One had counted on seven voters. The other showed that a class now hid a column of its name, which is mended.

The run on `a2fb4fe0`, alone on the machine, **failed one test,** and so did not reach the timed ones. In `test_killed_nodes_go_forth_back_and_forth_under_load` the harness's audit drew from a list while a writer added to it, and NumPy raised an error.
It now draws from a copy. There was no time for another whole run.

### Speed again

`9a86685f` against a trial of `2cab26d4` with the patch of ties and drifts. So it lacks the fixes of the stalls and the last mends. Three runs each, alternating, on the same kind of host.

    ./dev bench detectors --seed 8 --entries 1e7 --detectors juno --rows standard live-time --searches 3
    ./dev bench friends --seed 8 --seconds 4000 --turns 30
    ./dev bench ingest --seed 8 --seconds 8 --nodes 12
    ./dev bench fetch --seed 8 --records 10000 --turns 3 --small-turns 10

| Figure | Release 1 | Release 2 | Release 3 | Trial 1 | Trial 2 | Trial 3 | Trial / release, medians |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Standard search, nodes' CPU, ms | 5.4 | 7.39 | 9.95 | 8.19 | 7.67 | 8.15 | 1.10 |
| Live time, CPU, ms | 252 | 237 | 231 | 526 | 469 | 579 | 2.22 |
| Friends: pairs, dense, CPU ms | 10.32 | 10.28 | 9.92 | 10.50 | 12.35 | 17.07 | 1.20 |
| Friends: pairs, sparse, CPU ms | 4.15 | 4.06 | 4.24 | 6.98 | 4.76 | 11.57 | 1.68 |
| Friends: singles, dense, CPU ms | 16.35 | 19.04 | 18.05 | 18.11 | 15.87 | 23.30 | 1.00 |
| Friends: singles, sparse, CPU ms | 2.35 | 2.62 | 1.84 | 2.85 | 2.15 | 4.01 | 1.21 |
| Friends: pairs, position, CPU ms | 2.21 | 2.70 | 2.34 | 3.67 | 2.28 | 4.39 | 1.57 |
| Stored column: pairs, dense, CPU ms | 2.05 | 2.19 | 2.16 | 2.59 | 2.54 | 5.57 | 1.20 |
| Stored column: pairs, sparse, CPU ms | 5.58 | 2.04 | 1.95 | 2.37 | 2.21 | 4.39 | 1.16 |
| Stored column: singles, dense, CPU ms | 13.11 | 14.82 | 13.73 | 14.65 | 13.53 | 21.35 | 1.07 |
| Stored column: singles, sparse, CPU ms | 1.80 | 1.57 | 1.54 | 1.92 | 1.48 | 3.60 | 1.22 |
| Stored column: pairs, position, CPU ms | 2.11 | 2.39 | 2.35 | 3.25 | 2.26 | 5.97 | 1.38 |
| Append at 90 MB/s, median, ms | 58 | 59.2 | 61.4 | 62.9 | 61.5 | 74.6 | 1.06 |
| Append at 90 MB/s, p99 (worst of 80), ms | 124 | 104 | 123 | 134 | 147 | 154 | 1.20 |
| Append in the burst, median, ms | 79.5 | 78.3 | 77.4 | 79.3 | 76.1 | 95.1 | 1.01 |
| Append in the burst, p99 (of 140), ms | 143 | 114 | 111 | 119 | 125 | 132 | 1.10 |
| Fetch rate, GB/s (higher is better) | 1.28 | 1.31 | 1.21 | 1.29 | 1.33 | 0.995 | 1.01 |
| Fetch of 40, median, ms | 16.8 | 16.5 | 14.5 | 14.3 | 16.4 | 17.8 | 0.99 |
| Fetch of 40, p99 (worst of 10), ms | 19.7 | 19.2 | 18 | 17.2 | 22.9 | 20.4 | 1.06 |
| Fetch of 40, a node paused, median, ms | 15.6 | 15.6 | 16.1 | 14.5 | 15.6 | 18.4 | 1.00 |
| Fetch of 40, a node paused, p99 (worst of 70), ms | 172 | 168 | 167 | 381 | 365 | 445 | 2.27 |
| Large fetch, worst paused node, times as long | 1.63 | 1.7 | 1.63 | 1.78 | 2.19 | 1.61 | 1.09 |
| Large fetch, gateway paused, times as long | 2.01 | 1.82 | 1.52 | 1.63 | 1.75 | 1.61 | 0.90 |
| Wait for the host's CPUs, s | 1.68 | 0.44 | 7.29 | 0.62 | 1.01 | 52.26 | 0.60 |

Live time and the small fetch beside a paused node doubled, in every run. The second has no known cause; the first guess was that G3's fix excuses silence, which [proved wrong](../bugs/pauses-double-the-patience.md). The trial's third run was disturbed by the host.

### Leads left

- After a cold start or a rack's outage the voters may shrink towards five for some seconds, and a second power cut then needs them all. Just after a seat has moved, `declare-lost` was once refused for the earlier list of voters.
- A running voter's log is never scrubbed. A lost voter whose etcd never stopped is not fenced. A parked seat in a power cut, and a former voter's list of members, are untried.
- A batch that a quota refuses at its commit may come back in a recovery. A friend's late tag may come back after what it held has expired. A friend's values may land on reused numbers if live batches are simply lost.
- `finalise 0.8.0` passes while nodes run 0.7.0. Rows that resume on a gateway of the other release can mix both rules for nulls.
- `events=result` is refused after a shift of times that kept the numbers, and a good list with `# Bad runs (removed)`. The message for a friend's `trim` misleads.
- `DeclaredGapsDoNotGrowABatchsCommit` still does not bound volumes' records.
- Untested: users' text in queries and exports; a full catalog on real nodes; recoding beside freeing; renewed certificates; quotas and rates in a record under faults.

## Part 3 of 4, 2027-01-09

Part 2 passed the project's CI and landed.

### What was still open

| | Ids |
|---|---|
| Fixed | [V4](../bugs/friends-beside-0.7.0.md); [Y2 and V10's corner](../bugs/watch-misses-changes.md); [O5's corner](../bugs/lost-heir-of-expired.md); [leap seconds](../bugs/advice-without-leap-seconds.md); [`length_unit` and lists of units](../bugs/units-of-whole-tables.md); [the slow fetch beside a paused node](../bugs/pauses-double-the-patience.md), which 0.7.0 has too |
| Fixed in part | [L2](../bugs/lost-voters-start-alone.md): the others no longer join the old history, but it still starts and takes writes. [M3's ties](../bugs/ties-by-row-order.md); [F1 and F3](../bugs/friends-refused-or-misled-by-old-steps.md); [V13](../bugs/correction-drops-friends-values.md); [large integers in steps](../bugs/untyped-nulls-round.md); [U6](../bugs/advice-changes-right-steps.md); G3 (a paused node in a flood); M8 ([unlabelled nodes](../bugs/rack-stalls-fetch.md), shown only in one process) |
| Tried, and open | [G3 at ten times the cheapest searches](../bugs/overload-collapse.md): 26 to 54% on three cores, and at worst 4 of 1,489 on two. M8's stall in an upgrade. X8 |
| Not tried again | The rest of M1, M2, M5, M6, M9, M10, O8, V1 and E18; M11; X7; T1 and T4; rows after Flight's end marker; the square of additions |

Part 2's leads are in [those of the catalog](../bugs/leads-in-the-catalog.md) and [of friends](../bugs/leads-in-friends.md). The worst was real: [lost voters that had never stopped](../bugs/lost-voters-not-fenced.md) were not fenced (Z18).

### Three testers of part 2's code

| Part | What held | Finds |
|---|---|---|
| The core | 39,390 recorded entries under 146 faults of 24 kinds, and an audit of 648,013 records. Nothing acknowledged was lost, and no search was wrong. The checker caught 19 of 19 planted errors | Z1 to Z5 |
| The clients | 552 drawn rates, but for 34 refusals and 11 cases of a documented limit; 99 sweeps, 160 watches, about 50 files, plain Flight and the C++ examples. It stopped after a quarter of an hour | Z6 to Z12 |
| The operator's tools | 12,046 comparisons across 13 restores, 7 declarations and 14 steps to and from 0.7.0. Its server of 0.6.2 did not start, so that upgrade had only the suite's tests | Z5, Z13 to Z15 |

Of the 274 promises, 7 were broken, the record checked 77 (43 only in part), and probes 39. **151 were not checked:** 74 of the language, files and clients, 28 of size and cost, 14 of upgrades, and 35 others.

| Id | Bug | State |
|---|---|---|
| Z1 | [A later batch changed a snapshot's histogram](../bugs/later-batch-changes-histogram.md), since this round | Fixed |
| Z2 | [A restore brought back batches that a quota refused](../bugs/refused-batch-comes-back.md) | Fixed |
| Z3 | [A saved batch got a conflict](../bugs/conflict-though-saved.md) | Fixed |
| Z4 | [A refused trim closed the run](../bugs/refused-trim-closes-run.md) | In part |
| Z5 | [Nine machines that lose power seconds apart](../bugs/leads-in-the-catalog.md) can't start without any two | Open. The manual's promise, made in part 2, now says nine voters and not nine machines, which is no fix |
| Z6 | [Rates were refused with a quantity about a pair](../bugs/rates-refuse-pair-names.md), mostly since this round | Fixed |
| Z7 | [A dead tagger in a weaker run](../bugs/dead-tagger-in-a-weaker-run.md) | Fixed |
| Z8 | [Close trips stay live](../bugs/repeated-trips-stay-live.md) | Open: its fix was undone |
| Z9 | [`--skip` voided a list of units](../bugs/units-of-whole-tables.md) | Fixed |
| Z10 to Z12 | [`--vary` rewrote names, run lists were misread, and users' words were torn](../bugs/users-words-torn.md) | Fixed, but for some remarks |
| Z13, Z14 | [Retired founders, and voters that hung through a restore, made a second catalog](../bugs/second-catalog.md) | Fixed, each but for a corner |
| Z15 | [A restore onto removed founders reported success](../bugs/second-catalog.md) | Fixed. The tester's own case was not run again |
| Z16 | [A compaction mixed up a histogram's groups](../bugs/merge-mixes-up-histograms.md), found while mending Z1 | Fixed |
| Z17 | [Bunches passed for trips, since this round, and a silence added an event](../bugs/repeated-trips-stay-live.md) | In part |

### Five more testers of fixes

| Fixes | Finds | Outcome |
|---|---|---|
| Ties, drifts, files, steps | Q1: eleven, of which five are right in 0.7.0 | Mended, but for `events=` after traded ties, some columns of the rows' order, a sum over two steps, and a title with a comma |
| The catalog; fenced batches | Q2: two new hangs, of vacant seats and of a node that can't reach the leader. `finalise` still passes beside 0.7.0 in a cluster that 0.8.0 founded | Mended. One of the tester's three cases was not run again |
| Friends, watches | Q3: a loss that V13's fix missed, and five regressions | Three mended. Open: a watch from a search after an expiry, and no heartbeat while old versions are compared. One is an upgrade step |
| Live time, pauses | Q4: Z8's fix made rates 7 to 60 times too high | Undone |
| The second mends of files and live time | Q5: ragged run lists again; advice that leads into Z8; long bunches | The first is mended. The others are Z8 and Z17 |

A tester who wrote no fix counted the 372 ordinary rates again: 0.7.0 refuses 137 and this release 130, none newly, and all common answers agree within their errors.

**No tester has seen** the mends of Q2 and Q3, the ties' mends of Q1, the fix of Z15, or the last fix of G3. Those of Z4, Z13, Z14 and a voter's rotten log were not tried by one.
The fix of `events=` after a shift has a new corner, in which a pulser's events are picked wrongly. Part 2 refused that.

Not seen to fail without their fixes, though a tester's case or a test on a cluster had: the suite's cases for Z10 to Z12, Q1's files and Q3, and the unit tests of Z16 and of large integers.
Open with no expected failure: G3's share and its paused branch; the rest of E18 and V13; M8's slow fetches; M11; X7; Z4's rest; Q3's heartbeat; the pulser; the old client's mixed nulls; and slips by 0.7.0 that left no proof.

### Tests that changed

| Test | Change | Second reader |
|---|---|---|
| `test_relayed.py` | Also 14 nodes, so five are behind relays again | Stricter |
| The error of true pairs | The exact variance within 1%. Poisson's had been the wrong expectation | Stricter |
| `test_lost_voters.py` | L2's expected failure is split in two, and its cluster also loads and tags a run | One reader: as strict. Another missed its last two assertions, which are back |
| `test_late_tries.py`, `test_watching.py`; part 2's `workload.py` | They follow the fixes | As strict |
| `DeclaredGapsDoNotGrowABatchsCommit` | Weighs volumes' records again | Stricter than in part 2. Unlike 0.7.0 it leaves out two lists |
| `door_test.cc`, `scale_test.cc` | Conditions for sleeps and retries | Stricter than in part 2, and **slightly weaker** than in 0.7.0: 10 ms of refusals, and a wait for all copies |
| The cold start of nine voters | Part 2 doubled its own new limit | It admits one more failed try |
| `test_adding_again.py` | The new rule of V13 | As strict, but for a warning over several runs |
| `LostHeir` | It had asserted O5's refusal | As strict |
| The fourth holder in `read_write_test.cc` | It had asserted M8's stall, so its limit and workload changed | **Weaker in one way:** the new test passes on any one quick try |

### Whole runs

The run that began after the first hour shared a host that took a third of the machine's time away. After eleven minutes it was started again on `f0f59d97`, and in 30 minutes passed only the linters and builds.
A fixer's own run found that M3's fix had broken `Reprocess.TellsTiedEventsApartAcrossSegmentsAndSortBuffers`. The fix was mended, and the test is unchanged.

The Python tests but the timed ones ran apart on `f2681ac4`. One of 4,507 failed: `test_promises_hold_while_old_segments_are_converted[full_disk-isolate]` did not get its first 60 batches in 120 s, before any fault.
Its record shows that appends went on, the first at about 2 s each. In those minutes the load was 225, and the host took 56% of the machine's time. The test is unchanged.

### Speed once more

`9a86685f` against `01aab035`, which lacks the last mends. The commands are the first three of [part 2's](#speed-again), three runs each, alternating. [Fetches](../bugs/pauses-double-the-patience.md) were timed apart.

| Figure | Start 1 | Start 2 | Start 3 | Cand. 1 | Cand. 2 | Cand. 3 | Cand. / start, medians |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Standard search, CPU ms | 8.31 | 6.23 | 8.81 | 7.2 | 8.27 | 10.2 | 1.00 |
| Live time, CPU ms | 186 | 226 | 270 | 461 | 479 | 475 | **2.10** |
| Friends' pairs, dense, CPU ms | 8.38 | 11.25 | 7.24 | 9.87 | 11.20 | 14.87 | 1.34 |
| Friends' pairs, sparse, CPU ms | 4.23 | 4.56 | 4.45 | 4.00 | 4.26 | 5.76 | 0.96 |
| Friends' pairs, position, CPU ms | 2.93 | 2.01 | 3.05 | 2.92 | 2.42 | 2.87 | 0.98 |
| Friends' pairs, position, first search, CPU ms | 460 | 476 | 421 | 782 | 673 | 693 | **1.51** |
| Stored column's pairs, dense, CPU ms | 2.27 | 3.48 | 2.19 | 2.49 | 3.83 | 2.90 | 1.28 |
| Stored column's pairs, sparse, CPU ms | 2.09 | 2.10 | 1.95 | 2.25 | 2.19 | 3.06 | 1.08 |
| Stored column's pairs, position, CPU ms | 2.64 | 2.12 | 2.43 | 2.27 | 3.30 | 2.45 | 1.01 |
| Append, steady, median, ms | 56.1 | 59.2 | 59.3 | 61.7 | 61 | 56.8 | 1.03 |
| Append, steady, p99 (worst of 80), ms | 108 | 134 | 119 | 140 | 133 | 149 | 1.18 |
| Append, burst, median, ms | 71.1 | 75.7 | 74.3 | 75.7 | 77.6 | 75.5 | 1.02 |
| Append, burst, p99 (of 140), ms | 98 | 122 | 115 | 110 | 109 | 115 | 0.96 |
| Whole detectors command, wall s | 36 | 10 | 35 | 41 | 56 | 106 | 1.60 |
| Whole run, wall s | 79.0 | 48.0 | 74.3 | 80.8 | 96.0 | 145.6 | 1.29 |
| Whole run, host CPU s | 197.2 | 126.4 | 144.9 | 214.9 | 172.9 | 202.6 | 1.40 |

Live time and a first search with a friend's position were worse in every run. So was the wall time of the whole command for detectors, which also draws and loads its data. That was not traced.

### Leads for part 4

- In a flood the steward removed voters that were only starved. After 10 s without a sync, each request's authentication asks them again.
- Writes once stalled for 134 s beside a wipe and a pause, at a load of 300.
- A retried `open_run` that is "fenced" has also fenced its predecessor. `Context::last_present` keeps a time from when most clocks were fast. The status may go by an old copy of the catalog behind a slow relay.
- `4101 # bad data` keeps its run, and `# Bad runs (removed)` is refused before a later comment. `GPS seconds (not UTC)` loads ten years early.
- One addition to 299 watched runs made a look take 5.7 s.
- Untested: a full catalog on real nodes, the reserve, changes of keys, renewed certificates, recoding beside freeing, and rates over trimmed runs.

## Part 4 of 4, 2027-01-09

The project's CI refused part 3 for [a test that failed by chance](../bugs/rebalancing-test-by-chance.md) in 1.8% of its runs (T9). [A hunt](../bugs/tests-that-race.md) then mended seven more that failed under load.

| | Bugs |
|---|---|
| Fixed | T9; [Z4's rest](../bugs/refused-trim-closes-run.md); [Q3's heartbeat and the pulser's wrong picks](../bugs/friends-refused-or-misled-by-old-steps.md); [the advice for GPS units](../bugs/advice-without-leap-seconds.md); [remembered fast clocks](../bugs/remembered-fast-clocks.md) |
| Fixed in part | [Z8 and Z17](../bugs/repeated-trips-stay-live.md), with one more heuristic; [Q3's watch](../bugs/watch-misses-changes.md); traded ties; remarks in run lists |
| Fixed and undone | [Titles with commas](../bugs/run-list-titles.md). [Rows after the end marker](../bugs/rows-after-the-end-marker.md), though its tester would have kept that fix |
| Only read | Z5 again had no attempt on running nodes. There is still no etcd 3.5 for M11 |
| Not tried again | The rest of L2, G3, M1 to M3, M5, M6, M8 to M10, O8, V1, V13 and E18; X7, X8 |

### The last testers

Three tested the core, the clients and the operator's tools (H1 to H9), and six the fixes.

| Id | Bug | State |
|---|---|---|
| H1, H3, H4 | [Loads wait for slow disks; another cluster's id gets a vote; `declare-lost` of a running node](../bugs/leads-in-the-catalog.md) | Open |
| H2 | [An old disk holds up a restore](../bugs/old-disk-holds-up-restore.md), since this round | Open |
| H5 | [`where()` of bools spread a null](../bugs/where-of-bools-spreads-null.md) | Fixed |
| H6 | [Joined HDF5 files](../bugs/f10-joined-files.md) | Fixed, but for a virtual dataset's sources |
| H7, H9 | [Units beside row numbers, and slips of loads](../bugs/small-slips-of-loads.md) | Fixed, but for a corner. `recorded` under a gate is only documented |
| H8 | [A trim hid few events](../bugs/trim-hides-few-events.md) | Fixed, with one new false refusal |
| H10 | The fix of `events=` refused ordinary work, and was slow | In part. Both remain with a coarse clock and dropped events, through `regrouped` in `_moved` |
| H11 | The fixes of files kept bad runs, and shifted units | Undone or mended. The mean of two GPS clocks passes again, through `_others_add_a_date` |
| H12 | [Quiet stretches under `max_silence`](../bugs/repeated-trips-stay-live.md), since this round | In part |

The tester of H12's fix had three minutes. Of 864 rates, 0.7.0 refuses 160 and gets 93 wrong at once; this release refuses 220 and gets 4 wrong at once, and 5 more after its advice.
**36 that 0.7.0 answered rightly are now refused**, which misses the target. Their advice gives the truth.

The rests of H10 and H11 have no expected failure. Nor do the README's lines on costs, floods and stalls, a cancelled comparison, short outages, unproved slips by 0.7.0, and some corners of restores, watches and rates.

### The promises after the last fixes

On `6280d5c3`, by one who wrote no fix: 9,241 recorded calls under 46 faults of 18 kinds showed no violation, and the checker caught 20 of 20 planted errors. etcd's own unsynced writes were not dropped.
With 328 probes, 166 of the 274 promises held, and 86 held in part: a clause was not tried, or a known issue bears on it. P11, P182, P202, P209 and P251 were not checked.
**Known issues break 17:** P25, P46, P68, P87, P92, P93, P95, P120, P125, P150, P187, P224, P225, P232, P243, P267 and P274. The catalog's and nodes' expected failures were not run, and would add to those.

### Tests that are less strict

The two tests of 10,000 runs go without upkeep. A full catalog must refuse by twice its quota, not once. `BudgetTest` allows a refusal if its own pings stalled.
The trusted shift's run is no longer periodic, since that is now refused. The audit of drawn searches has a seed, and four times the searches at half the rate.

### Runs of the fourth part

The Python tests but the timed ones ran on `097e24dd`, at a load of 300 and more. Two cases of `test_disks.py` failed among 4,701: appends went on, but too slowly for the first 100 batches in 120 s, before any fault.

`.ci/run` on `eb3b170c`, beside the check of promises, failed in `Simulation.KeepsThePromisesWhileAnotherDatasetIsExpired/12` under ASan: a client gave up after calls that timed out. That looks like T4's starvation, but was not traced. All three tests are unchanged.

The last run began on `872980a3`, after which only text changed, with too little time left to be sure of its end.

### Speed at the end

`9a86685f` against `b8e66f87`, as [before](#speed-once-more). That still had the wait after the end marker, and lacks H12's fix.

| Figure | Start 1 | Start 2 | Start 3 | Cand. 1 | Cand. 2 | Cand. 3 | Cand. / start, medians |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Standard search, CPU ms | 5.52 | 7.07 | 7.11 | 8.86 | 6.5 | 6.95 | 0.98 |
| Live time, CPU ms | 302 | 222 | 242 | 517 | 461 | 480 | **1.98** |
| Friends' pairs, dense, CPU ms | 9.94 | 14.67 | 10.40 | 10.89 | 9.02 | 9.86 | 0.95 |
| Friends' pairs, sparse, CPU ms | 4.91 | 4.74 | 4.44 | 6.50 | 3.38 | 3.95 | 0.83 |
| Friends' pairs, position, CPU ms | 2.36 | 2.41 | 2.93 | 3.04 | 2.14 | 3.86 | 1.26 |
| Friends' pairs, position, first search, CPU ms | 453 | 518 | 481 | 944 | 526 | 658 | **1.37** |
| Stored column's pairs, dense, CPU ms | 2.34 | 2.14 | 2.34 | 5.71 | 1.94 | 2.93 | 1.25 |
| Stored column's pairs, sparse, CPU ms | 2.27 | 2.01 | 3.48 | 2.23 | 2.42 | 1.93 | 0.98 |
| Stored column's pairs, position, CPU ms | 2.23 | 2.08 | 2.11 | 3.64 | 2.11 | 3.91 | 1.73 |
| Stored column's singles, dense, CPU ms | 12.59 | 12.95 | 13.45 | 16.29 | 14.54 | 16.38 | **1.26** |
| Append, steady, median, ms | 55.5 | 56.6 | 59.9 | 60.2 | 56.8 | 63.5 | 1.06 |
| Append, steady, p99 (worst of 80), ms | 115 | 108 | 98.7 | 110 | 131 | 206 | 1.21 |
| Append, burst, median, ms | 73.5 | 73.2 | 72.2 | 73.6 | 71.5 | 74.6 | 1.01 |
| Append, burst, p99 (of 140), ms | 123 | 102 | 104 | 115 | 110 | 116 | 1.11 |
| Whole detectors command, wall s | 27 | 31 | 13 | 46 | 10 | 26 | 0.96 |
| Whole friends command, wall s | 13 | 12 | 12 | 13 | 12 | 12 | 1.00 |
| Whole ingest command, wall s | 26 | 27 | 27 | 27 | 28 | 28 | 1.04 |
| Whole run, wall s | 65.7 | 70.1 | 52.2 | 86.6 | 50.3 | 66.6 | 1.01 |
| Whole run, host CPU s | 195.3 | 138.3 | 130.0 | 226.0 | 138.1 | 154.9 | 1.12 |
| Whole run, wait for the host's CPUs, s | 0.58 | 0.28 | 0.66 | 1.34 | 0.30 | 22.7 | 2.31 |
