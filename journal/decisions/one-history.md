# A restore never mixes two histories

## The problem

Four bugs of 0.6.2, and three known issues:

| | What happened | Cause |
|---|---|---|
| L1 | A second restore put given-up batches in place of acknowledged ones | Notes of all epochs were pooled, less what a restart named. A live run that came back after the restart was not named |
| L2 | Another cluster's memo expelled a node, and hid a lost batch | A memo named no cluster, and a keeper acknowledged what it did not write |
| L3 | A failed try answered under the saved batch's id | "No other try was found" counted as proof of a commit. Old images hide the other |
| H4 | A longer failed try raised a doubt when two disks returned | The memo that had decided between them was overwritten by then |

H4 is the likely cause of the doubt that the README listed as unexplained. That run's disks were not kept, so this is not proven.

## The rules

1. **A recovery replays one epoch, the latest.** An earlier one supplies a change only if the latest names it. A segment serves a run only if its note has the same appender or the same sum of tries.
   Each recovery ends by noting all changes anew, so the next needs no earlier epoch at all.
2. **A batch keeps its id only with evidence of its commit.** Any other whole try comes back under a new id.
3. **No write is answered before that evidence is on three machines:** a memo, or a note of the live run while memos lag. So rule 2 costs no acknowledged id, and `SecondTries`, which guessed which appends needed a memo, is gone.
4. **The evidence lasts as long as the files.** A keeper holds the last memo of each epoch until its review.
5. **Late writes come back in place only where they follow on.** All others are offered as a dataset.
6. **Memos and the book of keys name their cluster,** as the fragments and etcd's files did.

An epoch is now at least the Unix time, so a restore that old images hid is ranked rightly. That was turned down while 0.6.1, which counted through all epochs, could run beside us. Claims stay, for wrong clocks.

## Late writes: the options

These were weighed on paper. Only the last was built.

| Option | Against |
|---|---|
| Go on merging them run by run | 17 bugs, and a table of six rules that nobody could repeat |
| Always a dataset of their own | A disk that is mounted a minute late, with no write since, would cost every id and tag |
| A whole fork of the dataset, with its ids | Two datasets would share secrets, which key the cache of timelines, and the segments of once-live runs, which a merge releases |
| The dataset as soon as a disk shows any write | Disks return one by one. That gives a dataset for each, which can't be deleted, or versions out of order |
| In place if they follow on; else a dataset once the doubt is agreed | See the costs |

`src/recovery` went from 3,884 lines to 3,288.

**Costs.** After more than two machines were lacking, a late load no longer joins a dataset that has had any change since: someone must load it from the new dataset.
Events that were sent again are a doubt too, since nothing compares records any more. Late batches' rows are stored twice, at about 27 bytes each; their records are not.
While memos lag, an append takes a second write and commit.

## What no fix can close

If every machine that synced a trace of a write comes back with an old disk, the disks are bit for bit those of a cluster that was never sent it. No recovery can tell the two apart.
A trace lies on four machines, or on three while a fourth does not sync promptly. Waiting for a fourth would stop ingest whenever two of five machines fail, since a hung disk can't be told from a slow one.
That takes at least three faults at the restore, beyond the promise of two. The id is then refused, and the write comes back or is reported when a true disk returns.
`ALastBatchThatOnlyThreeMachinesSawIsMissed` still shows it.

## The drawn test

`tests/simulation/drawn_restores_test.cc` draws 70 steps for five or six nodes with real storage: loads, reverts, tags, appends, takeovers and closings, of which a fifth fail half way; backups; images; restores; returning disks; deletions.
Rival writes differ only in their values, so their ids would agree if they could.

| It found | Fix |
|---|---|
| A copy of a run's late batches counted as holding those before it, though a further restore had lost them | A copy counts only where it joins what is kept |
| A snapshot id gave other rows. The backup had closed a run, a later history had gone on in it, and the recovery added those batches | A closed run's record never changes. `ARunThatTheBackupHasClosedGetsNoBatchOfALaterHistory` |

At first a dataset's changes and its live run's batches came back each by itself, so `latest` could join one history's load to another's batches. Now any write to the dataset keeps both out.

Two of its first demands were wrong. Two failed tries that conflict do raise a doubt with only two machines lacking, as the rule says. And if the clock stands still, histories share an epoch,
and a whole batch of one may be reported as given up instead of kept.

`python -m tests.faults restore --seed 1`, with eight restores under load, had no violation in 3,033 appends.

## Late writes that stayed incomplete

Of about 250 seeds with more than two machines lacking, 352 failed in some of its runs. Four acknowledged batches were in no dataset once all disks were back, though no file of theirs was deleted.

A trace showed three steps. A late segment is adopted so that its packs can be checked, but no run names it until the doubt is agreed. So it counted as a note, and a recovery that did not find it released it as a lost one.
A release is for good, so the segment was refused when its disks returned. All 7 failures in 12 traced runs had such a segment of that run, and none of the 5 passes did.

The fault was wider than the seed showed. It hit loads too, and needed no second restore: it was enough that late disks were swapped for others before the agreement.

| Option | Against |
|---|---|
| Name such segments in the catalog, so that they are not taken for notes | A new record. While their disks are away, they would count as lost data that no run has |
| Read them without adopting them | A second way to read segments, for each of the checks and copies that adopt first |
| Let an adoption undo a release | Sweepers act on a lagging view because a release is for good. Segments that a merge has replaced would come back too |
| **Take what is not found out of `committed`** | That set no longer only grows |

Only the last was built. It leaves the object as any that a backup does not know, which a later reading can adopt and a review counts as unknown.
A sweeper's offer and a write-off now check in their commit that the volume still has the objects. Those two races were found by reading, and have no test.

The two `TrueDisksThatLeaveAgain` tests failed 10 times of 10 before, and passed 10 of 10 after. Seed 352 then passed 30 runs of 30, on a busy machine, and the new seeds 2001 to 2030 passed all three drawn tests.

## Late batches behind a released segment

Seed 6 of `MoreChangeNoAnswerBesideDeletions` failed `expect_no_write_lost_unseen` in some runs. Two acknowledged batches were in no dataset, though all their files were there.
The review reported them as incomplete, so the loss was not silent. But they were whole, and should have been kept apart.

A trace showed three steps. A restore on old images took a batch that nothing confirmed, under a made-up appender, and two more were acknowledged after it.
Then a backup of the first history was restored, which had released that batch's segment. A merge does that, and the unit test uses one.
The made-up appender put the parting of the histories before that batch, so the copy had to begin with it. A released segment is never adopted, so the copy ended there, with nothing.

| Option | Against |
|---|---|
| Recognise the batch as one that the catalog has | Its record has only the sum of all tries. And the batch may be a failed try |
| Read the released segment | A sweeper may delete it at any time |
| Go on after any missing segment | Those may still turn up, and each gap would leave a dataset |
| **Go on after released segments** | Their rows are still reported as incomplete, even if the catalog has them merged |

Only the last was built. The copy does not join what is kept, so it never counts as holding the rows before it.
`BatchesAreKeptApartThoughTheBackupHasMergedAwayTheOneBefore` failed 10 times of 10 before, and passed 10 of 10 after. Seed 6 then passed 100 runs of 100; on the same busy machine it had failed 1 of 20.

That left whole batches behind a segment that is merely missing. [A copy with gaps](late-gaps.md) has replaced this fix.
