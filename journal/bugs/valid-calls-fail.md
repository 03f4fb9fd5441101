# Four valid requests failed

**Found by** the tester of clients and connectors.

**How it showed.** A large result could not be saved as ROOT if a late run lacked a column; `to_awkward()` failed without rows; a
range of one run had to exist; and the C++ example crashed on `columns`.

**Cause.** Branch types were chosen from the first 32 MB; awkward needs a chunk; ranges were shortened to numbers; and the example
assumed its columns.

**Fix.** Rows wait in a temporary file until their nulls are known. An empty result gets an empty chunk. The range is under
[Q27](q27-valid-analysis-refused.md). The example asks for its columns.

**Cost.** Saving pairs as ROOT writes them twice, and needs their size in room beside the file.

**Test.** tests/client/test_saved_searches.py: the tests of late nulls and of a result without rows.
tests/client/test_cpp_examples.py.
