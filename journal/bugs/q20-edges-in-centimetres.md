# A table's bare edges in centimetres were read as millimetres

- **Found by** an earlier round as K13, and shown by the tester of known bugs.
- **Seen:** a correction by radius covered a thousandth of the detector, so a search counted 10 events for 20,000.
- **Cause:** bare edges were judged by their size alone, and 1,770 suits both units.
- **Fix:** the gateway holds such edges against the first 1,024 events in scope. It refuses them if as centimetres they would hold over four times as many farther out, and at least 100. Those rows belong to the snapshot,
  so the verdict is the same on any layout.
- **What failed:** at first any event outside the edges counted, which refused a table that leaves out one side on purpose.
- **Not taken:** refusing all bare lengths, which the manual allows. Counting every event would cost a read of all exact positions.
- **Left:** a scope of under 100 events, or one that starts with a source at the centre, can't tell. A histogram shows such a slip in its overflow bin, and is not checked.
- **Cost:** one read of up to 1,024 rows for a search whose table has bare edges of a length. A table that is meant to cover only the core now needs its units.
- **Test:** tests/search/test_exact_numbers.py, `test_bare_edges_that_suit_centimetres_are_refused`.
