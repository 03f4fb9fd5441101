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
