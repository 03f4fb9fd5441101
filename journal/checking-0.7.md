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
