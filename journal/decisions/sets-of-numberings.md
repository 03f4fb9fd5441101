# Sets of numberings, and records by their bytes

## The problem

[0.9.0's rule](which-event-is-which.md) held for one step. Six cases got past it by a history: a vouch after a trim, a number from an older version, a table that outlived its numbering, a restore, and records whose CRC-32 is a constant.

## Agreement

| Option | Verdict |
|---|---|
| One numbering for each version, by links, as in 0.9.0 | Agreement is then passed on, and it isn't. It needed a count of rows for gains, which a vouch bypassed |
| A stored set in each version | A late comparison of an old version would have to name all its heirs, and the sets grow with the square of the versions |
| Store only what was shown, "this version lies within that", and derive the sets | Chosen. Two versions agree if both lie within a third, or within a vouched group. Nothing is counted, a new fact takes no verdict back, and 0.9.0's links are such facts already |

It answers more than 0.9.0: a trimmed version agrees with both its continuations. Vouches and late comparisons are findings in a change, so notes, restores and the log need nothing new.
Refusing `vouch` until `finalise` was tried, since nodes of 0.9.0 don't read findings. That also refused it on every restored old cluster. Those nodes only go on refusing, so it is allowed.

## Records

| Option | Verdict |
|---|---|
| Read the bytes only if the CRC-32 is 0x2144DF1C | A header before the sealed body gives another constant, and a header with the row's number gives none |
| Store a hash for each event | A new format, 8 bytes an entry, and nothing for old runs |
| Hash the upload's records, and read the saved ones | Chosen. It costs one read of the run's records in a reprocessing with `raw`. A record that is written off has only its checksum |

0.9.0's links between versions with their own records are checked once more when they are needed, or before an expiry. The nearest linked version stands in for a freed one. If 0.9.0 has freed all on one side, the link is believed: nothing is left to compare.

A pointer gets a digest whenever the load reads its record, for the same reason. Pointers with and without one are the same record, so loading a run again stays harmless, and adding digests keeps its friends.
With `raw_crc32` given, the load reads only if the column shows itself blind: it has that constant, or one value three times in a batch. A CRC-32 that covers just a varying header can't be told from a good one without the bytes, which that column is there to spare. So the load also [looks at two records of each folder](../bugs/own-crc-behind-a-header.md).

## What no rule can show

- **A key from the rows' order, if every other column is fitted anew.** Let two tied events have the energies 1 and 2, and then 1.9 and 1.1. A swap with a small correction and a large correction without one are the same upload onto the same stored rows.
  If a column keeps its values, the swap shows, and is refused. Demanding that all of the column's changes be trades let one corrected value hide it. Refusing any trade would refuse each new fit of a flag, where a quarter of the changes are trades by chance. So it is most of them. A key with fractions counts no rows, and is not tested.
  That refused a recalibration beside a rank such as `is_seed`, which changes only by trades. Letting any kept column outweigh a trade would bring back the place in a trigger. So only floating-point columns do, and only against integers.
  A swap therefore passes if it shows in integers alone, and a floating-point column follows the rows, as the time since the previous row does. A rank beside a position is the same upload.
- **A wrong `trust_numbers` or `vouch --since`.** On a periodic clock, a slip by one event and a correction by one period are the same upload too. These two words are the cure for every refusal that the rows can't settle, so they can't themselves be refused by the rows.
  They now reach no further than they say: not to dropped numbers, nor to earlier versions. A wrong trust never gives a friend's value, since it starts a new numbering.
- **Another event under the same number, time and key, without records.** Nothing that is stored differs but measured values.

## A watch whose friend has expired

A search's `final_until` stands for the pairs that a friend's snapshot gave. If that has expired, and the friend has changed before that time, the watch refuses, and says from where to drop and watch again.
A checksum in the mark would confirm a guess of those pairs, but can't name them, and `Snapshot.final_until` makes a mark without searching. For values that were replaced or deleted, the facts are freed.
Values that were only added to are still stored, but reading them as of an expired snapshot needs a new kind of request. That was left open: it is a refusal, and its cure works.
