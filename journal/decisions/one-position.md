# A watch or a stream has one position

**The problem.** How far each had come lay in several fields, and in generators' frames, which changed between requests. A failure in between lost pairs (B42), or ended a stream as if it were whole (B44).

**The rule.** The position is one value that never changes. Work starts from it, and the next one is assigned once, after the last request. A watch's has its mark, the digests of its rows and the runs that it saw. A stream's has its count of rows, and a search's cursor.

| Option | Verdict |
|---|---|
| Move the watch's last request before the entry of its rows | It mends one case. Going back after a trim, and the warnings, came before requests too |
| Undo a failed look | Each new field would need its own undoing |
| Keep the digests in place, with a list of pending changes | It saves a copy of 16 bytes a row, but every reader must then merge the two |
| Give the warnings after the assignment | Where warnings are errors, the result would be lost. Before it, the look is merely made again |
| A failed stream raises its error for good | Safe, but a long fetch would start again from its first record |
| A failed stream starts again, and skips the rows that came | It needs no cursor, but on a bad link a long search might never end |
| Refuse the batch after a failed `append`, until that is sent again | A DAQ that logs an error and goes on would lose all later data. And the client can't see whether a batch holds the failed one's events, since steps make the times on the cluster. So [the cluster is asked](../bugs/b45-dropped-batch-is-live.md) |

**The test** fails the first request or message of a call, then the second, and so on, by an outage and by Ctrl-C, and goes on with the same object. Rows, warnings and marks must be those of an undisturbed twin. It is `tests/client/test_going_on.py`.
