# The independent check of 0.4.0

The checker wrote none of the product. It worked from the promises, the manual and the harness, and saw only the few
source lines that planted bugs need as anchors. [testing.md](../../docs/testing.md#faults) has the method.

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

Both were mended before the final commit, on which those seeds pass. The first is a race, so that says little: it did not recur in 10 restores.

The checker's own mistakes, each of which first showed as a violation or a crash:

- It expected a step `where` in the cut flow of a search that has none.
- It expected every watermark to be the end of a batch. While the first batch after a trim is under way, `latest` can have the
  watermark at that batch's start. Such a snapshot is exact, so the checker now allows that one value. The same record then passed.
- It read the nodes' counters from a status without a quorum, which lists no nodes. That ended two runs, which were repeated with the same seeds.
- Its live writer did not open its run again after a restore, as the manual asks. A writer that had saved no batch yet was fenced, and gave up
  (`restore --seed 832 --nodes 12` at `c112b8f`). It now opens the run again, and the checker allows that conflict only across a restore.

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
| `903fa04` | Seed 815 as above | 15 | 0.5 s | 1.0 s | 0 |

`plant` caught 14 of its 15 bugs at `2aabb40`, after the anchor of the trusted token was moved. It missed the node that keeps quiet about
a dead disk, whose trial had been replaced meanwhile. At `6b3e3aa` it caught that one, a new one (a stale shortlist), and the two usual trials
by schedule. The seven bugs in extents and recoding came later: their anchors apply, but only their author has run them.

## The final commit

[The last section](#the-runs-of-the-final-commit) has the runs of `08acb61`. The two of `restore` used the programs of `c112b8f`, whose sources are the same.
`test_disks.py`, `test_replaced.py` and `test_upgrade.py` passed on it too. `plant` was not run again.

The real machines' faults were fixed beforehand, in pairs of machines, on the guess that the catalog's lead would wander through them. It did not:
after the first fault it sat on other machines. So a second, short run aimed the slow disks at the leader, and gave the longest stall, 3.2 s.
The same fault had cost 5.8 s at `a77580e`. The slowest full-size write, a swap, took 46 s during the repair after two machines were destroyed; most took 9 to 20 s.
Checking the largest record took longer than half of the run itself.

## Two more runs of `restore`

A second reader found the checker's excuse for a fenced writer too wide. It now ends when that writer saves a batch. Two runs of
`restore --seed 832` on seven nodes followed, beside the test suite. The same seed had passed on twelve; timing is not seeded. Both failed,
so two clean runs had been weak evidence.

| Seen | Cause | Change |
|---|---|---|
| A fetch of acknowledged records was refused as bad input | The recovery had not yet committed their pack again | `fetch` says retry while a recovery is pending. Not in the reader: the recovery itself takes that fault to mean that an object is gone. |
| Five batches that were refused as fenced came back, and the new writer's were then a conflict | A takeover left no note until the new writer had stored a whole batch. The power failed 0.1 s after it. | A takeover writes a note of the whole run before it answers. Among states with one watermark, the one that fences the other's writer wins. |
| A snapshot that showed an unacknowledged closing was refused | Notes are written after the commit, and readers don't wait for them | None. It is a known gap, and `restore` reports it when it happens. |

Two tests failed only on a busy machine, in their setup. The defragmenting test overwrote one key, so compaction kept its databases
at 48 to 72 MiB, mostly under the 64 that count as bloated. The recoding test wrote 12 MB within a grace of 400 ms under ThreadSanitizer.
Both setups were replaced and read by a second reader; no assertion changed.

## The check before this one

### On one machine

Commit `2a54f84`, on 20 cores of a shared machine, at load averages of up to 65. There was **no violation**.

| Run | Nodes | Faults | Calls | Longest ingest stall after one or two failed | After a fault of the whole cluster, the outage included |
|---|---|---|---|---|---|
| `local --seed 401 --episodes 40 --large` | 12 | 102 | 56,845 | 1.6 s | 24.4 s |
| `local --seed 601 --episodes 16 --large` | 7 | 41 | 26,040 | 1.4 s | 15.2 s |
| `local --seed 704 --episodes 16 --large` | 7 | 42 | 26,165 | 1.5 s | 17.0 s |
| Seed 705, nine kinds, with full-size segments and `full` beside it | 12 | 34 | 11,719, and 9 full-size writes | 2.3 s | 13.3 s |
| `status --seed 7 --episodes 16` | 7 | 32 | 2,882 statuses and 32 waits | | |

Seeds 401 and 601 failed on earlier commits, and ran with the harness of `8a8ef91`, which has fewer clients. Full redundancy was back within 32 s.
`plant` caught all 14 bugs.

### On real machines

**The code after `a77580e` has not been checked on real machines.** Nor have firewall faults or a write-off. Writes and the catalog's lead now go round
slow disks, which has [its own trials](../decisions/slow-disks.md) on real machines, but the stall of 5.8 s below has not been tried again under this workload.

Commit `a77580e` with default settings, on twelve virtual machines and a client, for 9 minutes. Eight had one core.
Lanes need four, so one had four cores and three had eight. Their processors vary, and their traffic passes through
tunnels. These two ran side by side:

    python -m tests.faults workload DIR --config client.toml --seconds 1500 --seed 12 --raw-bytes 3000
    python -m tests.faults full OTHER --config client.toml --seconds 540 --seed 12

| Fault, held for up to 15 s | One machine | Two | Four or all | In all |
|---|---|---|---|---|
| Power loss, with unsynced writes dropped | 2 | 3 | 4 | 9 |
| Pause | 1 | 1 | 1 | 3 |
| Partition | 2 | 1 | 1 | 4 |
| One-way partition | 2 | 2 | | 4 |
| Slow links: up to 1.3 s of delay and 15% loss, or 2 Mbit/s | | 2 | | 2 |
| Slow disks: 20 operations and 3 MiB a second | | 1 | | 1 |
| Destroyed for good | | 2 | | 2 |

Of the 19 faults of one or two machines, 11 hit the catalog's leader: between faults, the lead was handed to a frequent
victim. Three power losses of the whole cluster came within 1 s of the answer to a full-size load or swap. The fourth took four voters while
another node was joining as a learner. Each destroyed pair included the leader. Empty machines replaced the first pair, and the second stayed away.

| Outcome | |
|---|---|
| Violations | **0** |
| Calls of the workload | 42,463, among them 4,244 appends, 1,890 loads, swaps and reverts, 11,179 searches, counts and histograms, and 4,080 fetches |
| Long scopes | 1,619 of those, among them 222 good-run lists and 400 fetches around pairs |
| Uploads through lanes | 52. The client abandoned 7 on purpose, and 2 others were broken off |
| Refused, with a retryable error | Three fetches while the cluster was split. Also 49 fetches to a file and 147 tries of a token, whose clients wait 1 s at most |
| Refused, as they had to be | All 194 appends that had to conflict, and 481 that were fenced or followed a failed batch |
| Read back from the ten machines left | Every event and record of the last snapshot, and of three older ones |
| Full-size runs | 13 loads and 5 swaps. All 64,971,120 rows of the last snapshot were right, read while the second pair was destroyed and repaired |
| The flood | 10,544 scans in 180 s of the faults, each with the right count |
| Longest ingest stall after one or two failed | 2.7 s, against a target of 5 s. **5.8 s** while two disks were slow, the leader's among them |
| Longest stall after a fault of the whole cluster | 5.0 s, during a split of 8 s |
| After the first pair was destroyed | Full redundancy was back after 76 s, before the new machines started. The waits for detection and repair are included |

These machines keep what was written past the kernel's cache even without a sync. So their power losses test the rest
of a large segment, its checksums and its name, but not a disk's own cache. The local power cut does.

## The runs of the final commit

These stood in the manual of 0.4.0.

### Local runs

Commit `08acb61`, as separate processes on 24 cores of a shared machine, at load averages of up to 110. There was **no violation**.
Two later runs of `restore` found two faults, which are fixed.

| Run | Nodes | Faults | Calls | Slowest search after one or two failed | Longest ingest stall after one or two failed | Longest stall after a fault of the whole cluster, the outage included |
|---|---|---|---|---|---|---|
| `local --seed 901 --episodes 16 --large` | 12 | 47 | 24,590 | 1.5 s | 2.3 s | 10.4 s |
| `local --seed 902 --episodes 24 --harsh --cache-bytes 3000000` | 7 | 59 | 11,862 | 1.4 s | 2.7 s | 14.1 s |
| `restore`, seeds 832 and 834 | 12 | 20 | 11,205 | 0.3 s | 0.5 s | 23.8 s |
| `grow --seed 905` | 7, then 12 | 12 | 7,343 | 0.7 s | 0.9 s | 16.0 s |
| `convert --seed 906` | 7 | 10 | 2,434 | 0.1 s | 0.4 s | 44.6 s |

### Twelve machines

Commit `08acb61` with default settings, on twelve virtual machines for 9 minutes. Eight had two cores, and four had four. Their processors
vary, and their traffic passes through tunnels. Two more machines ran these side by side:

    python -m tests.faults workload DIR --config client.toml --seconds 1200 --seed 12 --raw-bytes 3000
    python -m tests.faults workload OTHER --config client.toml --seconds 1200 --seed 13 --harsh
    python -m tests.faults full THIRD --config client.toml --seconds 540 --seed 14 --harsh

The last two then ran for 75 s more on the ten machines left, while the catalog's leader had one of two slow disks. The leader was hit in only
one other fault of two machines, a power loss.

| Fault | Times | Held for | Slowest search | Longest ingest stall |
|---|---|---|---|---|
| Two machines lose power, and their unsynced writes | 3 | 3 to 12 s | 1.1 s | 0.8 s |
| Two are paused | 2 | 12 to 15 s | 1.5 s | 1.2 s |
| Two are cut off: from the nodes, from the clients too, or one way | 3 | 15 s | 2.0 s | 1.2 s |
| Two disks do 20 operations and 3 MiB a second, after a third did for 8 s | 3 | 25 s | 1.6 s | 3.2 s |
| Two are destroyed. Full redundancy was back after 77 s | 1 | For good | 1.5 s | 1.4 s |
| The cluster splits into halves | 1 | 8 s | 8.2 s; one was refused | 3.3 s |
| All lose power | 2 | 4 s | 8.3 s; one was refused | 8.2 s |

So no search waited out a fault of two machines, and ingest then stalled for less than the target of 5 s. The data was small beside the
nodes' memory. With a long history, lists that must be made again slow searches far more.

| Outcome | |
|---|---|
| Violations | **0** |
| Calls of the two workloads | 81,524, and 2,549 in the last 75 s. In the 9 minutes, 9,001 were appends, 2,787 other writes, 25,916 searches of all outputs, and 4,166 fetches. A sweep counts as its six searches |
| Refused, with a retryable error | The two searches above. Also 201 fetches and 178 tries of a token; the clients that fetch to a file or try tokens wait 1 s at most |
| Read back from the ten machines left | Every event and record of each workload's last snapshot, and of three older ones |
| Full-size runs | 20 loads and 6 swaps. Every row of the last snapshots was right: 100 million |
| Readers of those runs | 46 whole runs were streamed, and 36,356 scans counted, all rightly. Of 945 tuned searches, 200 were asked again with `skims=False` and 12 of the reference, with the same answers |

These machines keep what was written past the kernel's cache even without a sync. So their power losses test the rest
of a large segment, its checksums and its name, but not a disk's own cache. The local power cut does.

Several disks, conversion, recoding, a restore, mixed releases, fencing, firewalls and write-offs have been checked on one machine only.
