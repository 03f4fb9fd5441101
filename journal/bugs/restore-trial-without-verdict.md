# The harness's `restore` stopped without a verdict

T5 of the list for 0.8, seen in [the check of 0.6](../measurements/checking-0.6.md) with two seeds.

| It stopped | Cause | Fix |
|---|---|---|
| With "the files hold writes that are in doubt" | A late disk raised a doubt between the harness's status and its agreement. The refusal is right | It takes the next status, which has that doubt |
| With "nothing was written off", under `--changes` | It chose three machines by their files, which may all await deletion | If the rest becomes whole with nothing written off, it takes the three back, and tries the next fullest volume |

No limit, timing or seed changed. A write-off that is needed and does nothing still fails the trial.

**Tests.** `tests/faults/test_restore_trials.py`. The first race is shown with a mock, and the second on a cluster.
