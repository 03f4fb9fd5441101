# The C++ example exited with 0 on a full disk

**Found by** the list for 0.9.0, B53. Its pairs were lost.

**Cause.** Nothing looked at the state of the output.

**Fix.** It is checked after each batch, and at the end of both examples.

**Tests.** `test_the_writer_resumes_a_run_and_the_search_finds_its_pairs`.
