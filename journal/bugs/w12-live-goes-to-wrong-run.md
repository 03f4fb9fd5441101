# A run was saved with time that `live` declared for another

The core tester loaded two runs with other columns, and two whose intervals touch. The first run got too much time, so its rate was wrong.

**Cause.** Each group of files was sent all of `live`. Touching intervals were joined, which lost their edge. An interval beyond the last run went to that run.

**Fix.** Each upload is told of the runs `beside` it, and the gateway shares `live` among all. Time is cut between runs at a declared start, if there is one. With several runs, an interval that meets none is refused, as the manual always said.

**Cost.** See bug-w13-several-files.md.

**Test.** `tests/ingest/test_several_schemas.py`.
