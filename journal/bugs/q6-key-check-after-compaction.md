# A compaction let a search skip the check of its table's keys

- **Found by** the core tester.
- **Seen:** during a live run, a few searches in a thousand were answered though their table lacked a key.
- **Cause:** only the slice that began a segment checked it. If a compaction reached the worker before the gateway, no slice began the merged segment. What was checked also depended on where segments ended.
- **Fix:** each page checks the reach of its own rows (src/search/exact/event_checks.cc). So a search is refused just if such an event lies in reach of an event in scope. With `events`, that is of a picked one.
- **Dangers:** scanning the whole reach for each page would make a long window ruinous, so a page leaves out what an earlier row reaches. A node of 0.5.0 relies on the first page to check the whole
  segment, so until an upgrade is finalised that page still does. The race itself remains on nodes that run 0.5.0.
- **Cost:** each page of a search with a table by keys looks at up to two more blocks of the sketch.
- **Tests:** tests/unit/search/layouts_test.cc: `MissingKey`, and `Layouts`, which draws searches and holds every layout against the others.
