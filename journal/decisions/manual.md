# Shortening the manual

## The problem

docs/ had 47,257 words by `wc -w`. Much of it was terse: a rule, its threshold and its exception in one clause, with no reason. Logs of runs
stood beside instructions, and the same failover, memory and restore rules were told on up to four pages.

## Options

| Option | |
|---|---|
| Drop the reference and point to `--help` and the code | Rejected. Programs follow the documented calls, keys and formats |
| Squeeze the sentences further | Rejected. That is how the manual became hard to read |
| Keep what a user decides by, and move the rest | Chosen |

A threshold stays in the manual if a user meets it as a refusal, a setting or a size to plan for. Those that only steer the system, such as when
a read is hedged, went word for word to the entry for that decision, under a heading that ends in "moved from the manual". The table from claims to
tests went to tests/README.md, so those 4,100 words are moved and not saved.

## Checks

A script listed every word in backticks that the old pages had and the new ones lack. It left only examples, placeholders and names inside the
benchmarks and the generator. That shows that no key or option was lost, but not that every rule was kept.

Rereading found two stale claims: that copied records stay copies when a cluster grows, and the index's size before sketches.

## What did not shrink

The tutorial and recipes are mostly tested code. The search language lost only a third, since nearly every sentence of it defines an answer.

## The second pass, for 0.9.0

The manual had grown back to 53,780 words with the README. The target was 30,000, and it ended near 35,700. `wc -w` counts each bar of a table as a word: without those it is about 32,500.

| Cut | Now in |
|---|---|
| Options of commands, the generator and benchmarks; the meaning of each metric | `--help`; `/metrics` |
| Single cases of a refusal, and their cures | The message. The manual keeps the rule |
| Thresholds of scheduling, repair, liveness and recovery; the steps of a load; ranges of drawn detectors; single runs on the raw tier | Journal entries, under "Details of 0.9.0, moved from" |
| Quality files, told three times; second examples in the recipes | One page; one example |

The same check of words in backticks was made, and a rereading for rules that no message tells. It put back about twenty of them. Neither proves that none was lost.

What is left is mostly definitions: the search language, the protocol and the stored formats have 11,000 words. Moving the formats out of docs/, or closing up the tables' bars, would have met the number and shortened nothing.

## The third pass

It went from 36,400 words to 29,300. The longer text is at `969b4ada`, and none of it was moved to another folder, but for the columns of `db.requests`, which went to its docstring.

| Cut | Why nothing is lost |
|---|---|
| Python's signatures; the list of metrics; the fault harness's commands | `help()`, `/metrics` and `--help` have them. Six counters had no meaning in `/metrics`, and got one. A test now holds the counters to that |
| What each stored message holds; the steps of a recovery | The `.proto` files' comments; [recovery](recovery.md) |
| The cures for a lost quorum, and single refusals of files | The messages give them |
| Thresholds of hedging, and how a writer picks skims | [One measure](one-measure.md), [exact skims](exact-skims.md) |
| Single figures of the raw tier and of builds | The entries that measured them |
| Six recipes and several other examples | They showed rules that are stated elsewhere. This is a real loss to a reader who learns by example |

Tables whose cells were sentences became lists. That saved 1,300 words that were only bars. Without bars and bullets, the manual went from 34,100 words to 28,200.

A script listed every word in backticks and every number that a page had lost, and each was looked at. A rereading put back the meaning of `final_until`, and whose clock is believed.
