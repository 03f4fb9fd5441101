# After an expiry, a run that lost its index could not find its records

O5 of the list for 0.8. **Found by** the tester of the operator's tools.

**Showed as** a `reprocess` without `raw` that was refused after a write-off, though every pack was whole. The run had been reprocessed before, and its first version had expired.

**Cause.** An heir's records were found only by asking the version before it in the run's history, from which expired ones are taken out. Its packs bear the label of the version that stored them.

**Fix.** `source_of` follows `inherits_from`, which a freed version keeps, to the one that stored the records, and that one's labels stand in. The heir's surviving segments are asked first, since they have any corrected times.

**A first draft** replaced those segments too. That would have refused a reprocessing of the surviving part, which worked before.

**A wrong guess.** The first fix also served an heir that had dropped events, if the run had no other line of versions: all its records must then be the source's. But not all of the source's are its.
The fix's tester gave the dropped numbers to new events, which then got the old ones' records under `trust_numbers`. For two parts of the round such an heir was refused, as in 0.7.0.

**An heir that dropped events.** Nothing says which events it kept, but its digest of numbers and records can check an answer. So the source's labels stand in on trial, and the upload is refused unless its records come to that digest.
Only numbers within the lost segments' ranges are tried. A draft without that limit would have refused every later upload that gave a trimmed number to a new event.

**Left.** An upload with only some of the heir's events needs `raw`. So does a run that had given a dropped number to a new event without a record.

**Tests.** `LostHeir.*`. `HandsOnTheRecordsOf...` failed before their fixes, and `HandsOnNoRecord...` hold the limits.
