# A gap in the numbers hid a slip from the check of a run's ends

**Found by** the tester of the fixes to writing. 0.6.0 has it too. It was the fifth form of [this slip](w14-slip-in-even-times.md).

**How it showed.** A reprocessing of evenly timed events lost one, numbered them afresh, moved the clock and recalibrated the energy. Alone that was refused.
With a threshold in it or in the saved version, or after a trim, it was accepted, and about 1,900 of 3,000 events got a neighbour's record.

**Cause.** The check compared rows, so it found no rival unless the 128 rows at an end had just the saved rows' numbers, and that counted as no slip.
It saw only the current version, and only the ends.

**Fix.** One check replaces both that and the search for equal stretches.

- It takes the events that both have, for each version that hands on a record. All of the upload's events bear witness, since a few that come back from an old version prove little.
- A slip begins with a jump in the correction of time. So the events are cut into pieces at jumps, and both ends of each piece are judged. So is any place where a column stops following its saved values.
- A rival is the saved events whose *numbers* are higher or lower by one amount, so gaps don't matter. It is ruled out by the gaps in time, an unchanged column, a column that rises and falls as before, or a correction 16 times smaller.
- A rival that a column shows is refused. One that only can't be ruled out is refused if the run gains an event or loses an end, or if it would end the jump beside a short piece.

**What failed or was turned down.** Rivals by row: a gap breaks the pattern of even times and of a cyclic column, which then seem to prove the place.
The first version let a small correction excuse a short piece, and asked for 40 nats of evidence from 3 events; 4 of 400 drawn histories got through. It also passed over a single event whose correction differed, until 1 of 500 showed one in its neighbour's place.
A fixed margin of 256 rows around each part read a run of small segments six times; one of an eighth of the part left too few witnesses for an old version's tail.

**What is left.** A run that loses as many as it gains, with even times and no column that follows the saved values: a corrected clock sends the very same rows.

**Cost.** A reprocessing without `raw`, and a trim, read the saved rows twice. A pulser run with no telling column and a correction of over a sixteenth of a pulse now needs `trust_numbers` if it gains events anywhere, not only at an end.

**Test.** tests/ingest/test_slips.py: `test_a_slip_is_refused_beside_other_gaps_in_the_numbers`. tests/ingest/test_drawn_slips.py draws clocks, columns, thresholds, trims and chains of versions; `CORROW_SLIP_SEEDS` sets how many.
