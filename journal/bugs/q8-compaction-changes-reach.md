# Compaction changed an old snapshot's columns

- **Found by** the core tester.
- **Seen:** a search whose scope touched only the quiet end of a live run gained a column, or was refused, once that run was compacted.
- **Cause:** a run's end was that of its last stored segment, which after a compaction lies beyond the watermark.
- **Fix:** a live run's events are taken to reach the watermark (`event_spans`), for the columns, for tables by run, for scopes and for bare edges of `time`. The last event below the watermark would be
  tighter, but the catalog doesn't have it, and planning reads no data.
- **Cost:** such a search now always gives the answer that it gave after compaction. Until an upgrade is finalised it is refused if 0.5.0 would choose other columns.
- **Tests:** tests/unit/search/layouts_test.cc: `Layouts` and `LiveRun`.
