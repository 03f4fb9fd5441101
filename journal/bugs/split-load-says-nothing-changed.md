# A load that had saved some runs said that nothing was changed

**Found by** the reader who listed the promises, as a contradiction between cli.md and files.md.

**How it showed.** Files with different columns are saved as separate uploads. If the second file changed after the dry runs, the load
ended with an `InputError` and exit status 2, which mean "nothing was changed", though the first file's runs were saved.

**Cause.** The dry runs before the first upload make a later failure rare, but not impossible, and each upload reported only on itself.

**Fix.** Any error after an upload that changed something names the runs that were saved, and is never an `InputError`.

**What was turned down.** One commit for several schemas would need a new call, and the brief asks only for each run to be atomic.

**Cost.** A program that catches only `InputError` now sees a `corrow.Error` in this case.

**Test.** tests/ingest/test_several_schemas.py: `test_a_load_that_fails_after_one_upload_says_what_it_saved`.
