# A resumed search reported too few entries

**Found by** the list for 0.9.0, B41. The report had 600,848 entries for a million.

**Cause.** A request counts from its cursor. The client made up for that when it split a result, but not when it resumed one.

**Fix.** Both now ask `explain` for the entries.

**Cost.** One more request after a resume, which reads no rows.

**Tests.** `test_a_resumed_search_reports_all_its_entries`.
