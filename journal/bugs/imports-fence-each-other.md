# Two import jobs fenced each other for good

**Showed as** "fenced" from both jobs of `--part i/2`, and from every later import of that dataset. It needed an export with a live run, and both jobs to reach the end together. No release had it.

**Cause.** An import's writer is the message of the change that opened the run. Each job saw no live run, and opened it with its own random writer. The second took over, which makes no change, so the message still named the first.

| Option | Verdict |
|---|---|
| Derive the writer from the dataset's revision, or from its count of openings | Rejected on paper. Two jobs may see different revisions, or import different exports |
| Take the run over again when fenced | Rejected on paper. The fence is what shows that somebody else wrote to it |
| `open_run` takes `dataset_revision`, as `arrange` does | Chosen. The later job gets a conflict, looks again, and appends as the first one's writer |

**Test.** `test_another_job_may_take_any_step_first_and_die` lets a rival make one write and die, before each write of an import in turn. It failed before the fix. Twenty rounds of four real jobs, on a history with three live stages, all ended with the first site's answers.
