# Options dropped a search file's scope, or were dropped

**Found by** the tester of analyses.

**How it showed.** `--good-runs` replaced the file's list, `--runs` and `--define` missed `[[sweep]]` entries, and a saved result
froze "the whole run" as times.

**Cause.** Options were applied to the top level only, and a list was turned into times before the result kept it.

**Fix.** One function applies the options to the top level and to each entry's own keys. `good_runs` takes several lists, and a
list's content, which is what a result now keeps if the list has times. `--vary` silently replaced a file's `[[sweep]]`, and is
now refused there.

**Cost.** A result with such a list has `good_runs` in its `search`, not the list's `times`. A client of 0.5.0 refuses to search
it again.

**Test.** tests/client/test_saved_searches.py: `test_options_hold_for_a_file_and_for_each_search_of_its_sweep`,
`test_a_whole_run_stays_whole_on_a_later_snapshot`, `test_vary_does_not_drop_a_files_sweep`.
