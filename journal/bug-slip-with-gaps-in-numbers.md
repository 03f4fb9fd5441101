# A gap in the numbers hides a slip from the check of a run's ends (open)

**Found by** the tester of the fixes to writing. 0.6.0 has it too.

**How it showed.** A reprocessing of evenly timed events lost one, numbered them afresh, moved the clock and recalibrated the energy. Alone that is refused.
With a threshold in it or in the saved version, or after a trim, it was accepted, and about 1,900 of 3,000 events got a neighbour's record.

**Cause.** `find_rivals` in src/load/slip.cc finds none unless the 128 rows at an end have just the saved rows' numbers, and that counts as no slip.
And `RunEnds` sees only the current version, so events that an older one decides are never compared.

**Fix.** **None has been tried yet.** The stretch could be taken from the events that both have, and each version judged that hands on records.

**Test.** tests/ingest/test_slips.py: `test_a_slip_is_refused_beside_other_gaps_in_the_numbers` is expected to fail.
