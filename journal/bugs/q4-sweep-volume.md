# A sweep gave every live time the first one's volume

- **Found by** the engine tester.
- **Seen:** 17 s three times, for a true 17, 79 and 97 s, where `volume` used a swept class or quantity.
- **Cause:** searches with other names shared a family unless somebody had thought of a place that uses names. `volume` and a table's `by` were forgotten.
- **Fix:** searches share only if their parsed tables and `volume` are the same term by term, and their columns' types too (src/search/sweep/sharing.cc). Live times share only if each test
  of their cuts is the same, or a plain limit on energy or `distance`. Before, any test of both members' positions was passed over.
- **Not taken:** never sharing between different names. That would run a sweep over an energy scale, which the manual shows, as single searches.
- **Cost:** those sweeps run singly. Until an upgrade is finalised, the client splits a sweep for which 0.5.0 would make other families, since the tally's slots follow the families.
- **Tests:** tests/unit/search/sweep_sharing_test.cc.
