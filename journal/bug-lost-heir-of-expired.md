# After an expiry, a run that lost its index could not find its records

O5 of the list for 0.8. **Found by** the tester of the operator's tools.

**Showed as** a `reprocess` without `raw` that was refused after a write-off, though every pack was whole. The run had been reprocessed before, and its first version had expired.

**Cause.** An heir's records were found only by asking the version before it in the run's history, from which expired ones are taken out. Its packs bear the label of the version that stored them.

**Fix.** `sole_source_of` follows `inherits_from`, which a freed version keeps, to the one that stored the records, and that one's labels stand in. It does so only if they can be no other's:
every heir since has the same digest of records. The heir's surviving segments are asked first, since they have any corrected times.

**A first draft** replaced those segments too. That would have refused a reprocessing of the surviving part, which worked before.

**A wrong guess.** The first fix also served an heir that had dropped events, if the run had no other line of versions: all its records must then be the source's. But not all of the source's are its.
The fix's tester gave the dropped numbers to new events, which then got the old ones' records under `trust_numbers`. That branch is gone, so such an heir is refused, as in 0.7.0.

**Tests.** `LostHeir.*`. The first failed before the fix, and the second holds the refusal.
