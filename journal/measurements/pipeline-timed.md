# The pipeline beside 0.8.0

`./dev bench loops` at `244c6eb7` and `d7885fde`, in turn, three times each, on an otherwise idle AMD EPYC of 32 cores. Each detector had 100 million new entries (seed 7411), five nodes on ten cores,
and 10 bytes of cache an entry. Each run loaded afresh, asked each search once, and checked each count. Costs are the nodes' CPU.

A gain is the loops' CPU over the nodes', for all searches of a kind together: the median run, and the worst in brackets. The loops pass over all events in memory. They have no skim.

| Balloon | 0.8.0 | Pipeline | Modules | 0.8.0 | Pipeline |
|---|---|---|---|---|---|
| Standard | 5.9 (3.7) | 7.0 (6.2) | Standard, gadolinium | 1.4 (1.2) | 2.7 (2.7) |
| Its median search | 6.5 (6.2) | 12.1 (9.6) | Standard, hydrogen | 3.7 (3.2) | **2.2** (2.1) |
| Bi-Po 214 | 4.6 (4.6) | **2.2** (2.2) | Accidentals | 5.1 (4.2) | **2.0** (1.7) |
| Bi-Po 212 | 1.7 (1.5) | **0.78** (0.74) | Singles | 1.4 (1.3) | **0.74** (0.67) |
| Alpha-n | 6.0 (5.2) | 9.3 (6.9) | Muons' neutrons | 0.94 (0.71) | 2.1 (1.5) |
| Krypton-85 | 2.9 (2.3) | **1.0** (0.96) | Boron-12 | 0.64 (0.45) | 1.8 (1.6) |
| Accidentals | 2.2 (2.2) | 4.4 (3.4) | Lithium-9 | 2.1 (1.8) | 1.9 (1.9) |
| Muons' followers | 3.6 (3.3) | 7.9 (7.1) | Bi-Po | 2.0 (1.4) | **0.69** (0.66) |
| Carbon-11 | 0.06 (0.04) | 1.5 (1.2) | Fast neutrons | 2.6 (2.0) | 4.8 (4.4) |
| Lithium-9 | 6.5 (6.5) | 20 (19) | Flashers | 1.6 (1.5) | **0.81** (0.66) |
| Singles | 1.4 (1.05) | **0.44** (0.43) | | | |
| The dearest search, in loops | 99 (146) | 5.5 (5.8) | | 3.2 (4.6) | 3.1 (3.2) |
| All searches, in seconds | 55 (74) | 12.5 (13.5) | | 11.7 (14.0) | 15.9 (17.8) |
| A load, in ns an entry | 1,450 (1,922) | 1,311 (1,369) | | 1,723 (3,030) | 1,262 (2,042) |
| Bytes an entry, in each copy | 70.0 | 66.8 | | 67.3 | 69.3 |

In one run of each commit, the load of modules left nearly twice those bytes and took nearly twice the CPU. That is not traced; a load that was sent again would look so.

## Nine kinds cost over 1.5 times what they did

They are in bold, and cost 1.7 to 3.1 times as much. Most have a role in the bulk of the spectrum, which no skim holds. 0.8.0 tested one resident byte for each of its columns.
The pipeline reads 13 to 34 exact bytes an entry from the page cache, and half of its time is their copy and checksum.

The switch was made all the same:

- The searches of both detectors together cost 28 s for 67. All of that gain, and more, is the end of one cliff: a search that cost 99 loops now costs about 2. On modules alone, which has no such search, the pipeline is a third dearer.
- The standard search, which is most of what analysts ask, is quicker on both, but for the wide windows of hydrogen.
- To keep the coarse pass for these kinds, each segment would store both sketches and exact skims, and two engines would have to agree.

This is a debt. Two ways to pay it fit the one pipeline: resident codes that only exclude, and testing a cut's later columns after the join in time. [bulk.md](../decisions/bulk.md) has what came of them.
Rows of 1,000 events by number also cost 2.3 times what they did, since each column is a read: see [columns.md](../decisions/columns.md).

A first try at these runs gave no figures. It waited for two seconds in which no node used over 4.5% of a core, and the idle nodes of 0.8.0 never gave it that.
