# A reprocessing with a partly null `raw`

A lead of the list for 0.8. **Found by** reading the code, and reproduced on 0.7.0.

**How it showed.** A reprocessing with 1 record for 100 events was taken, and the other 99 events had none from then on.

**Cause.** Only a `raw` of nothing but nulls counted as a dropped column.

**Fix.** The upload is compared with the current version. An event that has a record there and a null now needs `drop_columns=["raw"]`. Where events may be renumbered, so does a number that loses its record, unless the upload has just the saved records, under any numbers.
The first fix went by counts there. A tester showed that this still lost records when times were corrected, and refused an upload that lost one event and gained one.
Counts alone would miss an upload that brings only the records which were missing. Filling the nulls from the saved version would leave no way to drop one record.

**Cost.** It reads the saved index.

**Test.** tests/ingest/test_partial_raw.py.
