# Any step with a unit counted as a conversion

E7, and the part of M4 about Parquet, of the list for 0.8.

**Found by.** A test of files.

**Seen.** With one file in keV and one in MeV, the refusal's advice loaded 2.2 MeV as 0.0022. `* 2.223 MeV / 2.2 MeV` passed for converting keV. A duration times `1 us` came out 1,000 times too long. A unit in Parquet's metadata was not read.

**Cause.** Each reader asked only whether a step had some unit. Its advice was a fixed text, which dropped the rest of the user's step.

**Fix.** Readers only record what a column states. `terms.py` works each step out as sums of terms, once for each input, with `source` known. `scales.py` compares each term's factor with the unit, and `statements.py` also compares the inputs with each other. An operation that isn't followed keeps its column's duty to be converted. `mending.py` changes the user's own step until every input passes. The cluster refuses a timestamp times a unit, for clients that don't check.

**Other tries.** Demanding the exact factor would refuse every calibration. So a factor must name the unit, have its size, or be nearer to it than to another unit; a time's tick must be within 1%.
Putting the check in the cluster would spare a second reader of expressions, but one upload holds several files, and nodes of 0.7.0 would not check.
The first advice was anything that passed the check. It passed 150 drawn loads, but steps written to trip it showed guesses: `a / 980` became `a * 1 keV / 980`, `a + 0.782` had its constant scaled, and `(1767225600 + a) * 1 s` its date. Now no step is offered if a bare term stands beside the column, if the column is used twice, or if a factor beyond 2 is left.

**Cost.** A file whose statement is wrong must be mended. A bare factor that is nearer another unit, as `* 50` on MeV, needs `* 1 MeV` too. Opening a small table took 140 µs of CPU for 104, in one run on a busy machine. A column that states no unit can't be checked.

**Tests.** The drawn `test_a_load_or_its_advice_gives_the_truth` in `tests/ingest/test_stated_units.py`, which follows each message; `test_hdf5_meanings.py`, `test_comment_units.py`.
