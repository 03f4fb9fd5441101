# A load of files whose types differ was neither safe to repeat nor checked as a whole

The files tester repeated a load of one run in two such files, and got a conflict. Runs that overlap passed the dry run, and the first was then saved.

**Cause.** Each group of files was dry-run alone, before the client knew whether groups share a run.

**Fix.** A `survey` first finds each group's runs and times, without judging them. Groups that share a run go as one upload, as before. Others are each dry-run with the rest `beside` them, and only then saved.

**Considered.** Giving all files one schema would change `fields_digest`, so that repeating a load of 0.5.0 would conflict.

**Cost.** Such a load reads its files three times, where it took two. The groups are still published one after another, as the manual says.

**Test.** `tests/ingest/test_several_schemas.py`.
