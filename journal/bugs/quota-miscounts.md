# Inherited records were miscounted

E17 of the list for 0.8. A test of deleting found it: four tagged quarters of a run counted as one quarter, so an owner kept 24 MB on a quota of 10. A version that took records from two others counted some twice.

**Cause.** Versions were grouped by `inherits_from`, and each group counted as its largest member. But a version takes any subset of the records of all unexpired ones.

**Fix.** The figure is the size of the union. The catalog tells it if the kept versions all name the same records, or if every version that stored some is kept or has an heir with all of them.
Otherwise the node reads those versions' addresses, outside the transaction, and remembers the result. A write asks for that only if the plain sum is above the quota.

| Turned down | Because |
|---|---|
| Each version's bytes by source | Two halves of one source may be the same half or different ones |
| Each version's bytes by the set of earlier versions that share them | It is exact, but every reprocessing would read all earlier versions, and what 0.7.0 stored would stay wrong |
| Whole packs | An owner who keeps one event in a hundred would see no change, and the catalog has no list of a version's packs |

**Beside it,** a load whose rows had to be merged was stopped early on the sum of its index before and after the merge. The first now stops counting when the merge begins.

**Cost.** The first `usage` or report of `expire` on each node, after each start, reads the index of such runs, in passes of 16 million records. It was not timed on a large dataset.
While that index can't be read, they get a retryable error, and so do the owner's writes near her quota.

**Test.** `tests/ingest/test_quotas.py` draws loads, selections with and without records, reverts, tags, deletions and expiries, and compares every figure and refusal with a model that keeps sets of records. All six seeds fail on 0.7.0.
