# Windows of hours: rosters

*0.9.0 replaced this by [one join](one-join.md).*

## The problem

A veto, near or class of hours by distance or track cost 100 to 1,600 times the loop. Every batch of some thousand prompts scanned its whole window again,
on each page of 3 ms. Most of that window lay in other segments, which were read block by block, without a sketch, and pushed the sketches out of the cache.
Each prompt then met every track one by one.

## Options

| Option | Verdict |
|---|---|
| Store each segment's neutrons or tracks with its neighbours | No: a reprocessing replaces a neighbour, and the cut is the analyst's. |
| Read the neighbour's sketch, and then its single units | Rejected on paper. Neutrons lie in about 3,000 units of a segment, each a round trip. Whole blocks are 100 MB. It is what a node does if no holder answers. |
| Judge prompts by their codes against exact events | Rejected on paper. With a step of 140 mm and a radius of 500 mm, four in ten stay maybes, so most units are read anyway. |
| One grid for all that a segment's prompts can reach | Fewer look-ups, but unbounded for a window of days, and of no use to the next segment. |
| **A roster for each piece of a segment, made by its own node** | Chosen. |

A piece is an aligned power of two of blocks that lasts no longer than the window, so a prompt meets at most three, or one for each whole segment. The key is a digest of the cut, its tables and classes,
the columns, and the address of each segment within the classes' reach. So it needs no snapshot, and two nodes that have seen different compactions simply disagree, and the asker lists it itself.
A role that has over an eighth of the rows is not kept.

The grid used to put an event in one cube, and look in eight. It now puts it in every cube that its sphere or tube comes near, and looks in one. That makes tubes possible, and suits a grid that is kept.

The node that answers takes no turn of its scheduler. Two nodes whose cores all wait for each other's rosters would otherwise wait until the timeout.
For the same reason no thread waits in the cache for another's roster: the maker may have given way, and be waiting for that thread's core.

## Results

Nodes' CPU in ms for a count, on five nodes and 12 million entries with a shower of 3 s, on a machine with a load of 40 to 150 on 32 cores. Runs differ by a third. The searches are those of
`./dev bench detectors --seed 1`. "Before" has the corrections taken out of its cuts, which were a cliff of their own.

| Detector, search | Loop | Before | With rosters: first; again |
|---|---|---|---|
| 4, near by track, 1 h | 54 | 5,065 | 344; 268 |
| 4, the other search | 62 | 6,756 | 542; 401 |
| 18, near by neutrons, 1.4 h | 400 | over 11,000, cut off | 846; 657 |
| 18, class by neutrons, 2.5 h | 286 | over 16,000, cut off | 1,401; 1,262 |

On two new detectors of 24 million entries the gain was 0.27 and 0.21. **The target of 2 is missed.** What is left is reading the prompts: tens of thousands in a segment touch most of its units,
and the kernel's copies and faults are 37 to 73% of the profile. Only exact positions beside the skims would spare that.

A veto of a second that reaches into the neighbour still reads that one's last block. The block was already kept in the cache, so only the first search fetches it.
