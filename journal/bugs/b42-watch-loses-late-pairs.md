# A watch lost a late pair in an outage

**Found by** the list for 0.9.0, B42. A friend's late pair never came, if the link failed at a look's last request and the friend's old snapshot had expired.

**Cause.** The look entered the rows as given before that request. Its warnings of void pairs, and going back after a trim, also took effect in mid-look.

**Fix.** A look works on a copy of [one position](../decisions/one-position.md), and gathers its warnings. Both take effect after the last request. The warnings go round Python's filter of repeats, which could hide a second one about the same time.

**Cost.** With friends, a look that finds rows copies 16 bytes for each row so far.

**Tests.** `test_a_watch_goes_on_from_any_failure`.
