# A watch lost the pairs that span two looks

E3 of the list for 0.8. A test of watches found it, with `scope_of = "both"`. With shifts longer than a look, no pair came at all.

**Cause.** Each look narrowed the search's `times`, which then held for the delayed event too. The protocol's page advised the same.

**Fix.** The key `prompt_times` limits only the prompts. It is a key of the search, so that a result still repeats from its `search`.
The client uses it only with `"both"`: otherwise `times` means the same, and programs may read that from a result.

**Cost.** None. The client of 0.7.0 keeps the bug, since its looks can't be told from a user's `times`.

**Test.** `tests/search/test_drawn_watches.py`.
