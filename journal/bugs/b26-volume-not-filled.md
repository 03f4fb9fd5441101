# Probes filled a volume that the pairs did not

**Found by** the list for 0.9.0, B26 and lead N4. A wide fiducial cut, a module that is a place, or a second fit's radius put a rate 25 to 70% off.

**Cause.** The volume came from the cuts on position alone, and nothing compared it with the events.

**Fix.** For each part, the probes are also tried at the places of up to 16,384 of its pairs, found without the vetoes by position. If the share that passes differs by over 1% and four times its chance spread, the call is refused. [The options](../decisions/live-time-checked-by-pairs.md).

**Cost.** Two more searches and one more live time for each part, under a veto by position. Two tests whose only events were their muons now name `volume`, or cut those out.

**Tests.** `tests/search/test_rates_of_uneven_pairs.py`.
