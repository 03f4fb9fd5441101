# A sweep with shifts misread the delayed event's time

- **Found by** the engine tester.
- **Seen:** 5,999 pairs for a true 1,999, if the swept part of `delayed` read `time`.
- **Cause:** what a variant asks beyond its family was tested after the shift, where `delayed.time` is the time less the shift.
- **Fix:** those tests read the event's own time, as names already did. So such searches still share their work.
- **Cost:** until an upgrade is finalised such a sweep is split into single searches, since 0.5.0's nodes would count wrongly.
- **Tests:** tests/unit/search/sweep_sharing_test.cc, which draws sweeps for every output and holds them against single calls.
