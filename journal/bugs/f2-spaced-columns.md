# Values separated by spaces loaded under their neighbour's name

**Found by** the tester of files.

**How it showed.** Under `# t channel energy`, rows with one spare space gave `t` the channels.

**Cause.** Two layouts fitted, single spaces and padding, and `#` counted as a word in favour of the first.

**Fix.** The layout that fits more rows wins. On a tie, `#` is no column; and if the two put values under different headings,
padding wins for spaces. Tabs had the same fault. For them, and for pandas' row labels beside an empty column, both readings are
plausible, so the file is refused.

**What failed or was turned down.** The first version compared which cells were filled, and so refused a file with one `""` cell.
It now asks whether a row has as many values as headings but elsewhere. Always preferring padding would misread pandas'
`to_csv(sep=" ")` with a missing value.

**Cost.** Two ambiguous forms are refused.

**Test.** tests/client/test_csv_layouts.py: `test_spare_spaces_shift_no_column`, `test_any_padding_is_read_rightly_or_refused`.
