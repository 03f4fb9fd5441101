# Planning a sweep of live times outlasted `cancel`

**Found by** a tester of searches, as a lead. 0.6.0 has it too.

**How it showed.** Each request of a sweep with long `or` lists was planned for up to 4 s, and one of 1,000 long sums for 12 s. A search is listed only once it is planned, so `cancel` found nothing.

**Cause.** Planning is bounded by a count of proof steps. But each comparison of two live times also copied both cuts, and asked whether their limits could pass. Neither was counted.

**Fix.** The copy is made once for each search, and the question counts by the size of the limit. Each request is now planned in about a second, or is to be split, which the Python client does by itself.

**Wrong guess.** The whole call still takes 25 s for 1,000 lists of 30 ranges on a busy machine. That is dozens of such requests, one after another.

**Cost.** Some sweeps of long cuts are split into more requests.

**Test.** tests/unit/search/expansion_test.cc: the last case of `ASweepThatGrowsTooLargeIsToBeSplit`. Nothing tests the copy, since only its time shows.
