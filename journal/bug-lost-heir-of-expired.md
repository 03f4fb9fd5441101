# After an expiry, a run that lost its index could not find its records

O5 of the list for 0.8. **Found by** the tester of the operator's tools.

**Showed as** a `reprocess` without `raw` that was refused after a write-off, though every pack was whole. The run had been reprocessed before, and its first version had expired.

**Cause.** An heir's records were found only by asking the version before it in the run's history, from which expired ones are taken out. Its packs bear the label of the version that stored them.

**Fix.** `sole_source_of` follows `inherits_from`, which a freed version keeps, to the one that stored the records, and that one's labels stand in. It does so only if they can be no other's:
every heir since has the same digest of records, or the line is the run's whole history. The heir's surviving segments are asked first, since they have any corrected times.

**A first draft** replaced those segments too. That would have refused a reprocessing of the surviving part, which worked before.

**Left.** An heir that dropped events, in a run with other branches, is still refused: nothing shows whose record each event had.

**Test.** `LostHeir.HandsOnTheRecordsOfTheVersionThatStoredThem`, whose four cases all failed before.
