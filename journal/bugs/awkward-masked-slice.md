# A slice of masked waveforms got other events' records

**Found by** the tester of clients and connectors.

**How it showed.** In every slice of an awkward array but the first, records were cut from the start of the whole array, and
acknowledged.

**Cause.** awkward's `to_arrow` rebases the offsets of masked lists, but not their content.

**Fix.** The array is packed first.

**Cost.** A copy of arrays that are not packed.

**Test.** tests/client/test_python_columns.py: `test_part_of_an_awkward_array_keeps_its_own_waveforms`.
