# Checking release 0.7.0

This check was made by someone who wrote none of the changes: relays, liveness by pings, altered files, fences, offers, and restores that keep histories apart.
It used 12 to 14 nodes on one busy machine, so answers were judged and not times. The clients' model shares no code with the project's checker.
The cuts, and the dropping of unsynced writes, are those of `tests/faults`.

**No acknowledged write was lost, and no snapshot gave other rows.** One promise of the manual was broken, and has been mended.

## The promises

| Promise | Checked by | Verdict |
|---|---|---|
| An acknowledged write survives two machines, a power cut, and old or empty disks | Reads throughout, and every record of `latest` at the end | Held |
| A search is exact and repeatable | Comparing rows, counts and histograms with the model, on old snapshots too | Held |
| `latest` holds all that was acknowledged; no node takes an old catalog for a current one | Readers that ask one node, also while it or its relay is cut off | Held |
| Every address resolves | Comparing the bytes | Held |
| A swap or upload is atomic; of rival loads one wins | Eight writes at once, with rivals for a run or a time, and clients that give up | Held |
| A failure gives only retryable errors | Sorting every error | Held |
| An emptied disk or altered file stops counting | Wiping two more nodes once the status allows it, or after 25 s with no status | Held, 12 times |
| Paused, isolated and deaf nodes go down, and no others | The status | Held in 3 trials. In 2 more the status timed out: see below |
| A restore keeps all acknowledged writes and their ids, and two bad disks leave no doubt | 23 restores under load, often two in a row, with 10 late disks and 3 hung nodes | Held |
| Late writes are never mixed into another history, nor lost unseen | 7 trials of two restores on old images of all disks, with the true ones mounted later | Broken in 1 of 4 on `9f13826`. Held in the 3 after `36a0148` |

## The runs

Those marked + had the fences before they reached the main line. All of these but the first two had the offers too.

| Commit | Faults | Calls | Flagged |
|---|---|---|---|
| `9f13826` | Splits, cuts, firewalled voters | 2,956 | 2 refusals to reprocess tied events without `raw`. That is the new rule, so the clients now say `trust_numbers` |
| `9f13826` | Restores, power cuts | 8,665 | 4 reads that lacked one revert. It had been seen before a restore, but not acknowledged |
| `9f13826` | Altered files, on several disks | 11,786 | None |
| `9f13826` | Voters paused and cut off | 10,385 | 2 waits for a status |
| `ab0f8c3` + | Restores; holders emptied while writers hang | 8,510 | 1 id refused after a restore. Its last batch had not been acknowledged |
| `ab0f8c3` + | Restores | 7,652 | None |
| `ab0f8c3` + | An upgrade from 0.6.2, with wipes, a power cut and four voters killed | 7,772 | 3 live times that were answered once and refused once. The rule for `max_silence` is new |
| `ab0f8c3` + | Cuts, power cuts, altered files | 6,586 | None |
| `1a7ddfd` + | Restores, old disks, pauses, cut files | 9,469 | None |

## Findings

- **Two histories in one dataset** (mended). Late changes and late batches came back independently, so `latest` had one history's reprocessing and another's batches.
- **A leader whose `corrowd` hangs** while its etcd runs goes down, but keeps the lead. Work goes on, but each status takes 5 s and says that no voter follows.
  Release 0.6.2 does the same. It is open, with a test in `tests/catalog/test_members.py` that is expected to fail.

Reading the code of the relays, fences and offers showed no hole.

**These runs say little about the fence itself.** With its comparison switched off, five rounds of emptied holders lost nothing that a client saw.
Three of the five `Fence` unit tests failed on that build. The simulation passed seeds 1 to 3, and failed on 4.

Not covered: wrong clocks, slow or full disks, users other than `admin`, etcd 3.5, real machines, and unsynced writes of etcd itself.

## Changes to the fault tests since `4c1d886`

