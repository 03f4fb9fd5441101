# An HDF5 array's `Units` were ignored

**Found by** the tester of clients and files.

**How it showed.** With `Units = 'keV'`, 700 loaded as 700 MeV. `units = ['MeV']` was refused.

**Cause.** An array's attributes were matched in lower case only, and a list was taken for one text. Tables had both right.

**Fix.** Every attribute matches in any case, and arrays unpack their units as tables do.

**Cost.** None.

**Test.** tests/client/test_hdf5_meanings.py: `test_an_arrays_attributes_hold_in_any_case_and_form` and the one after it.
