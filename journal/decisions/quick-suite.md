# A quicker suite

`.ci/run` took 32 minutes with a warm compiler cache and 48 without. Its stages ran in series, five workers ran all Python tests, and three old releases were built under one lock
while those workers waited.

| Change | What it gains by itself |
|---|---|
| Only 0.6.2 is built, and before the tests | Two builds fewer. One of today's size takes 42 core-minutes |
| The compiler's cache lies outside the checkout | A clean clone had always been cold. The programs take 7 s from the cache, and 98 s on 32 cores without |
| `tools/tidy.py` remembers which sources have passed, by their contents, headers and flags | About 13 core-seconds for each unchanged file |
| Six workers for the fault tests and nine for the rest, side by side | 9.3 and 8.3 minutes, on a machine that had other work |
| Tests with clusters of their own go first and singly, and the others by file | Not measured apart. An idle cluster of five costs 0.45 cores, so the shared ones should start late |
| The tests of `cluster` run in five shards | In one piece they took 702 s under TSan |

## What failed

**Seventeen workers, longest tests first.** Twelve fault tests failed, on a machine at a load of 280, and the run was ended before it printed their causes. A fault test keeps about three
cores busy, so they must not all go first. And Linux shares cores by session: each node has its own, while 104 workers, checkers and relays of faulty links had one between them.
Now each worker starts a session, and the fault tests have a smaller pool. Both changed at once, and all of those tests then passed unchanged, at a load of up to 200.

**The C++ tests beside the Python tests.** The load rose to 280, and after six minutes only 56 of 145 had ended. They have a stage of their own again, which takes about ten minutes. So the whole misses its 15.

**Precompiled headers** took two files from 11.5 and 13.9 s to 8.8 and 10.6 s, for a header of 260 MB in each build, which clang-tidy can't use. Declaring libstdc++'s prebuilt
formatter gained nothing on those files. Neither was kept.

## Where the 31 minutes go

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied.*

These are from the logs of whole runs on 32 cores. The last row is from two runs of that stage on a busy machine.

| Stage | Seen | Outcome |
|---|---|---|
| C++, 778 s | TSan's shards add up to 8,146 s on 11 slots, so the best order would take 741 s | Left. Only more tests at once would shorten it, and that has failed before |
| Python, 669 s | In one run eight workers ended within 50 s of each other, and one 100 s after them. Its folders fit `test_drawn.py`, which it began after 166 s | That file starts first, and its compilers are niced. The fault tests take 558 s, so this gains at most 110 s. No whole run has measured it |
| Timed, about 300 s | The upgrade took 399 and 427 s, and the other 37 tests about 170 s together. It has 23 restarts of 12 s each, and then 120 s of checking | Left. Starting it first would put its load beside all the others |

A precompiled `event_loop.h` gave the same libraries, and took a search's loop from 5.2 to 4.2 s, the general one from 6.3 to 4.7, and a term from 2.1 to 0.8. It has 105 MB, and was not kept.

## Old segments without an old release

Six fault tests needed 0.4.0, to write segments that are then converted under faults. A fixture would have lost the writes and swaps that go on in the same dataset. So the writer of
those segments moved from the server to `tests/support`, and a test program links it into the server in place of `encode_segment`. The tests keep their workload, seeds and limits.
The files that 0.4.0 itself wrote are still opened and converted from its fixture, but not under faults.

One test went with the code that it covered: only 0.5.0 took a retired node back.

## Races that it showed

`test_an_old_book_of_keys_does_not_lock_out_a_node_that_was_taken_back` failed once: the node stopped a second after it had joined. A node counts as cut off from the catalog until
its first refresh, and its check for a revoked key ran at once, while three others still had old lists. With "cut off" forced, one run of four failed in the same way. The first check now
waits one period, and four of four passed. No test forces the race.

Three more were first blamed on the busy machine or found beside those, and each had a cause.

