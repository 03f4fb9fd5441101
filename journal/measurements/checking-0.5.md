# The independent check of 0.5.0

The checker wrote none of the product, and did not read the engine. It worked from the promises, the manual and the harness.

No checked record had a wrong answer or lost an acknowledged write. But **a restore on real machines did not end**, and the target for
the slowest searches was missed.

## What is promised, and what checks it

| Promise | Held against |
|---|---|
| An acknowledged write survives two machines | Watermarks, resumptions and versions of every call; reading all back after two are destroyed |
| A search is exact, and the same every time | The brute-force reference, on what the record says that the snapshot holds |
| Every address resolves | The digest of what was written, for every fetch |
| A swap is atomic for each run | Each row's edition; swaps that are abandoned |
| No answer is silently partial | Every error must be retryable, and every answer whole |
| Faults cost only time | Full redundancy within 180 s. With two failed, ingest stalls under 5 s, and p99 of searches under 1 s |
| Syncs come before acknowledgements | Power cuts that drop unsynced writes |
| Sketches change no answer; overload only refuses | `sketches`, which is new |
| 0.4.0 runs beside it, and its data opens whole | `upgrade`, which is new: the old test had no faults while releases were mixed |

The harsh workload had stopped working, since it patched a constant of the client that had been renamed.

## What failed

**The restore.** Twelve one-core machines at `8ce238a` held 30 million rows in full-size segments, and about 8 GB of other data. Two had been
destroyed five minutes before, and replaced. All lost power under load, and the catalog, with no backup. Their raw disks were mounted 25 to 36 s late.

With every node and disk up, the recovery started over about every 20 s: "object 0 of volume ... is out of reach". The two objects that were
looked at were segments of 149 and 39 MB, with six and four copies of full length on running nodes. The recovering node saw most of its peers as silent
for 3 to 6 s, so it probably swamps itself with reads. After ten tries it was stopped. The next node got through once, and after the agreement
to go on without the first it failed four times. The machines were given back after nine minutes.

Calls were refused retryably throughout, but nothing could be read back. No fix has been tried on real machines. Local restores have small
segments and many cores, and did not show it.

**A sketch that is damaged on all three holders.** The manual said that a search then uses the exact values. In fact each node drops its whole copy,
the last one too, and searches are refused. That is beyond the fault model. The claim was withdrawn, and it is now a known gap.

One etcd member panicked as it gave up its seat: "failed to find local ID in cluster members", in a status call. It voted again 2 s later.

## On one machine

On 24 shared cores, at load averages of 70 to 300. Times are for faults of one or two machines. `71109d2` is the first commit with the conversion.

| Programs | Run | Faults | Slowest search | Longest stall | Violations |
|---|---|---|---|---|---|
| Just before `71109d2` | `local --seed 1001 --episodes 12 --nodes 12 --large` | 37 | 2.0 s | 2.6 s | 0 |
| `71109d2` | `local --seed 1008 --episodes 12 --harsh --cache-bytes 3000000 --skim-after 0` | 31 | 1.6 s | 2.9 s | 0 |
| `71109d2` | `sketches --seed 1003 --skim-after 0` | 10 | 16 s* | 3.6 s* | 0 |
| `71109d2` | `sketches --seed 1007` | 10 | 20 s* | 6.8 s* | 0 |
| `71109d2` | `restore --seed 1002 --harsh`: empty, old, late and absent disks | 18 | | | 0 |
| `71109d2` | `upgrade --seed 1004` | 19 | 0.6 s | 2.6 s | 0 |
| `71109d2` | 15 million rows in full-size segments of 0.4.0, converted through three power cuts; then two disks wiped | 12 | | | 0 |
| `0dea3b9` | `upgrade --seed 1010` | 19 | 1.5 s | 2.3 s | 0 |
| `71109d2` | `restore --seed 1009 --nodes 12` | | | | Not checked: stopped for time in the last of eight rounds |

\* Under overload, with every disk held to 20 reads a second.

## On twelve machines

Virtual machines of one core, with default settings. Their processors vary, and their traffic passes through tunnels. They began at `0dea3b9`, and each ran
`8ce238a` from its first restart: all of them from the power cut on. A client of eight cores ran these side by side for 7.5 minutes:

    python -m tests.faults workload DIR --config client.toml --seed 21 --raw-bytes 3000
    python -m tests.faults workload OTHER --config client.toml --seed 22 --harsh
    python -m tests.faults full THIRD --config client.toml --seconds 420 --seed 23 --harsh

The two workloads had **no violation** in 12,500 searches, 2,700 appends, 1,350 loads and swaps and 1,850 fetches, and were read back from the ten
machines left. `full` loaded six runs and swapped two, and its snapshot had those versions. It has **no verdict** on its rows and searches: the checker
began the restore too soon, and it gave up before it had printed its findings.

| Fault | Held for | p99 of searches | Slowest search | Longest stall |
|---|---|---|---|---|
| None | | 0.8 s | 2.8 s | 1.8 s |
| Two lose power, the catalog's leader among them | 8 s | 0.8 s | 8.8 s | 1.1 s |
| Two are paused, twice | 12 and 15 s | 0.9 s | 1.8 s | 1.7 s |
| Two are cut off | 15 s | 0.6 s | 0.9 s | 1.6 s |
| Two are killed | 8 s | 1.2 s | 2.8 s | 3.1 s |
| Nobody hears two | 15 s | 1.0 s | 2.1 s | 1.9 s |
| Two disks do 20 operations and 3 MiB a second | 20 s | 0.7 s | 4.7 s | 4.3 s |
| Two are destroyed, the leader among them | For good | 1.7 s | 14.6 s | 4.3 s |
| The cluster splits into halves | 8 s | 1.2 s | 9.1 s | 1.5 s |
| All lose power | 4 s | 10.6 s | 10.9 s | 11.3 s |

So with two failed, ingest met its target of 5 s. Searches missed theirs when two were killed or destroyed. The calls of 8.8 and 14.6 s were fetches around pairs,
and the first outlasted its fault. These searches cover little data; [cluster-runs.md](cluster-runs.md) has large ones.

## Replaced tests, read again

| Test | Finding |
|---|---|
| The checker's excuses | Too wide: a lost snapshot was excused even if a writer had been given its id. Mended, with a test |
| `AClosedRunIsCompactedThoughItsNodeIsLost` | Weaker: its planted failure hit the note of the closing, and not the merge. It is aimed at the write after that again |
| Tests that set `skim_after` | As strict, but the random searches of sparse events had been missed. They now run with 0 and 32 |
| `fetches_test`, now in `recovery_test` | It lost one case: a recovery that ends during the fetch |
| The others | As strict, or stricter. Where an expectation changed, the behaviour changed on purpose |

## Not run

- On real machines: mixed releases, conversion, damaged sketches, firewalls and write-offs.
- `plant` (its 33 anchors apply), `grow`, `convert`, `status` and `lose`.
- Deleting, which was not built.
- Any commit after `8ce238a`.
