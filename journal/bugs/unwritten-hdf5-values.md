# Unwritten values of an HDF5 chunk loaded as 0

Half of M3 of the list for 0.8.

**Found by.** An earlier test of files.

**Seen.** A writer that stopped inside a chunk left zeros, which loaded as energies and times.

**Cause.** HDF5 records only which chunks were written. With the default fill, an unwritten value has the bytes of a written 0, so no complete fix exists.

**Fix.** A float, or an integer that makes `time`, `run`, `event` or `energy`, is refused if it varies, and is 0 in its last rows alone, at odds of 10,000 to 1 against chance. `NAME = NAME` says that the zeros are meant. Holes in the middle, and unwritten values among real zeros, still load.

**Other tries.** Refusing any zeros at the end would refuse sorted flags and settings.

**Cost.** The last row is read once more. Only a column that ends in 0 is read backwards, to its next 0.

**Tests.** `tests/client/test_hdf5_meanings.py`, with an expected failure for what is left.

## It refused good files

A time to the next event ends in one 0, and so may a sorted column or a failed fit. Such a file has the bytes of one whose writer stopped between two columns, so no rule can part them.
The refusal now needs a last row that is 0 in every column, which is no event. One column alone gets a warning, and one that comes down to 0 nothing.
