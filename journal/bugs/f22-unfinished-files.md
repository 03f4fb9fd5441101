# An unfinished file loaded as a whole run

**Found by** the tester of files.

**How it showed.** An Arrow stream that was still open loaded in part. A CSV file cut inside its last number loaded 1 for 12.75.

**Cause.** The end of the file was taken for the end of the data.

**Fix.** **Half open.** A stream without its end mark is refused, and so is any file that grows during its load. The cut CSV file
only gets a warning, which is no fix.

**What failed or was turned down.** No fix is possible for it: `3,1` cut from `3,12.75` has the very bytes of a finished file
whose last value is 1, and editors and `"\n".join` write such files daily. Refusing a last number with fewer digits than the
others would refuse hand-written tables and miss `12.7`.

**Cost.** A finished stream without the mark must be loaded through Python.

**Test.** tests/client/test_whole_files.py: `test_a_stream_needs_its_end`; `test_a_csv_file_that_ends_inside_a_number_is_refused`
is expected to fail.