| Test | Cause | Wrong guesses |
|---|---|---|
| `Liveness.FinalisingEndsTheLeases...`, 13 of 150 runs | The tests' store let a late beat put a key back on a lease without its guard. etcd needs a guarded write for that | Starved threads |
| `Repair.TheScrubberFindsFlipped...`, 9 of 32 under TSan | If the listing of files found the cut before the scrub, `fragments_lost` did not count it | Frames of writes that had moved; a counter that lags |
| `Relays.ANodeStartsAfresh...`, once | A revision showed before it was noted as followed. After that fix, 13 of 3,200 runs took another history's commit: a slow answer was checked only against what the node had when it asked | A watch that begins again forgets its checksum |

`ReadWrite.ACodedWriteThatNeedsASlowNodeTakesTheLeastSlow` failed once at a load of 130, for no known cause, and then passed 111 times.
`SimulationOnSeveralDisks.KeepsThePromises/9` failed once under ASan, with calls that timed out, just as other work raised the load to 220. It gave no wrong answer, and was not traced.

## For 0.9.0: the build

The suite had grown to 31 minutes warm and 46 cold. A release build of everything took 191 CPU-minutes from nothing, with 32 compilers at once. Figures below are CPU time on that machine,
at a load of 50 to 300, from one run each. The same file varied by up to a third.

Wrong guess: the linker. All 28 links took 43 s together, so mold was not tried. The time was in the compiler's front end, as four files showed:

| Seconds | `column_ranges` | `disk_keeper` | `reader` | `inquiry` |
|---|---|---|---|---|
| As it was | 10.4 | 16.5 | 16.4 | 45.7 |
| The standard formatters declared `extern` | 9.6 | 12.0 | 12.5 | 26.0 |
| That, and a precompiled header | 9.9 | 8.3 | 13.9 | 35.7 |
| Those, and GCC collects garbage late | 7.9 | 6.3 | 8.8 | 24.5 |

- **The formatters** matter only to a file that calls `std::format`. The first three objects kept their size, so their gain in that row is noise, and `inquiry` lost 95 of its 272 kB. That may be why the earlier trial saw nothing.
- **A precompiled header has a floor.** With it an empty file takes 5.5 s, because GCC puts off instantiating the header's templates until the end of each file. For 500 files that alone is over the 30 minutes.
- **Units** share that work. The 17 files of `src/volumes` took 105 s singly and 46 s in three units, both with the header. Units without it were not timed.

All four were kept. The price is in a small edit: in `src/volumes` a file takes 6 s alone and a unit 15 on average, and the largest units take about three times that. An edit to a header, which is the common one, gains as the whole does.
The programs had been about 100 of the 191 CPU-minutes. They now took 42 (user time) at a load of 130, and the demo's two took 49 at a load of 250 to 300. Load inflates these, but the aim of 30 is not shown.
The server's speed was not measured before and after, and the compiler may inline otherwise in a unit.

| Problem | Choice | Not chosen |
|---|---|---|
| Files of one folder use the same private names. A clash is an error at best, and at worst picks another overload in silence | `cmake/units.py` keeps two files apart if one so much as mentions a private name of the other. About 590 sources became 181 units, with no rename | Renames: each new file could break a whole build. Units for the sanitizers only: the demo would miss its 30 minutes |
| Filling units in order moves many files at each edit, and empties the cache | A hash of the file's name picks its unit | |
| A precompiled header has other bytes in each checkout, and ccache hashes them | ccache never sees it: GCC finds it on the include path. Four other checkouts, each with its own edits, took 64 to 90% of their units in under 2.5 s each | CMake's own precompiled headers |
| A unit hides a missing include | clang-tidy reads each file alone, without the header | Clang's precompiled header for it took a file only from 15.9 to 12.2 s. On whole units, checks that look only at the main file would be lost |

The script reads names by the layout that clang-format gives, not by parsing. It missed one clash, of `<linux/tcp.h>` with `<netinet/tcp.h>`, which was a compile error.
Old commits were first kept inside the cache's folder, where ccache took its own settings for a project's and refused them.

## For 0.9.0: the tests

