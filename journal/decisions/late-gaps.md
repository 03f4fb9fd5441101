# A late copy of a live run may have gaps

## The problem

After a restore that lacked more than two machines, a live run's late batches were kept only up to the first that was on no disk. The review reported the rest, but the only choice was to give them up.
The README listed it, and no test showed it. Reading the code, and [the fix for released segments](one-history.md#late-batches-behind-a-released-segment), found four more ways to lose a batch whose files were all there:

| Lost | Because |
|---|---|
| The batch just before a gap | Only the missing batch's label confirmed it |
| A batch that was stored ahead of the missing one | No note has the state from which it starts |
| A merged segment behind a missing or released one | It starts at no state. That fix went on only from a state |
| All rows of a merged segment, for one missing pack | Segments were judged whole |

## The options

They were weighed on paper, and only the last was built.

| Option | Against |
|---|---|
| Bring them back in place, across the gap | Their ids would then give other rows |
| A dataset for each stretch, as for released segments | An agreement for each gap, and it mends none of the four |
| One copy, whose recorded time says what it holds | A failed try would stand for the acknowledged one. Merged segments may part between events of one nanosecond |
| **One copy that lists its rows and tries** | A field in `Version` |

`LateCopy` places each committed segment by its rows, and takes each row that is wanted and whose record is there. A gap's time runs from the last known state before it to the first after it.
A try that nothing confirms or rules out is kept by its id, so it never counts as its rival. One that clashes with the rest, in time, numbers or fields, goes to the next dataset.
So with more than two machines lacking, rival last batches are now both kept, where both were given up.

**Costs.** A dataset that is kept apart may hold a try that was never acknowledged. A segment that lacks a pack is read once more. A copy takes 1,000 stretches, and the next takes the rest; no test reaches that.

**Kin.** Replacing a lost segment from a merged one adopted all of the merged one's packs. A missing pack of rows that no run had then counted as lost data for good.

A friend's late addition was kept apart even if an earlier one that it builds on was gone. Every search of that dataset then ended in an internal error.
`LateAdditions` now keeps a copy that names only the parts that are there. It has another id and its own segments, since the original may yet come back in place. `test_late_additions.py` fails without it.

Of the 120 drawn restores with the new seeds 101 to 130, one never ended: seed 129 beside deletions, and then in 3 of 28 runs. The record of a live run that another history had freed counts no rows.
So it passed for a state whose rows were all there, and an internal check stopped every attempt. `TheRecordOfARunThatWasFreedDoesNotExtendIt` shows it.

**Tests.** Eight of `late_gaps_test.cc`, which all fail without it.

**Wrong guess.** The first tests had nine batches. A live run merges at eight, so the segments that they lost were no longer needed.

## Two cases that a reading suspected

[Both](../measurements/new-user.md) were real.

- **A failed try's numbers cost an acknowledged batch.** A batch that was stored ahead counted as refused if it repeated a number of the last batches, though those may be failed tries. With over two machines lacking, only committed rows now count.
  The first test passed without the fix, since a memo showed how far the run had got. With the memos gone too, three of four cases lost the batch. It takes no takeover: the same writer may renumber.
- **A friend's copy was tried for ever** if one earlier part was written off and another gone. A part that is written off is now left out, as a freed one is. One that is only out of reach is still waited for, until it returns or is written off.
