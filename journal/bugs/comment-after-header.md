# A comment after a CSV header became part of a name

E9 of the list for 0.8.

**Found by.** A test of files.

**Seen.** `time,energy,hits  # energy in keV` loaded keV as MeV, with a column `hits_energy_in_keV`.

**Cause.** Only whole lines were comments.

**Fix.** The header is cut at the first `#` before which it is complete, and the rest is read as a comment. A `#` that stays in the last heading is read for units too.

**Other tries.** Cutting at any `#` would break the headings `# of hits` and `PMT #1`.

**Cost.** A last heading such as `PMT #a` is now `PMT`, unless it is in quotes.

**Tests.** `tests/client/test_csv_headings.py`, and the drawn test of units.