**TSan** no longer builds or runs the tests of searches, expressions and the generator, but for the two that start threads. A list of such tests would go stale, so the other builds fail a test that starts a thread
without "Threads" in its name.

**Why tests failed at a load of 300.** Linux shares cores by session. Every node of a Python test has one, but all C++ tests together had the runner's, and so the share of one node.
`KeepsThePromisesWhileAnotherDatasetIsExpired/12` of the release build, three times at a load of 310, each pair side by side:

| | Wall | CPU |
|---|---|---|
| In a session with several builds | 57, 45, 41 s | 27, 19, 21 s |
| In its own | 24, 29, 16 s | 15, 17, 10 s |

Its clients write for as long as the faults take, so a starved run also has more to do. ASan multiplies that, and a client gives up after 60 s. Each C++ test with threads now gets a session, and
builds, linters and serial tests share one at the lowest priority. The failure itself was not reproduced.

The two cases of `test_disks.py` need 100 batches in 120 s from real processes, which already have sessions. Nothing was found beyond too few cores, and nothing changed.
No clock was injected: the simulation's nodes are real threads that wait on the system's clock throughout the server, so it would need a scheduler of its own.

**The first whole run** shared the machine with other builds and test runs, at a load of 200 to 330, so it shows nothing about the 15 and 25 minutes. The release build took 114 s, mostly from the cache,
and the old release none. The fault tests took 1,226 s on six workers. Their longest, the upgrades, had started last, so those files now go first, which has not been timed.
At the lowest priority the ASan build had not ended after 20 minutes. The timed upgrade alone takes about 400 s, so 15 minutes is probably still out of reach.

## The first whole run, at a load of 200 to 460

It took 52 minutes, beside other builds and clusters on the same cores, so its wall times say little.

| Stage | Wall, s | CPU, s | What failed, and why |
|---|---|---|---|
| Python, faults | 1,226 | 8,626 | Three by a reprocessing that was needlessly refused, and one planted bug whose code was gone. Both mended |
| Python, others | 1,368 | 10,531 | 45 tests of behaviour that the contracts had changed, or of faults in them. Mended or replaced |
| ASan build; TSan build | 1,271; 227 | 3,262; 2,629 | |
| C++ without threads | 1,005 | 2,044 | Five shards passed 900 s, since they got only idle cores and there were none. Their limit is now 2,700 s |
| C++ with threads | 1,220 | 18,899 | One wrong test. The four ASan shards of the simulation passed 900 s, and in two cases a client's call timed out, as under 0.8.0 at such a load. One TSan shard was ended by a SIGTERM whose sender was not found |
| Timed | 287 | 1,533 | The upgrade under load, on a commit that still had the needless refusal |

The simulation's calls time out by the real clock, so it fails when starved. It now has eight shards, with the same cases, and starts only once the Python clusters have stopped. That is no cure: an injected clock would be.
The stages add up to 47,000 CPU-seconds at that load, or 25 minutes of 32 cores. So 15 minutes needs less work, and not only a better order.

## The second, alone on the machine

| Stage | From, s | Wall, s | CPU, s |
|---|---|---|---|
| Release build, warm | 0 | 74 | 160 |
| Python, faults; others | 75 | 990; 1,161 | 8,530; 11,063 |
| ASan build; TSan build, mostly warm | 75 | 243; 618 | 286; 1,384 |
| C++ without threads; lint | 937 | 223; 55 | 2,226; 606 |
| C++ with threads | 1,237 | 990 | 22,869 |

The guess that the first run's CPU times were inflated by its neighbours was wrong: they are the same. The suite makes a load of 200 to 430 by itself, and the C++ tests with threads are half of its work.

- ASan's `Size.GivesNewNodesAnEvenShareWhenItDoubles/24` failed: a volume was sealed between a write and its commit, which the test does not expect. It passed in the first run. What sealed it was not found. The likely cause is a holder that was starved, since 17 tests ran at once, each with an equal share of the cores however many nodes it has.
  The test is unchanged. The stage now runs 10 at once, and has not been timed so.
