# A misspelt or misplaced key of a request was ignored

- **Found by** the tester of clients and searches, as two leads.
- **Seen,** over plain Flight: a load with `dryrun` saved for good, and a misspelt `snapshot` answered from `latest`. A count that was split with `until` and `cursor`, as rows are, came out doubled.
- **The same elsewhere:** `dry_run` on `trim` and `append` wrote. `write_off` with a `node` wrote off everything. A count or rate ignored `weight`, and a count `max_silence`.
- **Cause:** each operation picked the keys that it knew. Only the keys inside `search` and `options` were checked, and `options` against those of all outputs together.
- **Fix:** `refuse_unknown_keys` wraps every operation of a node, with one table of keys. An operation that is not in the table takes only the common keys.
  The table is wider than what is read where released clients send more: `dataset` to everything, a reprocessing's consents to `load`, and the status's whole `restore` to `agree_to_restore`.
  A later client names in `ignorable` the keys that a node of this release may pass over. Outputs other than rows refuse `until`, a cursor other than `0.0`, and each other's options.
- **Not chosen:** refusing every cursor for a count. The manual says to resume any output with its batch's cursor, so a count's batches now all have `0.0`.
  `explain` takes any cursor, since the Python client sends it the one that its rows have reached.
- **Cost:** a client that sends keys of its own must drop or list them. One that resumes a count on a new node with an old node's cursor is refused, and must ask afresh.
- **Left:** the request of a lane is not checked. Its keys are all required, so a misspelling fails anyway.
- **Test:** tests/client/test_request_keys.py.
