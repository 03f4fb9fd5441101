# A part's awkward array had its nulls in the wrong rows

**Found by** a tester of the clients.

**How it showed.** In `part(1, 3).to_awkward()`, values became None and nulls became 0, so a veto kept pairs that failed it.

**Cause.** A part is a slice, and awkward 2.9 applies a slice's offset to its values but not to its nulls.

**Fix.** `to_awkward` hands over copies, which have no offset.

**Cost.** A copy of each column.

**Test.** tests/client/test_results.py: `test_a_parts_awkward_array_has_its_nulls_in_their_rows`.
