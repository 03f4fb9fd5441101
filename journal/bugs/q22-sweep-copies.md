# A sweep kept a copy of every table for each search

- **Found by** the engine tester.
- **Seen:** 40 thresholds of a class, beside one map of a million cells, took 1.1 GB on each node.
- **Cause:** each value of `classes` or `define` copied the search's JSON and read all of it again. Only the copies of scopes were counted.
- **Fix:** nothing is copied, and a request reads each table once. Terms, shifts, edges, intervals and further tables count toward limits, beyond which the client splits the sweep.
- **Kin:** one search could have 256 tables of a million cells from a short request, and any number of terms that were not in names. Both have limits now.
  Planning 40 searches of 2,000 tests each took about 90 s, beyond any cancel. A sweep's proofs now have 20 million steps, and then it is split.
- **Cost:** very large sweeps take more requests.
- **Tests:** tests/unit/search/expansion_test.cc.
