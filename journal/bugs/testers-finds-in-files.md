# What a tester found in the fixes of files

A tester found these in the fixes of [units](units-that-readers-hid.md), [origins](origins-and-zones-passed-over.md), [fills](fill-of-a-table.md) and [pointers](own-crc-in-a-reprocessing.md), before their release.

| How it showed | Cause | Fix |
|---|---|---|
| 511 keV loaded as MeV, with the unit in an Arrow footer, a group of notes that has an array, a table of units or Spark's `long_name` | The readers left these out | They hand them over |
| `Asia/Shanghai` and `utc_offset = 8` passed, and a cable delay counted as a zone's offset | Too few spellings; any constant sufficed | More spellings; an offset is whole quarters of an hour |
| A slice of a pandas frame "counts from 1700" | The `start` of its index was an origin | The index's description is passed over |
| Run 1 was advised run 2's origin and unit, and the right step was refused | Every note in a file was each table's own, and one of several origins was picked | Notes under other events are left out, and others off the table's path are only remarks. Of origins that disagree, none is advised or demanded. An origin keeps its offset |
| A lookup table by dates in `UTC+8` was read as UTC | Tables did not ask for the zone | It is refused |
| `t0 = 1990-01-01` and `seconds after 1990` passed in a comment, and `since Unix epoch 1970` was refused | Comments had fewer words for an origin than metadata, and the words before the date stayed in it | Comments have metadata's words. `start` and a bare `from` count only before an early date, since headers tell so when a run was taken |
| No step said that a fill in an array or a nested column was meant | The check wanted the member's name, and steps name its parts | It goes by the parts' names, and the message has one |
| Rows in place, sent again in a batch with three equal records, were a conflict | Each batch decides whether its pointers have digests, and the nodes told the two forms apart | The nodes take them as one record |
| A text array with an unknown filter blocked the events beside it (a lead) | It was read as a note | It is passed over |

**Cost.** A table that names a zone is refused even if its dates have offsets, until the remark goes or it has `standard_units`.

**Turned down.** Letting each row of an append decide by its own CRC-32 also ended the conflict. But records with a header before a body with its own CRC-32 then went unread, so a fetch missed that their file was replaced.

**Tests.** `tests/client/test_all_metadata.py` and `tests/client/test_in_place.py`.
