# An event that came back with a corrected time got no record

**Found by** a review of [an earlier fix](record-of-an-old-numbering.md).

**How it showed.** Version 2 corrected the times under `trust_numbers`, and cut an event. Version 3 brought it back with its corrected time, and it silently had no record.

**Cause.** Trust starts a new numbering, and a version of another numbering gives a record only to an event with its time. Any other passed for new.

**Fix.** If the run descends from that version by reprocessings without `raw`, its numbers were never said to mean anything else, so the upload is refused. `saved_time` gets the record, and `drop_columns="raw"` says that the event is new.
Giving the record by number would bring the earlier bug back. After an upload with its own `raw` and a new numbering, the old numbers mean nothing, and nothing is asked.

**Cost.** A pipeline that uses dropped numbers again must say so. The fault tests' workloads, this release's and 0.9.0's, are such, and now do. Their model and checker are unchanged, and compare every record.

**Test.** `test_an_event_that_comes_back_with_a_corrected_time_does_not_lose_its_record_unasked`.
