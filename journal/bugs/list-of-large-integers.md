# A list of 64-bit masks or event numbers was refused

**Found by** the lead, with a test that loads drawn tables in every form.

**How it showed.** A Python list that held 2<sup>63</sup> or more was refused with "Python int too large to convert to C long". The same numbers loaded from CSV or NumPy.

**Cause.** Arrow infers only int64 from Python's integers.

**Fix.** Such a list takes the first of int64 and uint64 that holds it, as a CSV column does. It costs nothing.

**Test.** tests/client/test_drawn_tables.py: `test_every_value_is_stored_as_given[lists]`.
