# Searches that waited out a fault

## The problem

On twelve real machines, three searches took 13 to 15 s while two disks were slow, and one took 10.6 s while two nodes were cut off.
They ended only when the fault did. No test had seen it: the fault tests could slow a disk's syncs but not its reads, and they judge answers, not times.

## Reproducing it

The shim can now delay reads, one at a time. [A script](../../experiments/gateway/stalls.py) runs four kinds of search on seven nodes with no cache, beside a live run.
For 12 s it strikes two nodes, one of them a client's gateway. These are the slowest searches in seconds, from one run each on a shared machine.

| Fault | 0.3.0: whole history | One run | Large result | `latest` | Now: whole history | One run | Large result | `latest` |
|---|---|---|---|---|---|---|---|---|
| None | 0.14 | 0.10 | 0.48 | 0.13 | 0.18 | 0.12 | 0.63 | 0.15 |
| Syncs of 0.5 s | 0.29 | 0.14 | 0.58 | 0.18 | 0.15 | 0.43 | 0.37 | 0.11 |
| Reads of 50 ms | 4.1 | 4.0 | 5.7 | **12.0** | 0.45 | 0.44 | 0.44 | 0.27 |
| Reads of 3 s | 6.2 | **11.9** | 6.4 | 4.1 | 0.33 | 0.45 | 0.37 | 0.12 |
| Cut off | **12.2** | 0.12 | **12.6** | **12.2** | 0.61 | 0.08 | 0.44 | 0.16 |
| Paused | 1.0 | 0.20 | 1.2 | 0.57 | 0.91 | 0.10 | 0.59 | 0.94 |

With shortlists and homes, the three faults that had stalled were run again, old and new in turn, three times each, at loads of up to 57.
The slowest search of a run took 5.5 to 12.1 s before. Now it took 0.5 to 1.7 s, and at most 0.9 s leaving out the large result.

The real run's logs are gone, so it is not proven that it had these causes. The symptoms are the same.

## Three causes

| Cause | Cure |
|---|---|
| A gateway that is cut off still sends its client a sign of life every 0.25 s, while its calls wait 15 s | It refuses, retryably, once all holders of a slice have been silent for 0.4 s |
| A node with a slow disk answers on time, with a little done. That marked the search as long, which ended hedging. A slice that is handed back stays with its node if all holders are idle, so that node kept it to the end | The reply says how much processor time the call had. A node that gave far less than the others does not get the rest |
| A hedge needed three quarters of the calls answered, and had a budget of an eighth of the rows. Two slow nodes of seven, or any search of under four calls, then waited 4 s for each slow holder | Any call of any search is hedged if it has had far less of a core than the others. There is no budget |

Slow syncs, the catalog's read for `latest` and locks held over reads were suspected too. None of them stalled a search here.

## Judging a call

These were weighed on paper; only the last was built.

| | Against it |
|---|---|
| By its time, with looser limits | A slice with a shower in it is as late as a hung disk. It would be hedged twice over, to nodes that have nothing of it in memory |
| By rows a second | The same, and it needs a reply |
| The node hands back a call that is blocked | A page that really needs a second would never end |
| By its share of a core, against the other nodes' in the same search | One more small call, to ask a node that seems late |

A call is poor if it is 40 ms old and has had under a quarter of the usual share. That is the median, and at least the third lowest, since two nodes may be in trouble.
Calls under way count with the work known so far, so when every node keeps its call waiting, none is asked and none is hedged.
A search of one or two nodes has nothing to compare, and waits 160 ms.

A poor call is noted in the node's record of its peers' health, so the next searches go round that node. That is left out where there was nothing to compare.

The 40 ms cost something: 0.3.0 hedged after 5 ms and twice the median. A hedge was then as warm as the first call, and is no longer.

For a gateway that is cut off, falling silent instead of refusing would also move the client. But where the holders really are gone, the user would lose the names of the runs.
