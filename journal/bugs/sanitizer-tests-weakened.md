# Three tests had been weakened to pass on a busy machine

**Found by** a second reading of the changes that steadied the suite for 0.6.0. Each now has its first assertions again.

| Test | Cause | Fix |
|---|---|---|
| `Repair.DamagedCopiesAreMended...` | [A bug](lost-call-excused.md) | In the product. The test is as it first was |
| `Scheduler.OfManyLongSearches...` | It charged measured time, and one unit that costs a few milliseconds more puts its user behind every newcomer. With three threads, a unit that was chosen in time could also end late | The scheduler takes its clock of work as an argument. The test charges each unit the same, and leaves it one thread |
| `ReadWrite.PacksStayCoded...` | Its "silent" nodes answered all but pings. Node 0 starts alone, so it checks its address at its second tick, 125 ms later, by asking three nodes at random. Their answers rightly ended the silence | The three nodes are cut off before node 0 starts |

The last cause was measured: in 30 of 60 runs a silence ended, always 128 to 140 ms after the start. In 13 of those a ping that was under way timed out and began it again.
The first guess, a call still in flight from the start, was near but wrong: waiting for such calls to end would not have helped.
