# The harsh workload took a right refusal for a violation

**A bug of the tests. Found by** a tester of the core, with `local --harsh --seed 77101`.

An analyst drew a gain of 1.37 for one half of the detector, which left 22 pairs there and none in the other. Live time is then refused, as the manual says, but the checker allowed no refusal.
Any run with that workload could fail so, in CI too.

For a search with such a table, that one refusal now counts as the answer, and must be the same with sketches as without. Any other error is still a violation. The product is unchanged.
