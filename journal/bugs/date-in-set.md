# A date in `--set` was worked out as a subtraction

**Found by** a tester's lead.

**How it showed.** `--set 't0 = 2026-01-01'` stored 2024, and so did `set={"t0": date(2026, 1, 1)}`.

**Cause.** A cut refuses a date because it is no time. At load time bare numbers go with anything.

**Fix.** The client refuses a date with `-` or `/` and no spaces, and sends Python's dates and durations as nanoseconds. It also refuses a Python set of steps that depend on each other.

**Cost.** `2048/4/2` needs spaces.

**Test.** tests/client/test_steps.py: the first three tests.