| Change | As strict? |
|---|---|
| `test_upgrade.py` and `mixed_releases.py` run beside 0.6.2 | Yes: the limits, seeds and faults are the same. The test of a removed node's key is stricter. The deleted test and way of trimming were those of 0.5.0 |
| Old segments are written by a variant of today's server, not by 0.4.0 | The assertions are the same. But conversion now starts with the nodes, so `left > 0` may fail on a slow machine, and 0.4.0's own files meet no faults |
| `conversion_test.cc` uses a switch in place of level 4 | Yes, but for that level |
| Tests marked `timed` run apart | Yes: the limits are the same, on a quieter machine |
| The hung voter, and the failed try's id, are no longer expected to fail | Stricter |
| Late writes are expected in a dataset of their own; six tests of merging are deleted | Yes, for the new design. Two tests had come to compare only ids, and now compare contents again. One has lost its write-off |
| "Level 5" became "memos lost" | Weaker in three tests, by design: without any memo a last batch gets another id. Two of them now check that the old one is refused |
| `Fencing.AProcessThatHasNotYetHeard...` stays at level 6 | Yes, but it needs a version for level 7 when leases go |
| The planted late write is buffered; the test of uncached writes is deleted | Yes: the server has no such write |
| Units, `live`, `trust_numbers`, an earlier writer's clock, a refusal's wording, the simulation's wiring | Yes |
| The simulation's pause is shared by two tests; the reclaimed loader awaits its staging; shares after rebalancing | Yes, and the last two are stricter |
| `drawn_restores_test.cc` is new | Seed 4 later gave way to 18. Run once here, 4 passes too |

## The second check: skims, deleting, friends and watching

This too was made by someone who wrote none of the changes, with a new brute-force model that shares no code with the project. Each cluster had four cores, so answers were judged and not times.
**In 67,975 calls under 269 faults there was no violation.** With a veto of the model made 0.1 ms too short, the check failed within a second.

| Promise | Checked by |
|---|---|
| Skims change no answer | Drawn pairs, singles, shifts and followers of muons, with isolation, muon and neutron vetoes, in segments of 4,000 to 25,000 rows. Rows, counts, cut flows and records were compared. `explain` named a skim in 98% of a sample |
| Spreading a search costs no pair | The same on 28 nodes. The counters showed 6,093 calls to branches, and 67 branches passed over |
| Nothing that is kept goes; an expired snapshot says so | Loads, inheriting reprocessings, reverts, deletions and expiries, with tags and untags racing them. Old snapshots and addresses were read throughout, and all snapshots at the end |
| A friend's additions are atomic, merge, and follow a reprocessing | Sparse and dense additions with nulls and `replace`, searched with cuts and `position`, beside the friend's own expiries |
| `watch` gives each final pair once, in order | Each result, and all of them again once every event was known. The watchers often resumed with `since` |
| The five promises, and only retryable errors | Every call. On the two later commits also the older workload of takeovers, trims and live times |

| Commit | Nodes | Faults | Calls |
|---|---|---|---|
| `99018be3` | 10 | 43: kills, pauses, empty and old disks, cuts, all nodes killed | 7,504 |
| `99018be3` | 28 | 44: kills, pauses, empty disks | 9,953 |
| `99018be3` | 8, growing to 12 | 22. The script failed when it cut a new node's links, so there was no final reading | 3,871 |
| `795a7b64` | 12 | 99 in ten minutes: as in the first, with splits and killed voters | 29,258 |
| `795a7b64` | 28 | 26: kills, pauses, empty disks | 6,729 |
| `795a7b64` | 8, growing to 12 | 24, with caches of 1 MB: kills, pauses, empty and old disks | 7,317 |
| `e6e919fe` | 8 | 11: kills, pauses, empty disks | 3,343 |

Not covered: restores, and so the fix of late batches in `46f18c37`; upgrades and old segments; quotas, owners' rights, the reserve and `delete --all`; that freed space leaves the disks;
rival additions to a friend, and expiries of its parent; a trim under `watch`; cut links between branches; overload; rot, unsynced writes, clocks, and slow or full disks.

### Changes to the tests since `8c1e2ece`

No fault test has looser limits or timing, or another seed. The schedules have gained clients of friends. These tests had become weaker:

| Test | What it lost | Now |
|---|---|---|
| A segment's budget | 40 bytes a row became 48 | 40 holds again without skims |
| Searches with new cut values | It was deleted, with its bounds on rows of the sketch and exact rows | Back, with the same bounds |
| Eviction in mid-search | Its proof that anything was evicted | It must read over twice what a calm trial does |
| An idle gateway's door | It waits 10 ms before the last knock | By design. A new test bounds that wait by 0.5 s after a long overload |
| The drawn coarse pass, and others with small segments | Skims, in segments of under 2,048 rows | By design. `Skims.ChangeNoAnswer` has them, but on a detector's events and not on hostile ones |
| Skims in a tight cache | That they never cause a sketch to be read again. Preloading is refused at 1 kB, not 150 kB | Not covered |
| Live time with a cut on `hall`, or on a boolean | One now names `parts`, and the other's column is a float | The old calls are refused and ask for `parts` |

