# Good-run lists lost a row, refused titles, and took bad runs for good

E16, and the part of M4 about lists, of the list for 0.8.

**Found by.** A test of files.

**Seen.** The row `#3 is off,4102` was dropped. `2026 good runs` and `Run #` were refused. A list titled `Bad runs` selected those.

**Cause.** Comments were cut before the columns were known, and the heading was sought only among lines that start with a letter. Titles and remarks were never read.

**Fix.** The heading is found first. Where remarks come before runs, a line that starts with `#` and has a run is refused, since it may be either. A title that announces bad runs is refused, and so is a remark that is just such a verdict.

**Other tries.** Refusing every `bad` would refuse `# bad runs removed` and `bad PMT masked`. Words can't be judged in general: a title in other words, or another language, still passes.

**Tests.** `tests/client/test_run_lists.py`.

## Titles with commas, and longer verdicts

Testers of the earlier fixes found these. 0.7.0 reads the first two rightly, and has the others.

| Seen | Cause | Fix |
|---|---|---|
| The title `Good runs, phase II` was refused | It has the form of two ragged columns | It is prose if a space follows the comma, one part names the list, no other names a column, and no cell below is empty |
| `# Bad runs (removed)` was refused before any later comment | Each comment was taken to start a second part | Only one with runs below it does, if it heads good runs or is set off as the first was |
| `4101 # bad data` and `bad HV trip` kept their run | What followed `bad` was taken for a part of the detector | It judges the run, unless it names a part or says that the fault was mended |
| `4100 - 5000 Ereignisse` was a range | Only English plurals marked a count | A range that would hold the next row's run is in doubt, in any language. So is one before "events" in five more languages |

**Options.** The space after the comma alone had let `Good runs, Bad runs` pass. Empty cells alone miss a table typed by hand.
Refusing every spaced range before a remark would refuse `4100 - 4102 AmBe`. Letting `bad HV, fixed` pass in a column of remarks was tried and undone, since `bad HV, replaced by 4102` passed too.

**Check.** About 500 lists were read by 0.7.0, and before and after the change.

**Cost.** `4100 # bad weather` is refused, though its author may have meant to keep the run.

**Left.** `4100 - 5000 Myonen` in a last row is still a range, with an expected failure. Ragged columns headed `Good runs, calibration`, with no empty cell, are one list, as in 0.7.0: nothing tells them from a title.

## Two of those mends were undone

**Found by** a tester of the mends, who compared 102 lists with 0.7.0.

| Seen | Cause | Now |
|---|---|---|
| Columns headed `GoodRuns, BadRuns` or `good_runs, calib_runs` were one list. 0.7.0 refuses them | A second heading that was on no list of words passed for prose | Undone: a title with the form of columns is refused, whatever its words |
| The runs between `# Bad runs (removed)` and `# List of good runs` were kept | A second part was known by a list of headings | Undone: any later comment may start one |
| `4100 # bad ADC 3` was refused | The list of parts lacked electronics | Common abbreviations count, if only numbers follow |

**Wrong guess.** That the headings of columns and parts can be listed. Each missing word was a silent wrong answer. A missing part is only a refusal, so that list stays.

**Options.** Asking 0.7.0's rule first would still have read `Good run list, Bad run list` as one list.

**Cost.** `Good runs, phase II` above rows of up to two runs is refused again, and so is `# Bad runs (removed)` before a harmless comment. Both have expected failures, as `# bad digitizer 3` has. Columns headed `Good runs, calibration` are refused again too.

**Tests.** The last five in `tests/client/test_run_lists.py`.
