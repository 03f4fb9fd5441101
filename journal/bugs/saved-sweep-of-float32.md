# A saved sweep named other cuts than it ran

**Found by** the tester of clients and files.

**How it showed.** A sweep over float32 values ran 0.7 and saved 0.699999988, so it gave other counts when searched again. As a Series they ran as 0.699999988 too. A value of 2<sup>63</sup> or a masked one raised a bare Python error.

**Cause.** The values were converted for the searches, but the caller's own were saved.

**Fix.** The saved sweep holds the values as they ran. Labels take the first type that holds them all, and a masked value is refused.

**Cost.** None.

**Test.** tests/client/test_table_values.py: `test_a_saved_sweep_names_the_values_that_it_ran`, `test_a_sweep_takes_a_top_bit_and_no_masked_value`.
