# Unheard is not absent

## The problem

Five reproductions against 0.4.0 lost data, tags or ids in a restore. They had one cause: the recovery knew two states of a node, "answers"
and "does not". A node with an unmounted or wiped disk answered, so what it lacked counted as never written. And one silent node made
every batch count as uncertain, though three copies can't hide on one machine.

The recovery now asks one question: on how many machines could something be hiding? With two or fewer, absence is proof. With more, it is not,
and a person decides. [The format's page](../../docs/formats/notes.md#witnesses) has the rules.

## Telling a wiped disk from one that got nothing

These were weighed on paper. Only the last was built.

| Option | Against |
|---|---|
| It holds no fragment | True of sound disks in a young cluster, and false once repair has written to it |
| The backup has each disk's label | No help without a backup, and every disk replaced since would count |
| A mark on each disk that has served a working catalog | Every disk of 0.4.0 would count as wiped |
| A mark on a disk that came empty, until its node has caught up | |

An old copy of a disk can't be told by any of them. So three machines of which one is old, and not empty, can still hide a write.

## Disks that return after they were written off

Writes have gone on by then, so history can't be added to. But nothing that the catalog names should stay unreadable. Two things had made it so:
a guessed code, and packs that are known only from a segment that was away. Each now leaves a mark, and a returning disk starts a survey that settles
them. A volume without slots would have said "unknown" more plainly, but the reader, the status, the sweeper and 0.4.0 all assume slots.

The code is not in any fragment but the first. Putting it in every frame would not help data that is stored already. Rebuilding the head for each
possible code does, and needs just as many fragments as reading the pack. Packs of 0.3.0 have no head, and are told by their parity. At first any code that fitted
was taken, and a repeated test lost a volume: a small pack has empty fragments, which fit every code.

## Which try was committed

We had assumed that a second try of a batch matters only at the very end. In fact any one since the last merge gave all later snapshots
new ids, and dropped their tags, since two tries have the same rows and digests. The id of the last batch in the run's record would not do, because
a pipelined batch does not see its predecessor. The sum of all ids does. A release that doesn't know the field adds nothing and keeps it, so mixed
writers agree. A tag's note now has the live run too. What remains is a last batch, stored twice, with nothing after it.

## `declare-lost`

Two declared voters and one old disk can be all the holders of a commit.

| Option | |
|---|---|
| Refuse unless no disk can be old | After a power cut that can never be shown, so the command would be gone |
| At each start, look for notes that are ahead of the catalog | The likeliest loss is the very last batch, whose label looks like that of any failed write |
| Run a recovery after each declaration | Chosen. Writes wait for one listing of the disks |

Nodes may have kept running, so a write can now be under way when a recovery begins. Its commit therefore depends on the recovery's record.

## Speed

Each run took five commits and a read, one after the other. Runs now share commits, 1,024 at a time, and sixteen segments are read at once.
Five local nodes, no backup, runs of ten events; seconds from the nodes being ready to the first `latest`. Single runs, at a load average near 90 on 24 cores.

| | 0.4.0 | Now |
|---|---|---|
| 5,000 runs in one load | 130.8 | 1.8 |
| 500 loads of one run | 16.1 | 0.3 |

Part of the recovery passes before the nodes are ready, which took 2.2 to 5.5 s. The two changes were not timed apart, nor was a recovery at full size.

## Found on the way

- Once a node had been written off, later doubts were never shown, and the recovery waited for ever. Each try showed two lists in turn, and each reset the other's timer.
- With three of twelve nodes away, a volume of ten fragments could not be entered, and the recovery tried for ever.
- A takeover's note was optional while disks were full or nodes down, as were those of tags and closings. Now none is acknowledged without it, and so the checker
  needs no excuse for a writer that a restore has fenced.
- Moving the fetch's "retry" into the reader had been thought unsafe, since the recovery would take it for a missing object. It adopts each object before it reads it, so it never sees that fault.