## The third check: `latest` without the leader, bursts in pieces, and new kernels

This was made by someone who wrote none of those, with the second check's model extended. Two clusters at a time shared six busy cores, so answers were judged and not times.
**In 118,423 calls under 384 faults there was no violation.** 31 million rows and 9 million records were compared.

The check failed, as it should, with a veto of the model 0.1 ms too short. It also failed on a build whose nodes answer `latest` from what they have followed.

| Promise | Checked by |
|---|---|
| `latest` holds all that was acknowledged, or that anybody has seen | 44,325 reads, with a reader for each node, woken by the acknowledgements; 4,216 reads of a fresh tag. Voters and relays were paused, killed, cut off and given old disks |
| A search is exact and repeatable | Brute force. 8,835 searches had a table by run, 6,455 a class, 3,714 a near, 2,400 shifts and 1,788 a window of hours. The counters showed one burst searched by six nodes |
| A swap or deletion is atomic, and no cache outlives it | The same searches, on new and old snapshots, while runs were reprocessed, deleted and loaded again. Two runs had caches of 3 MB |
| An acknowledged write is safe, and every address resolves | The bytes of records throughout, and all of `latest` at the end |
| No answer is partial, and failures give only retryable errors | Every call |
| A restore keeps acknowledged writes, ids, friends and deletions | 9 restores under load, with an old backup or none, and up to two empty or old disks |
| An upgrade from 0.6.2 changes no answer | One, under faults: five of nine nodes moved, two went back, all moved, and it was finalised |
| A quota holds, a refused load saves nothing, and an owner writes nowhere else | Two loaders that raced for one quota, with `delete`, `expire` and `delete --all` |
| Friends, expiries and `watch` | As in the second check |
| Late batches are kept | 3 restores that lacked 7 of 12 machines, while two more were empty. Writes went on, and the seven came back in three turns. All 584 acknowledged batches were there, also after the review's deletions |

| Aim | Nodes | Faults and calls on `7868cf1d` | On `810241ae`, with the bound on a large fetch's rebuilding |
|---|---|---|---|
| `latest` | 7 | 60; 19,700 | 18; 5,525 |
| Relays, `watch`, quotas | 12 | 25; 4,502 | 20; 5,239 |
| The engine | 10 | 23; 7,958 | 17; 5,725 |
| A burst in pieces | 10 | 42; 7,644 | 14; 3,708 |
| Bursts in small segments | 28 | 21; 4,693 | |
| Heads | 36 | | 14; 9,462 |
| Large fetches | 12 | | 13; 838 |
| Owners, friends, takeovers, live times | 12 | 37; 6,172 | 15; 6,720 |
| Restores | 8 | 33; 17,249 | |
| The upgrade | 9 | 32; 13,288 | |

**One finding.** If the review is agreed to after each turn, a late batch can be in two of the datasets that are kept apart: 9 of the 584 were. Nothing promised otherwise, and the manual now says so.

**Wrong guesses.** The first runs never cut a burst into pieces. It must fill a block of 8,192 rows, and outweigh the other datasets too. Only nodes that hold a segment in scope take pieces.
So the check now prints each node's share.

Not covered: unsynced writes, rot, clocks, and slow or full disks; the reserve; overload, and so tolls and the new bound at work; a friend's late additions; the client of 0.6.2; real machines.

### Changes to the tests since `cfe60d41`

No fault test has looser limits or timing, another workload or another seed. Two planted bugs moved with their code.

| Test | What it lost | Now |
|---|---|---|
| `Units.AnyRowsComeBack...` became tests of `CachedRows` | Six of ten seeds. Its bound of a tenth of the segment covered one column, not all | Ten seeds, and all columns in one read. **Column by column the bound no longer holds:** that costs 18 to 36%, with an address column added |
| Warming | It ignored repeated reads, since a part is now touched again | Each part may be used twice |
| A load's memo (new since that commit) | It came to retry until the memo showed | Some node must show it when the load returns |
| Preloading only into free room | Deleted with that rule | By design. Warming's tests bound its share of the cache |
| Work that multiplies can be abandoned | Its classes now ask for 200 events | The same assertion, on more work |
| A shuffled run is not read again | It runs without a cache | As strict: a cache could hide rereading |
| A watcher's look asks no voter (new) | Its timeout went from 10 to 60 s | As strict: the other voters are dead |

