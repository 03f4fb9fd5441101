# A slow leader, voter or gateway under the live writer

**The problem.** With a sixteenth of a core for the catalog's leader, appends had a p99 of 3 to 13 s, against 0.6 s with that node paused. The lead moved only for a slow disk.

## The leader

| Option | |
|---|---|
| The leader's node measures its own wait for a core | Dropped on paper. The node that must act is the slow one, and a bad link would not show |
| A node whose commit was slow looks into it | Dropped on paper. That node may be the slow one itself |
| The two voters after the leader time an answer from it at each step. If it takes over 25 ms, they time another voter too | Chosen. Three answers that are four times slower than the other's move the lead |

A leader does more work than a follower, so on a machine that is short of cores every leader looks slow. Each change of leader therefore quadruples the time for which the next is left alone, up to a minute.
Doubling it let the lead move seven times in a minute, with 48 nodes loading on two cores.

## The other two

We had expected a slow voter to cost nothing, since a commit waits for no more than a majority. But it also holds fragments, and a write left a node only after 0.3 s. It stayed just under that, twice in each append.
Now a node that is late in most of its recent small writes gets no more for a while. The write that is under way still waits, so nothing is stored twice.

A slow gateway was raced only after a second, and the client then learnt to bear it. Now four small batches in a row that take four times the usual send the next to another node. That repeats no work either.

`./dev bench appends --only faults`: twelve nodes on three cores, of which the slow node shares one with fifteen busy programs. Ten appends a second for 10 s, one run each, on a loaded machine. A healthy p99 was 0.07 s.

| Slow | With the leader's rule alone: p99; median after 5 s | With all three |
|---|---|---|
| The leader | 0.40 s; 89 ms | 0.95 s; 74 ms |
| A voter | 1.20 s; 333 ms | 0.25 s; 57 ms |
| The gateway | 1.94 s; 318 ms | 0.31 s; 71 ms |

The other eleven nodes have two cores during the fault, and had three before it. A slow node is tried again after 1 s, 5 s and 20 s, and each try costs some appends its pace.

## Seats

A node's cores are now the last thing that counts against its seat, after the seats on its machine and in its rack. So the rule that spreads seats also moves them to larger machines.
Sizes count as 1, 2, 4 and 8 cores or more, so that machines which differ little trade nothing. While a node of 0.8.0 is up, sizes are ignored, since it tells none.
The test that had been expected to fail set `cores` where no node reads it, and now sets it properly.
