# Columns from Python loaded as other values

**Found by** the tester of files.

**How it showed.** Lists of Timestamps lost their nanoseconds, `to_dict()` loaded row labels, `timedelta64[8ns]` lost its 8, and
float16 beside an integer was cut.

**Cause.** Arrow was left to infer a type from any Python values, and NumPy's and awkward's time types were handed over unchecked.

**Fix.** sources/values.py lets Arrow infer only from values of one kind. Times are converted exactly, records member by member,
and any other mixture is read back and compared with what went in.

**What failed or was turned down.** Converting every mixture through plain Python numbers would have changed the stored type of
lists that load rightly, so Arrow's own choice is tried first. Sending all awkward arrays through `transform` merged unions, which
then loaded in place of being refused; it is used only where there are times.

**Cost.** Lists of datetime objects go by way of text. Mixtures that no type holds are refused.

**Test.** tests/client/test_python_columns.py: `test_objects_keep_their_values`, `test_numpys_times_keep_their_units`,
`test_any_mixture_of_numbers_is_exact_or_refused`.
