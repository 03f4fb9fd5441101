# HDF5 fill values and units were not honoured

**Found by** the tester of files.

**How it showed.** A float64 `_FillValue` missed float32 values, any `--set` turned the check of units off, `meV` passed for MeV,
and a view hid its source's packing.

**Cause.** The comparison was made in the attribute's type, and the check went by an array's own name and attributes.

**Fix.** Marks are compared in the array's type, and `missing_value` counts too. sources/units.py follows each array through the
steps to `time`, `energy` and the position, and asks for a unit or the exact factor on the way. A view has its sources'
attributes.

**What failed or was turned down.** Looking for the unit's name in a step would pass `z = z - 10 cm`. The first version kept a
cycle of references, which left linked files open and locked.

**Cost.** A step that folds the conversion into a gain, as `* 0.00102`, must now write the unit.

**Test.** tests/client/test_hdf5_meanings.py.
