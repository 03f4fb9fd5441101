# Rates were refused for a search with a quantity about a pair

Found by a test of the clients for 0.8.

**How it showed.** With the manual's `cos`, or a table by `distance`, `rates` said "a search for single events has no `delayed`". 0.7.0 did so under `by` and `shifts`.
Since the error allows for shared events in long windows, the standard search on the simulator's data was refused too.

**Cause.** The values of `by`, and the members' counts for the error, come from a search for single events. That was the user's search without its window, but with all its names.

**Fix.** `of_prompts` asks the reader of names which are about a pair, and leaves those out. In a sweep it takes each whole search, since a name's sort may depend on one that the sweep changes.

**Elsewhere.** No other step drops the window. The censuses, the calibrations, the check of friends and the veto's trial send the whole search, or one with no names.

**Cost.** Such a request reads its names and tables once or twice more.

**Test.** `tests/search/test_rates_of_pair_names.py`.
