# Release 0.9.0 at full size

## Questions that only real machines answer

One machine has neither the 10 TB of disk nor the cores. The last run on 499 machines missed every target for traffic, and three fixes came after it: for the repeats of wide searches, for a fetch's hedges, and for the whole tables that `explain` sent to every node. None has run at this size.

1. Do they hold? Are calls still repeated, does a fetch still read its records 1.5 times, and does any node die under five mixed searches a second?
2. What is each figure of the targets' table on this build, with 95 billion entries? What are the highest standard and mixed rates at which all finish?
3. In which functions does a node spend a standard and an off-time search, and what holds up the last machine?

The smallest cluster whose disks hold it is 499 machines of one core, with three copies. It is held for an hour at most.

## The run

It took 59 minutes and 508 core-hours. **A** is `1f23bc50`, which had passed CI and loaded the data. **B** is `7fdcf05a`, which had not been through CI. It adds fetching from holders, shares by each machine's pace, budgets for retries, and less reading for off-time searches.
B read A's skims, so its better choice of skims was not measured. Nor was any later commit. [Where the time goes](where-the-time-goes.md) has the table, and [docs/scale.md](../../docs/scale.md) the settings.

These hosts were slower than [the first try's](full-size-first-try.md): the generator took 50 s of each core, against 37, and the client's link carried 300 MB/s, where an earlier run had 660. So compare A with B, and with that run only by counts.
Even A and B ran one after the other, once, with different draws. A's standard rows followed the load, and B's a restart.

| Seconds: median; p99 (answers) | A | B |
|---|---|---|
| Standard counts, one at a time, after a restart | 0.51 (39) | 0.46 (53) |
| 2 a second | 1.2; 4.8 (57) | 0.74; 2.1 (55) |
| 5 a second | 6.1; 24 (147) | 1.6; 4.5 (146) |
| Repeated calls for each, at 2; at 5. The first try had 353; 420 | 123; 293 | 41; 88 |
| Live appends at 5 a second, median | 9.0 | 0.19 |
| 20 a second, single tries | 73% refused. 8.7; 22 (90) | 61% refused. 6.1; 17 (112) |
| Finished a second, in that row | 3.8 | 5.5 |
| Mixed, with rows, 1 a second: standard under a million | 1.9; 10 (31) | 2.7; 12 (37) |
| All under a million | 1.0; 10 (63) | 1.1; 36 (74) |
| Mixed, as counts, 2 a second | | 10 of 105 unfinished after 50 s more, all off-time. Standard 0.71; 16 (48) |
| Mixed, as counts, 5 a second: no answer | 154 of 285 | 399 of 1,021 |
| Standard under a million | 20; 94 (49) | 7.0; 135 (307) |
| Picks; appends, median | 20; 20 | 0.49; 1.3 |
| One off-time count of everything; a node's work | 30; 5.1 | 22; 6.3 |
| The job's search; its fetch | 2.0; 51 | 1.6; 43 |
| Power loss: the first answer, from the order to start | 41 | 39 |

A's row at five a second began a minute after a restart, and lasted 60 s against B's 205.

| A, mixed with rows, 1 a second. Two machines were | Standard under a million: median; worst | All under a million |
|---|---|---|
| Paused | 2.2; 11 (19) | 1.7; 80 (28) |
| Slow | 3.4; 11 (21) | 2.3; 11 (36) |
| Cut off | 1.4; 12 (19) | 0.9; 12 (35) |
| Destroyed | 3.0; 11 (15) | 1.2; 17 (27) |

Each fault lasted about 45 s of one row, and all 203 searches finished. The one of 80 s was off-time. The sound cluster's tail hides what faults cost. Nothing was degraded when we looked, 80 s after the two were destroyed.

## The answers to the questions

1. **Repeats fell,** to a third at two a second and by less at five. B cut them to a third again.
2. **A fetch no longer floods.** Holders read 1.04 times its size, and 2% was asked twice. Asking the holders gained little, since the client then spent about 20 s of CPU on each GB. With 32, 64 or 128 holders at once it fetched 118 to 138 MB/s.
3. **No node died,** in three overloads. No kernel's log has a kill, and under B's overload the largest node had 3.1 GB. The cache was also 0.7 GB smaller than in the first try, so this does not show which change helped.
4. **Every target for traffic is still missed.** On B, standard counts held at five a second for the 30 s tried, and the mix at one.

## What stands in the way

1. **Off-time searches.** One of everything costs what 80 standard ones do, and reads nearly 4 GB from every disk. A tenth of the mix is off-time, and at two a second the machines were 9% idle. Standard searches beside them take ten seconds.
2. **A standard count costs a node about 80 ms.** Twenty a second would need 1.6 cores of each before any waiting.
3. **Overload does not protect cheap searches.** At five mixed a second, 156 of 507 standard ones got no answer, and 29 answers under a million rows took over a minute.
4. **The last machine** doubles a count's time even at low rates.
5. **Reading at rest.** During the two fetches no search ran, yet nodes read 100 to 200 MB of index each. That is probably the renewal of warming.

## What was checked

All 1,957 answers that were kept passed [the audit](../../docs/benchmarks.md#the-audit), whose samples are about an hour of the history. Each record of both jobs was the generator's. The probes of fetching were not checked.
One count had the same 1,000 bins of the whole history on A, on B, after every fault and overload, and in the first try, where it also ran without skims.

## What failed, and what was not run

- **The 1,000 mixed searches with rows, on A, were lost.** One client machine stood for 400 analysts. It was saturated while a sampled node was 82% idle, and its kernel killed two of the benchmark's processes at 7 and 8 GB, for which the benchmark then waited. No answer of that row was kept or audited.
  So the rows at five a second ask for counts, which spares the cluster the rows too. Rows at that rate need several clients.
- A third job, with the client of `ddf562e2`, was cut off by a limit of 58 s just after its fetch, and gave no figure.
- Some rows ran beside a profile of one machine or the collecting of logs: A's two a second and its fetch; both off-time counts; and B's mix at one a second.
- Not run: four copies; default settings; records for every event; faults on B, or at five mixed searches a second; standard rates between 5 and 20.
