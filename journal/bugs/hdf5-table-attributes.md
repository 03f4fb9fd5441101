# An HDF5 table's units and missing values were ignored

**Found by** the tester of clients and searches, by reading 0.6.0; the lead reproduced it.

**How it showed.** A compound table with `units = ["", "keV"]` loaded its keV as MeV, and one with `_FillValue` loaded -999 as an energy.

**Cause.** The fix for [F11](f11-hdf5-attributes.md) looked at the attributes of arrays only.

**Fix.** Tables and arrays share the checks. A member's unit comes from `NAME_unit`, from a list with one for each member, or from a single
unit, which holds for the members that it could measure.

The first fix passed over what it could not place, as the tester of that fix showed: records, short lists, and units that it did not know. Now those hold for every member that they could measure.

**What was turned down.** Giving a single unit to all members would refuse `time` for being in keV.

**Cost.** Such a table needs a `--set` that converts it. Units that a library keeps in a dataset of its own, as astropy does, are not read.

**Test.** tests/client/test_hdf5_meanings.py: `test_a_tables_units_hold_for_its_members`, `test_a_table_marks_and_packs_its_values_as_an_array_does`, and the three after it.
