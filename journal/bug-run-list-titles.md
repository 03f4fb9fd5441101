# Good-run lists lost a row, refused titles, and took bad runs for good

E16, and the part of M4 about lists, of the list for 0.8.

**Found by.** A test of files.

**Seen.** The row `#3 is off,4102` was dropped. `2026 good runs` and `Run #` were refused. A list titled `Bad runs` selected those.

**Cause.** Comments were cut before the columns were known, and the heading was sought only among lines that start with a letter. Titles and remarks were never read.

**Fix.** The heading is found first. Where remarks come before runs, a line that starts with `#` and has a run is refused, since it may be either. A title that announces bad runs is refused, and so is a remark that is just such a verdict.

**Other tries.** Refusing every `bad` would refuse `# bad runs removed` and `bad PMT masked`. Words can't be judged in general: a title in other words, or another language, still passes.

**Tests.** `tests/client/test_run_lists.py`.
