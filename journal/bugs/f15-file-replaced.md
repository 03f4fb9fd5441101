# A file replaced during its load was saved as a mixture

**Found by** the tester of files.

**How it showed.** The old file's row count or header was applied to the new one, and the load succeeded.

**Cause.** Readers open their file again by name for each try.

**Fix.** One wrapper checks the file's inode, size and time of change before and after each reading, and when a reading fails. An
HDF5 file's linked arrays must keep their length.

**Cost.** A file that is touched during its load is refused.

**Test.** tests/client/test_whole_files.py: `test_a_file_that_is_replaced_is_refused`,
`test_a_linked_file_that_is_replaced_is_refused`.
