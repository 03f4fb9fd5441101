# Under shifts, a gate by module was tried at the wrong time

**Found by** the list for 0.9.0, B22. `not isnan(delayed.good)` in `where` gave 20 Hz for 10.

**Cause.** The check for gates on the delayed event's run came before the part's columns had values.

**Fix.** It now asks whether those clauses shut any time, for each part.

**Tests.** `test_under_shifts_the_delayed_events_gate_belongs_in_delayed` in `tests/search/test_calibrated_rates.py`.
