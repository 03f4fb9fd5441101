# Far dates, a name taken for a pattern, and a generator's reused buffer

**Found by** the tester of clients and connectors.

**How it showed.** 9999-12-31 in Spark's Parquet loaded as 1816. `--skip 'charge[1]'` dropped `charge1` too. A generator that
refills one buffer saved its last values in every table. (The fourth slip, `--vary`, is under
[F5](f5-options-not-narrowing.md).)

**Cause.** Arrow does not check INT96's range; every name was also a pattern; and a generator was run to its end before any table
was read.

**Fix.** INT96 columns are first read as milliseconds and checked. A name that a file has is no pattern. Each table from an
iterator or an Arrow stream is copied as it comes.

**What failed or was turned down.** `deepcopy` copies the whole buffer behind each Arrow slice, which is quadratic for a table
given in slices.

**Cost.** INT96 columns are read twice, and streams are copied once.

**Test.** tests/client/test_whole_files.py: the tests of far dates and of names. tests/client/test_python_columns.py:
`test_a_generator_may_fill_one_buffer_again`.
