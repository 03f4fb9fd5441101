# Users' words were rewritten or torn apart

**Found by** a tester of the clients. 0.7.0 has those of the first six rows too; the last two were not tried there.

| Seen | Cause | Fix |
|---|---|---|
| `--vary v=1.10` read `scale-v1.1.csv` | Each word became a number, which was printed again | The words stay text if they go into a name, and a number would spell one otherwise |
| `--efficiency 'max(a, b) > 50'` was refused, and so was such a value of `--vary` | Lists were split at every comma | Not in parentheses |
| `corrow why` refused a file with a colon in its name | It took the first colon for that of `FILE:TREE` | The whole name is tried first, as elsewhere |
| A comparison in CSV of over 1 MB could not be read, if a clause had two lines | Arrow cut its blocks at any line's end | It is told that text may have some |
| `From;To` above `1;` and `3;6` lost runs 4 and 5. A column of bad runs beside the good ones was kept | A header was one only if the first row was full | It is one if the widest row has as many columns, and such a table is refused. The first fix took `Good runs, phase II` for one, so a space after the comma now makes it a title |
| The remarks `do not use for physics` and `BAD HV trip` kept their runs | A verdict had to end the remark | A preposition may follow it, and anything may follow `BAD` |
| So did `4101 # bad`, `HV trip - bad` and `# Calibration runs (do not use)` | Only the start of a remark or heading was read | A plain verdict counts there too |
| `corrow watch RESULT` printed no new pair that needs a friend | It kept the friends' saved snapshots | It follows their latest, as it does the events' |

Keeping every such word of `--vary` as text would have made the labels of `0.5,0.70` text too.

**Left.** `bad HV trip` keeps its run, since `bad PMT masked` has the same form. It was [mended later](run-list-titles.md#titles-with-commas-and-longer-verdicts).

**Cost.** A saved CSV file with text is read somewhat more slowly. Not timed.

**Tests.** `tests/client/test_users_words.py` and `test_run_lists.py`; `tests/friends/test_watching_a_result.py`.

**A mend that was undone.** A title with a space after its comma was taken for prose, so that `Good runs, phase II` passed again. A test of that found `Good runs, Bad runs` read as one list. The title was refused again until the same later mend.