- In a separate run at a load of about 150, `test_a_running_cluster_gains_disks_and_loses_and_retires_one` passed in 573 s, for its usual 12. That is not traced.

## The longest fault tests must not go first

The next run failed in seven fault tests, six of them for too few batches or answers in their time. It was on the same code, but each Python stage took half as much CPU again, so the cores were slower.
All seven were in the four files that had been moved to the front, where six of them ran at once beside ten other workers. That is the mistake of "Seventeen workers, longest tests first" above, made again.
The files have their old order back, and the fault tests no longer share the machine with other clusters. No test changed.

## After CI ran out of time

A warm run took 54 minutes, and CI's cores took twice the CPU for it. Its failures were [a bug in the server](../bugs/backup-ends-nodes.md), so the builds still run beside the clusters.
Figures are from one run of each, old and new side by side, on eight cores of a machine at a load of 60 to 270.

| Change | CPU-seconds before and after |
|---|---|
| A sync on the simulated disk copies only what was written. It had copied the whole file, which since extents holds many fragments | 218 and 18 for `Load.ARunMayHaveMoreSegments...` under TSan, with the third row's changes. Syncs had been 85% of its profile. Tests of few fragments gain little |
| ASan's stand-in stacks have 64 KiB for each size of frame, not 1 MiB, and it keeps freed memory. Simulations start 300 threads a second | 66 and 49 for two simulations, by the stacks alone. With both, and no interception of TLS (not kept), 184 and 148 for 21 tests of `dataset`, and 70 and 41 for 14 of `cluster` |
| No thread waits for a simulated call, and paths are split without `std::filesystem` | 121 and 101 for 16 simulations of the release build, with a quarter fewer changes of thread. Not measured apart |
| Python keeps its bytecode, whatever the environment says | 11.8 and 5.9 for each worker's collection |

The order mattered as much, and none of its gains has been timed in a whole run.

- C++ tests had run ten at once, though a simulation keeps three cores busy and most others under one. Each program now says how many it needs.
- `test_drawn.py` took 706 s on one worker and began late, so one worker ran on alone for minutes. It now starts first, in two groups.
- The test of a running cluster's disks took 286 s, and once 573, for its usual 9. It loaded until node 0 had written to both new disks, which probably needs two of only four new volumes. Any node will now do.
- Release 0.8.0 takes 119 CPU-minutes to build. Only the fault tests need it, so nothing else waits for it.
- The fault tests keep their six workers, with which they passed on CI's slow cores.

| Not kept | Why |
|---|---|
| No stand-in stacks | 66 and 27, but ASan would miss a use after return |
| TSan at `-O2` | 83 and 101 for three simulations. ASan was not tried |
| Shorter stacks of allocations, and a smaller quarantine | 148 and 147 |
| Fewer checks in clang-tidy | All of them are a tenth of its 9 s for a file. The rest is parsing, and a precompiled header would hide missing includes |
| GCC collects garbage late in the old release too | 12.1 and 11.7 for one file |

The Python tests have no one large cost. Five nodes take 1.9 CPU-seconds to start and a quarter of a core at rest, 60% of it in etcd.

## The first whole run that passed

`88a6d776`, from nothing, on 32 cores of a Xeon, with some other work beside its first half: 2,552 s, 48,000 CPU-seconds, 28 GB of disk and 45 GB of memory.

| Stage | From, s | Wall, s | CPU, s |
|---|---|---|---|
| Release build | 0 | 201 | 3,145 |
| Python, others; faults | 202; 744 | 542; 591 | 7,962; 5,543 |
| Beside those, in turn: 0.8.0; ASan; TSan; serial C++; lint | 202 | 1,511 | 5,216; 4,808; 2,057; 612; 4,945 |
| C++ with threads | 1,713 | 597 | 11,854 |
| Timed | 2,311 | 241 | 1,720 |

The three stages of clusters, the simulations among them, can't overlap safely and take 33 minutes with the timed tests. So 15 needs an injected clock, or fewer cases.
