# Corrected times kept the old declared time, with no doubt

This session's tester of the core halved a run's tick. Its live time stayed 100 s, though its events took 50.

**Cause.** Declared time counted as vouched for as long as the number of events was the same, so silences in it were not checked.

**Fix.** It stays vouched only if the first and last event lie to it as before, within ten mean gaps. Otherwise live time is refused for a long silence, until `live` is given. Scaling the intervals would be a guess: one mended outlier moves an end too.

**Cost.** None.

**Test.** `tests/ingest/test_kept_time.py`.
