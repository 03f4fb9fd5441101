# Some stated units were still ignored

**Found by** the tester of the fixes to writes and files.

**How it showed.** `x = pos_0` of an array in cm, `# ns - ADC`, and a row labelled `units:` all loaded unconverted.

**Cause.** The unit was filed under the array's own name; CSV kept only known units; and the label counted as a cell.

**Fix.** An array's unit holds for its elements and members. Any word in a row of units counts, and the label is dropped.

**Cost.** None.

**Test.** tests/client: `test_an_arrays_unit_holds_for_its_elements`, `test_units_beside_the_header_must_be_converted`.
