# `why` formed every pair of a wide window

G4 of the list for 0.8. A test of costs found it: `compare` took 7 s of CPU for 175 pairs, whose search took 0.01 s.

**Cause.** The looser search had no `delayed` or `where`, so each event in the window became a pair.

**Fix.** Partners are sought by the whole cuts first, and then with fewer and fewer clauses, each time only for the prompts that have none yet. A window is searched in growing pieces, so a prompt stops near its first partner.
If whole rows are asked about, only their delayed events are tried.

Ending a page at a prompt's first partner would have spared the plans, but a convoy of prompts in a crowded window can't be stopped.

**Cost.** A small plan for each stage and piece, on each page that has an open prompt.

**With `shifts`** (W3) the window was at first left whole, since a piece of it need not hold the first partner. Each piece now takes all shifts up to some time from the prompt, and a partner beyond that time is left to the next.

**Test.** `test_a_wide_window_costs_little_more_than_its_search`. Its calls took 320 s of CPU in 0.7.0, and must take under 6. The drawn test of reasons holds the answers.
