# Pages of wide rows with `pick = "all"` outgrew their bytes

**Found by** the engine tester, as a lead: stalled readers held about 160 MB in their gateway, against 96 MiB.

**Cause.** Such rows were made 8,192 at a time, whatever their width. With 400 columns that is 26 MB, in a page that may be meant to hold 64 KiB.

**Fix.** They are made no more than a page at a time.

**Cost.** Small pages look up a near's window more often.

**Test.** tests/unit/search/long_windows_test.cc: `APageOfThirdEventsKeepsNearItsBytes`.
