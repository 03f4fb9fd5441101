# A table with an infinite edge was refused without a cause

- **Found by** this round's review, which gave no case.
- **Seen:** "Out of range float values are not JSON compliant".
- **Cause:** the client passed the edge on to its JSON encoder.
- **Fix:** it names the table, and says to give a far edge such as 1e30, which is now exact for integers too.
- **Test:** tests/search/test_exact_numbers.py, `test_an_infinite_edge_is_named`.
