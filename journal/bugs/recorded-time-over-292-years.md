# Recorded time of over 292 years came out negative

**Found by** a tester.

**How it showed.** With a `live` that began in 1716, `live_time` gave a negative `recorded`, and the alarm a negative gap.

**Cause.** Lengths of time are summed in 64 bits with a sign.

**Fix.** A scope with more recorded time than that is refused, with its cure.

**Cost.** None.

**Tests.** `tests/ingest/test_kept_time.py`.
