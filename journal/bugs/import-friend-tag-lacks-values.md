# A friend's tag had fewer values at the second site

**Found by** the list for 0.9.0, B69, B80 and B82.

**How it showed.** One tag gave 100 events at the first site and 60 at the second. A run that gained a friend's column, or a column's new type, stopped the move.

**Cause.** The export read a friend by searching its dataset, so it got only the values of exported events. The import added them run by run, and each was judged against a mixture.

**Fix.** `stored_values` reads what the friend holds. Its copy names the origin's version that it was added to, which the dataset's copy knows by that id. Nothing is judged until the switch.

**Cost.** A friend that 0.9.0 copied is stored once more, and its tags get other ids.

**Test.** `tests/second_site/test_friends_and_results.py`, `tests/formats/test_copies.py`.
