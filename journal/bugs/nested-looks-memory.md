# Classes within classes took more memory than a step may

**Found by** the last check of 0.6.2, in a case that an earlier tester wrote.

**How it showed.** One reader ran a chain of 16 classes with windows of an hour. Nodes with two cores grew by 0.9 to 1.02 GiB, in 0.6.1 as well.
One page of a chain of 30 held 360 MB, and one with 32 wide nears 214 MB, where the manual allows 200 MB for a step.

**Cause.** The coarse pass bounded each look, at 131,072 events, but not their sum. A look stays open while the classes of its events are judged, so each link cost 12 MB more, and all nears are open at once.
The exact engine's chunks did shrink with depth, but so slowly that they reached 200 MB too.

**Fix.** In each engine a page has room for 524,288 events, and a look gets half of what is left, or at least 4,096 (src/search/look_room.h). That chain now takes under 100 MB, and the case grows by 330 to 450 MiB.

**What failed.** With only that, a chain of 8 with windows of a minute was seven times slower. The looks that were cut short settled nothing, and were tried again for each block that the exact engine listed.
So once a look has lacked room, the coarse pass leaves the classes of that page to the exact engine.

**Wrong guess.** The [allocator's settings](allocator-settings.md). 0.6.1 ignores them, and grows as much.

**What remains.** The case counts the node's cache too. That fills with up to 400 MB of other nodes' blocks, within `cache_bytes`.

**Cost.** A few additions for each list of events. A search that holds over 262,144 events in its looks at once works in smaller chunks, and uses the sketch less. No answer, format or call changes.

**Test.** tests/unit/search/page_memory_test.cc. Its tester did not get to run it. A developer who had not written it compared 24 drawn chains and wide nears on 900,000 events, with sketches and without, before and after: the rows were the same.
