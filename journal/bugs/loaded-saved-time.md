# A run that was loaded with `saved_time` refused its own file

**Found by** a tester.

**How it showed.** The reprocessing would "lose the columns saved_time", which it included.

**Cause.** A load stored the column, and a reprocessing always took it out.

**Fix.** A reprocessing keeps the column if its first run has it stored. The column may then be from before the run's first version, so the events' own times are tried as well. Dropping it in loads would have lost a DAQ's column of that name, and refusing it would have broken programs and left stored runs as they were.

**Cost.** An upload has one schema, so runs with and without the column go separately. The refusal says so.

**Tests.** `tests/ingest/test_stored_saved_time.py`.
