# A dead tagger in a veto's sum went unnoticed

**Found by** the list for 0.9.0, as a limit that the manual admitted (N2). When one tagger in `top + side > 50` died, the other kept the veto's events coming, and the false pairs behind the first one's muons counted.

**Cause.** The alarm heard each side of an `or`, but a sum only as a whole.

**Fix.** For each term of a sum or a maximum that must be large, it also hears the vetoing events in which that term is neither 0 nor NaN. A tagger that dies into noise only [thins the events](../decisions/live-time-by-value.md#what-events-cant-show).

**Cost.** One more column in the census for each term.

**Test.** `test_so_is_one_of_two_taggers` in `tests/search/test_declared_rates.py`.