## The fourth check: overload, rot, full disks and power cuts

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied.*

This was made by someone who wrote none of the product, with the earlier checks' models. Several clusters shared one busy machine, so answers were judged and not times.
Full and slow disks, wrong clocks and the dropping of unsynced writes are those of `tests/faults`.

**On the final code, `eedea061`, 62,188 calls under 297 faults gave no wrong answer and lost no write.** 9.7 million rows and 7.8 million records were compared.
Five more runs [did not end](#the-runs), and are not counted. On earlier code the check found one wrong answer, which has been mended.

### The promises

They were listed afresh from the manual. Those marked + had been in no earlier check of this release.

| Promise | Checked by |
|---|---|
| An acknowledged write survives two machines, and every address resolves | The bytes of records throughout, and all of `latest` at the end |
| A search is exact and repeatable, whatever skims, pieces, heads and hedges it uses | Brute force on new and old snapshots: rows, counts, cut flows, histograms, sweeps and live times; + `events` and `why` |
| `latest` holds all that was acknowledged or seen | A reader for each node, while voters and relays fail |
| A swap, deletion or addition is atomic; what is kept stays; a quota holds | Writers that race readers, tags and each other |
| No answer is partial, and failures give only retryable errors | Every call |
| + Overload costs time or a refusal, and never an answer | Twelve users who send whether or not they are answered, beside a live run and its watchers. Nodes were paused, killed, emptied or given a tenth of their time |
| + Rotten bytes are never served, and are mended | Flipped bits, noise and misplaced bytes in every segment and pack of two nodes, or only where the skims lie. Nothing was undone: the bytes had to leave the disks before other nodes were struck |
| + A segment that is damaged on every holder is put together | Each node lost other blocks |
| + Full, slow and failing disks and wrong clocks lose nothing | One or two at a time, and all disks full at once |
| An emptied disk is rebuilt | Disks were wiped while off, and emptied or cut short under running nodes |
| A power cut of all nodes loses nothing | Cuts with syncs under way, up to two old or empty disks, and more kills during the start; + with friends, deletions and watchers |
| A restore keeps writes, ids, friends and deletions, and late batches come back | As in the third check, but after a power cut |
| `watch` gives each final pair once, in order | As in the second check |
| + A null fails a bare cut | Sparse bools and integers in cuts, classes, vetoes, nears and `where` |
| + Additions merge, in any types, and of two that clash one is refused | Four rival jobs; types drawn for each run and call |
| + A friend follows its events, and its tag holds them | Two friends, through appends, trims, reprocessings, reverts, deletions and expiries |
| + A removed user is refused | Through every node, also one that is cut off |
| An upgrade can go back until it is finalised | All seven nodes of 0.6.2 moved on, + all went back, all moved again, and it was finalised and converted, under faults; + half of the clients were of 0.6.2 |

### Findings

**A friend's column that had been added in two types lost values** (mended in `004be27f`). A search saw most values of the narrower type as null, and so missed events, with no fault at all.
It also hit a column whose type differed between runs, and an integer used as `position`. Nothing stored was harmed.
The rival jobs showed it in their first round, only because each drew its own type. The earlier checks had added nothing but `float32`.
With drawn types, 356 of 1,056 answers were wrong on `298c2e90`, and none of 896 on `b59cae5c`.

**The collapse under overload shows on eight local nodes.** On `9a86685f`, 6,820 calls were taken for lost in 2,805 searches. All 226 answers to the flood were right.

**Large fetches hold the scrub back for up to five minutes,** since it starts with that much saved up. Rot that nobody read was still there after 120 s of them. That is by design,
so the check now rests from large fetches while it waits, and the rot is then gone within about half a minute.

### That the check can fail

| Fault, in a scratch copy | Showed as |
|---|---|
| A hedged reply counts twice | Wrong counts and cut flows under overload |
| A holder checks no checksum | Errors that were not retryable, at the first rot |
| A write to a full disk is acknowledged | Data that was never mended, with a status of -1 machines to spare |
| The sync comes 1 s after the acknowledgement | The same, after a power cut |
| A bare null is true, as on `9a86685f` | 19 wrong answers in 25 s |

**Wrong guesses.** Two earlier plants only hid a full disk's error from the layer above. Neither lost anything. In the second, nodes saw that their files' sizes were wrong, and moved the writes.
Two runs flagged friends on `51d16998` because the model took its new columns for coordinates.

### The runs

| Aim, on `eedea061` | Nodes | Faults | Calls |
|---|---|---|---|
| Overload: twice, and with heads | 8; 8; 27 | 21; 7; 15 | 827; 1,754; 1,062 |
| Rot: in copies, in every copy, and in coded packs. In all 1,415 fragments | 6; 6; 12 | 8; 1; 12 | 1,685; 1,118; 1,470 |
| Full, slow, failing and emptied disks, and clocks | 12 | 27 | 3,308 |
| Power cuts of all nodes | 7 | 3 | 1,682 |
| Two restores | 8 | 6 | 3,247 |
| The upgrade, in 21 moves | 7 | 16 | 11,041 |
| Friends: rivals and nulls; types; following their events | 7; 5; 5 | 14; 3; 2 | 1,679; 448; 475 |
| `latest`; relays, `watch` and quotas | 7; 12 | 22; 31 | 5,042; 7,665 |
| The engine; a burst in pieces; bursts in small segments; heads | 10; 10; 28; 36 | 16; 16; 19; 24 | 1,555; 871; 1,024; 13,356 |
| Large fetches; owners, takeovers and live times | 12; 12 | 16; 18 | 612; 2,267 |

Three restores that lacked 7 of 12 machines also kept all 428 acknowledged batches.

Most of these ran at a load of 700 to 1,000 on 32 cores. That starved the clients, so only the second run of overload was a flood: 84 searches a second were sent, and 1.5 answered.
These five gave no wrong answer as far as they got, but had no final reading:

| Run | What happened | With the same seed |
|---|---|---|
| `latest`, relays, friends | The catalog did not heal in 150 s. These three send all traffic through proxies, which shared one session's CPU with all clients. Those measured had run for 2 s and waited for 130 | With the clients in sessions of their own, each held. Those runs are in the table |
| Late batches | It was cut off after 480 s, in its first restore | The three restores above |
| **A flood on 27 nodes that shared three busy cores** | Only 21 of 4,135 searches were answered. The rest got retryable errors, mostly that no node answered within their 1 to 4 s. A minute after the last fault, still under the flood, the status had not shown it healed, and the run was cut off | Not repeated. So the cure of the collapse is not shown at nine nodes a core |

Not covered: real machines and disks, and over 36 nodes; segments of over 200,000 rows; unsynced writes of etcd, and rot in its files, in frames' headers or in tables; the reserve, which needs a disk that is really small;
drains, write-offs and recoding; a trim under `watch`; a friend's late additions; loading from files; etcd 3.5; and every promise of time.

### Changes to the tests, read again

Those from `4c1d886` to `8c1e2ece` had had only one reader. No test of 0.6.2 got a looser limit or timing, or another seed. The first check's table holds, but for these:

| Test | What it lost | Now |
|---|---|---|
| `drawn_restores_test.cc`, which was new | Seeds 1 to 12 became 1 to 3, 12 and 18. It came to accept a doubt that keeps a rival batch apart | Seeds 1 to 12 pass on `9a86685f`, in 48 cases. They took 519 s on busy cores, so the suite has not got them back |
| `vigil_test.cc`, which was new | Three pings a node became 3.2 | By design, for a node that can call no voter |

From `810241ae` to `eedea061`, the only change to the fault tests is two more planted bugs. Three unit tests changed:

| Test | Change | As strict? |
|---|---|---|
| `TheGatewayCallsOneNodeOfEachBranch` | Exactly 3 calls to heads became 3, plus at most the repeated calls | Yes, if none is repeated. Hedges now go by way of heads |
| `SearchesOfHoursShutNobodyOut` | Its old searches now have work behind them | Narrower, by design. A new test holds that searches which have only waited do count |
| `HasEachNodeRecordItsVolumesSizesInOneCommit` | Repair is held back while all nodes start, as in the test before it | Yes for its subject: the limit is the same, and commits of repairs had been counted too |
