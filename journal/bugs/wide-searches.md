# A search of hundreds of nodes multiplied its calls

## The problem

On 499 real machines of one core, with 96 billion entries, a standard count alone took 0.42 s. At two a second from 400 users, 48 of 59 did not finish.
Each was put to 7 gateways, and made 15,500 calls for 470 first ones, of which 12,300 were repeats. [The fix for large shares](../decisions/large-shares.md) ended that collapse.
But searches through the users' own gateways still repeated 350 to 420 calls and took twice as long as through 4 to 8 shared ones, where they repeated 50.

So the difference lies in the gateway. One that had made a few searches needed 0 to 60 more calls on the idle cluster, and 1,099 for its first.

- **First calls go by branches, over open lines, and all else goes direct.** A question or a hedge mostly needs a new connection, which on those machines can take seconds. After 0.4 s of that silence a sound node was lost, and its slices moved outside the budget.
- **One move opens about 30 lines,** since each slice has its own spares. They seemed silent in turn. With three holders silent the gateway took itself to be cut off, and the client began again on another as cold.
- **Any of those nodes could be accused.** 43 may be on probation at a time, and every search moved all their calls outside the budget.
- **The budget was no 5%.** A gateway could save up the calls of its widest search, and began with them. With a gateway for each user, every search found 499.

These come from reading the code, and the first two and the probation's moves were then reproduced. Gateways log no refusals, so we don't know how many of the 7 tries were refusals, and how many the client's races.

## Options

| Option | |
|---|---|
| Open all lines beforehand | On paper. It removes the cause, at 1,000 connections for each node and their keep-alives. It bounds nothing when load is the cause |
| Send questions and hedges by way of heads | On paper, and probably the best. It needs a new method, and a rule for a silent head |
| Be more patient with each repeat | On paper. The bound would depend on the delay, and so on the machines |
| Believe in only two nodes' trouble at a time | Chosen |

In any 4 s, a search by branches accuses two nodes, moves the calls of two for their probation, and takes two for lost after a short silence. Any other node's calls move within the budget, or when they fail, or after 4 s of silence.
A segment has three holders, so silence alone brings no refusal before then. A gateway saves up at most 128 calls. Searches of up to 24 nodes are as before.

## Results

`wide_scatter_test.cc`: 400 simulated nodes with 20 slices each, and one search from a new gateway.

| | Before | After |
|---|---|---|
| New lines take 1.5 s, and a tenth of the nodes work for 2 s | Refused as cut off after 0.5 s | Answered in 2.0 s, with 159 repeats and 2 probations |
| A tenth of the nodes work for 1 s, and others put them on probation | 777 repeats, and 0.06 s | 170 repeats, and 1.0 s |
| 13 nodes vanish at once, of which 6 are heads | 0.67 s | 4.0 s |

**The last two rows show the price.** Spares cost nothing in this simulation, so there the old moves were a gain. A gateway that really is cut off also refuses only after 4 s.
The four limits were not measured apart, and **none of this has run on real machines.**

## What remains

- The client's budget has the same flaw: each of 400 clients has two races saved up, and earns one a second. A second gateway wins by its first sign of life, which comes before any work, and so cancels all that the first has done. Tries after a refusal have no budget.
- A node that is asked a question over a new line still seems silent. If it then hands back unfinished slices, they go to dozens of spares, and count as first calls.
- Sound nodes on new lines can take the places and the budget, and then one that has really stopped costs 4 s.
- A new gateway's first search may still repeat about 40% of its calls, though these carry only 2% of its slices.
