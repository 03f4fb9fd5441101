# One empty waveform changed every other record

**Found by** the tester of files.

**How it showed.** With `np.array([])` among int16 waveforms, all were acknowledged and stored as float64.

**Cause.** `pa.array` promoted the lists to one type, and the record is the bytes of that type.

**Fix.** Each list is converted by itself (sources/values.py). Empty ones have no type, and the others must agree or the column is
refused.

**What failed or was turned down.** Storing each list in its own type would be faithful, but nothing records the type, so a reader
could not tell the encodings apart.

**Cost.** Lists of mixed types, such as `[[0, 1], [0.5]]`, are refused. A list of arrays takes one more Python call for each row.

**Test.** tests/client/test_python_columns.py: `test_an_empty_waveform_leaves_the_others_alone`,
`test_no_waveform_changes_the_type_of_another`.
