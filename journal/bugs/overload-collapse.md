# A flood of searches stopped the cluster

G3 of the list for 0.8. **Found** [on 240 machines](../measurements/tail.md#240-machines), and repeated by a test of stress on 40 local nodes.

**How it showed.** At three times its capacity the cluster answered 5 of 631 searches. In our repeat an append failed after 60 s, long after the flood had ended.

## Causes

| Cause | Fix |
|---|---|
| The door counted processor time, though a node on a shared core gets a fraction of one. Nor did such a node count as busy | `CorePace` measures the **stretch** from the kernel's count of time without a core. A node that alone is starved is still gone round |
| A call 2 s old counted as no work. In a long queue that is every call | It must also have had 60 ms |
| Most gateways did not know the slowest node, and took its late answer for room | `LongestQueue`, from [the patch](collapse.md). Questions go by way of a head |
| That node told all who asked at once that it had room | It expects those that it has let in |
| Cheap searches queue before a handler sees them | `OwnLag` counts at the door |
| A silence of 0.4 s meant a lost node. Its spares needed handshakes, which silenced more. Then 600 pings a second timed out for 50 s with no search at all | Load excuses silence, by the gateway's stretch and the longest queue. Pings and questions slow down with it |
| A search that ran out of time only for want of a core went to the low priority, and starved | It stays short |
| Threads of low priority read their own clock under the scheduler's lock, where the kernel is apt to end their time. A debugger showed 35 threads of a node waiting for locks | They read it first |
| Each of a client's threads began its pauses afresh, and tried all eight gateways | They share the pauses, and stay with the third gateway |

## Figures

`python -m experiments.gateway.flood`: 40 nodes on two cores, 40 users with `timeout=5`, beside five appends a second. Each is one run, on a machine whose other work moved the best rate between 6 and 14 a second.
Shares are of that best rate: while searches arrive, and then until the last call has ended. Each row adds to the one before, so no gain is known by itself.

| | Three times the rate | Ten times | Slowest append, s |
|---|---|---|---|
| 0.7.0 | No end | | Failed after 60 |
| The stretch at the door; silence excused by other nodes' late pings | 0%; 13% | 0%; 0% | 5, and once 58 |
| Excused by the stretch instead | 3%; 2% | 0%; 0% | 15 |
| No clock under a lock; short searches stay short | 6%; 49% | 5%; 22% | 11 |
| A late answer shuts the door; fewer questions; shared pauses | 16%; 77% | 26%; 91% | 4 |
| `LongestQueue` | 70%; 69% | 49%; 55% | 1.2 |
| `OwnLag`. Rows, through any gateway | 58%; 64% | 53%; 63% | 2.5 |
| The same, with searches of 2.6 CPU s in place of 0.15 | 43%; 91% | 32%; 81% | 1.2 |
| With the lead of those who have waited | 63%; 71% | 55%; 65% | 2.5 |
| The same, through any gateway | | 37%; 65% | 2.0 |

From the fourth row on, the first search after the last call had ended took its usual time. The dear searches' first figures are low because the flood lasted only two of them.
When 400 analysts asked within one second, with default settings, 297 had answers before `OwnLag`, and 399 with it. Their work alone takes 38 of the 60 s.

## Wrong guesses

- **Late pings can't measure load.** At the onset a gateway has made none, and later all time out. Three pauses in a row would also have excused a fourth.
- **The door first starved users.** Of 64 who each asked again at once, on seven nodes, one waited for the whole 31 s, where 0.7.0 took 3.4 s at most. So a refused user earns a lead, and a client wakes its oldest waiting request. The longest wait in 45 s was then 22 s.
  A lead for users who had searches under way took the median at ten times the rate to 13 s, from 5.
- **The stretch alone comes too late** for a gateway whose node has finished no work yet, and the suite's flood failed once for that. A search now also counts its own thread's wait for a core.
  It excuses only silence, since a first form also stopped the hedging of slow nodes. The table was made before this.
- The patch's limit of two lost nodes was left out, since a rack would cost 4 s with no load. So was its longer short work, which is speed.

## A node that is paused in a flood

The excuse was applied to the question, to the wait before a ping, and to the ping. So a paused node could hold every search for twice the excused silence, or 20 s.
Now a search's last two nodes get only as long as half of the others took, and as long again to answer a question. Their slices then go to spares, within the budget. They don't count as lost, so this can't bring the collapse back.

With `--cores 3 --pause 6 --seconds 16`, on a machine whose load of 270 to 440 moved the best rate between 7 and 15 a second:

| | Three times: shares; longest gap in the answers | Ten times | Slowest append, s |
|---|---|---|---|
| Before | 62%, 115%; 7 s | 48%, 95%; 1 s | 3.6 |
| With twice those times | 73%, 107%; 2 s | 46%, 100%; 5 s | 4.1 |
| The same again | 66%, 85%; 1 s | 60%, 79%; none | 1.7 |
| As kept | 67%, 72%; 1 s | 57%, 71%; none | 1.4 |

These are single runs, and the last two had the quietest machine. Only the unit test shows the gain by itself: 2.6 s for 15.
A paused head is still excused in full. To pass over a head takes a handshake with each of its leaves, and the late branch is nearly always that of the voters.

## Ten times the cheapest searches

**The refusals were the wrong guess.** A client that held back searches whose like had just been refused made a quarter to a half as many, and gained nothing clear. It was dropped.
On seven nodes the share meanwhile was 49 and 61% with it, and 60 to 77% without. On forty it was 5 to 88% with it, and 19 and 40% without.

**The causes.** The gateways' logs show about 60 searches let in during the first second or two, before any queue could be known. That is 6 s of work. And nearly every search then waited for a voter.
An idle voter's `corrowd` takes 4 to 6% of a core here, and another node's 1%. On two cores a node's fair share is 5%, so voters get on only while the others rest. Appends need them too.
Once the catalog also replaced voters that were only starved, which added to their work.

On three cores, `--window "1 ms"` gave 26% meanwhile and 65% in all for a cluster's first flood, and 54% and 83% for a later one. The slowest appends took 4.7 and 2.6 s.
On two cores of the busy machine the worst run answered 4 of 1,489, and an append took 39 s. A profile of that run had over a third of the nodes' time in the kernel's handing out of fresh pages.

## Cost, and what remains

- Under overload a paused node is left later. With 64 users on seven nodes, answers stopped for about 2 s. On a core shared by N processes it is 40 ms later for each.
- On shared cores searches are refused sooner, so a saturated cluster has a shorter median and a longer tail.
- At ten times the rate of the cheapest searches, 290 a second on two cores, 4% were answered meanwhile and 36% in all, and an append took 11 s. All was normal at once afterwards.
- None of this has run on real machines.

**Tests.** `tests/node/test_flood.py`, `DoorTest`, `BudgetTest.NodesThatAreTooBusyToSpeakAreNotTakenForLost`, `ScatterTest.NorAfterALongWaitForACore`, `CorePace`, and those of overload in `test_failover.py`.
For the paused node, `BudgetTest.AndSoonIfAllOthersHaveLongAnswered`. `test_a_sudden_flood_stalls_no_append` is expected to fail.
