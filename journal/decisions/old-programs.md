# What was kept for old programs, and what ends it

Five known bugs of 0.8.0 (K30 to K32, K38, K41) came from one habit: a program that an earlier manual allowed had to go on working, even where the node
could not tell it from one that loses data. Each is now a contract. So is the live writer's grace, which was a guess of the same kind.

## Rows after the end marker (K30)

A node committed at the marker, so it could not know of rows that followed.

| Option | Result |
|---|---|
| Look for more after the commit | [Built twice, and undone](../bugs/rows-after-the-end-marker.md). It missed 89 of 200 with pauses, timed saved writes out, and its error came after a change |
| Commit only after the marker and the client's close | Chosen. Whatever fails here fails before the commit, and a client that closes waits for nothing |
| Wait for the close without a limit | A program that reads before it closes would hang, and hold a slot for loads. It gets 10 s, and a message that names `DoneWriting` |

gRPC's blocking streams have no read that gives up. The earlier fix had 60 lines on its C interface. Now a timer cancels the call with a status, as `Arrivals` already does.
That status can carry no `kind`, so Corrow's clients take it for a broken connection and try again, which is right for one that was only paused.

The drawn test sends 80 uploads of batches and markers, with pauses. Its model is one line: an upload counts if its one marker comes last.

## Release 0.7.0 (K38)

It has the level of 0.8.0, but other rules for nulls. 0.8.0 told them apart by a thread-local counter that twelve places in planning raised. That is gone, with leases and all gates below level 7.

| Option | Result |
|---|---|
| Wait while the catalog shows such a node as up | Wrong. From level 7 a stopped cluster's nodes stay up there, so an upgrade with a stop would never begin |
| Wait while such a node answers | Chosen, but only for the first node of the release. Otherwise one forgotten machine would keep every restarted node out |
| Refuse its clients | Can't be done. No client names its release, and those of 0.7.0 and 0.8.0 send the same requests. K38 needed two rules among the gateways, and there is now one |

Two constants stay in a slice's call, since 0.8.0 expects them, and they also keep 0.7.0 from sharing any search. A node of 0.7.0 that is started later still joins until `finalise`: no code of ours runs in it.
The test's stand-in for 0.7.0 is the program of 0.8.0 with its name changed, so one old release is built in place of two.

0.8.0's client resumes a result only on a node whose batches agree in the note `revised`, which 0.9.0 never sends. Sending it rightly would need the counter. So for a few searches that client turns to
another node of 0.8.0, or fails and says to repeat the search.

A search whose answer changes at level 8 calls `require_level`. A gateway refuses it until `finalise`. Any other node hands the slice back, so 0.8.0's gateways go on among themselves.

## A friend's tag from 0.7.0 (K31)

0.7.0 kept only a receipt of an addition that changed no value. 0.8.0 inferred the holds from receipts, and a thread saved them, but a catalog that was lost first had none.

| Option | Result |
|---|---|
| Any friend's tag from before level 8 holds all snapshots from before it | Provable, but sites that never ran 0.7.0 could free nothing |
| A tagged snapshot that 0.7.0 made holds all snapshots up to the last without an agreed date | Chosen. It reads only changes and versions, which a recovery brings back. It holds 3 more snapshots of the fixture's 8 |

What 0.8.0 saved in `holds_until` still counts. One case is given up: such a call through a node of 0.7.0 in mid-upgrade, which involves a snapshot that 0.8.0 made, if the tag comes only now. The tag still holds the snapshots that the values were added to.

## Watches (K32, K41)

A bare number can't say which of a friend's values have come, so with friends it is refused. Starting at a given time is still wanted. A date says that, and no `final_until` turns into one by accident.
The refusal prints that date.

No node can know that a trim will come. So `final_until` holds until `taken_back` lists a time, and `Snapshot.taken_back()` now asks.

## The writer's grace

A resumed writer's silence of under ten mean gaps counted as recorded. Now none does without `since`. A writer that missed nothing and doesn't say so loses one mean gap for each crash.

## The bundle's OpenSSL

conda writes its prefix into libraries. `OPENSSL_CONF` in the unit would have mended one path, for one way of starting. Telling OpenSSL to load no configuration would have left the other libraries.
So the bundle replaces the prefix in every file by a path of equal length under `/proc/0`, which nobody can make.

## An independent check of the tests that changed

| Test | Verdict |
|---|---|
| `test_same_level.py` | As strict. `test_nine_nodes_go_forth_back_and_forth_under_load` has its nodes, order, seed and checks |
| `test_mixed_rates.py`, `test_mixed_live_time.py` | Not moot: gateways of 0.8.0 still give rates beside new nodes. The replacement had no veto, no refusal and no `max_silence`. Restored, with the same detectors, seeds and tolerances |
| `test_mixed_friends.py` | Not moot: 0.8.0 must read the numberings and the pending values that 0.9.0 writes, also after going back. Restored against 0.8.0, which is now asked alone too. The resumed rows had been replaced by a stricter test, and 0.7.0's client is moot |
| `test_old_slips.py` | Partly lost: the fixture has one slip, and none with few records. Restored with 0.8.0 as the writer, since the late check reads nothing in which the two releases differ there. Corrections now wait for `vouch` |
| `test_mixed_nulls.py`, `test_the_move_waits_for_finalise`, `UntilAnUpgradeIsFinalised...`, `IsLeftToTheNodesOfAGateway...` | Moot. Each needs a cluster that serves at level 6, and no node of 0.9.0 joins one |
| `Removal.WaitsForTheUpgrade...` | Its first half is moot. Three tests with `expect_no_date` have the second |
| The tests of leases, and the beats in `Fencing...CannotEdit` | Moot, as no node takes a lease. The edit is refused as before |
| `Fence.IsASeal...` | As strict. It makes the volume without a fence directly. Its two planted bugs are rightly one |
| The planted `leaves_the_leases_to_run_out` | Its code was gone, so `test_planted.py` failed. Deleted |

The probe of the leader's leases went too. `test_firewalls.py`, for which it was written, passes unchanged without it.

Two tests are new. Drawn searches must give through either release just what they gave before the upgrade began. And four mixtures of the releases must start after a power cut.

What the check found:

- The upgrade under load failed, since the workload reprocesses closed live runs with an event before their first. That was refused for lack of `live`, though nobody had declared that start.
  Stretching the start would let events change a number. So the reprocessing passes, the recorded time stays, and live time refuses, as it does after a load.
- A result that 0.8.0 had pickled with a timed good-run list gave 1,197 pairs for 2,448 when it was searched again. Only files had a format. Pickles now have one too.
- With 0.8.0's client, the snippets of its tutorial, recipes and page on friends fail on new nodes only where they ask for live time without a `quality`. Its `corrow up` sends no `found`.
