# The new checks refused valid files

**Found by** the tester of the fixes to writes and files.

**How it showed.** HDF5 arrays of arrays or of times, a `missing_value` that is a word, `r * 10 * cos(phi)`, prose comments as
wide as the header, a scaled decimal near 10^18, and a table headed `counts/s`.

**Cause.** Each new check was wider than its fault.

**Fix.** Fill values count only for plain numbers. The exact factor converts wherever it stands. A comment is a header only if it
shares half the names, or follows rows under a commented header; and units only if most of its cells are. A decimal that is only
scaled may be rounded. Without brackets, only a unit's own spelling counts.

**Cost.** None.

**Test.** The tests of prose, of attributes that mark nothing, of steps that convert and of other headings in tests/client;
`ADecimalThatIsOnlyScaledMayBeRounded`.
