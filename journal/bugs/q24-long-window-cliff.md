# In a burst, a long window made a search all but endless

- **Found by** an earlier round as K18. The engine tester found its causes.
- **Seen:** at 100 kHz, a window of 2 s with a veto, or of 2.7 s without one, was hundreds of times slower than a slightly shorter one.
- **Causes:** dead prompts were dropped only once a page had vetoed as many pairs as its window has events, but the page ended first, and the next began at 0.
  And where a window exceeded a chunk, each prompt read all of it again.
- **Fix:** a page screens its events once that many pairs are in sight, and then works on for twice as long as that took. Up to 256 prompts go through a window's chunks together (src/search/exact/convoy.h).
- **What failed:** at first rare prompts still went four at a time, since the coarse pass handed over only 4,096 rows of a crowd. It now hands over at least a window's length.
- **Not taken:** larger chunks, which only move the cliff and cost memory. Collecting the pairs and reading their rows afterwards would read the window again for each batch.
- **Fixed later:** prompts still went one at a time for the rows of a near that picks all, since a page may end within such a pair's rows. Those rows now belong to the convoy too. When they outgrow the page,
  its last prompts drop out, and the page ends within a pair only once the first prompt is alone.
- **Cost:** such a page can't end before its prompts are done, though it gives way and can be cancelled.
- **Tests:** tests/unit/search/long_windows_test.cc, which counts the rows read.
