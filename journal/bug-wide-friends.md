# Wide friends cost their square

G5 of the list for 0.8. **Open.** **Found by** a stress test.

**How it shows.** 100 rows take 0.5 s of CPU with 4 friends of 498 columns, and 123 s with 24.

**What was tried.** Reading had blamed the look-ups by name in `JoinedColumns::widened` and `schema_of`. The figures above are with both made linear, so the cost lies elsewhere, and that change was dropped. A profile is the next step.

**Test.** tests/friends/test_wide.py is expected to fail.
