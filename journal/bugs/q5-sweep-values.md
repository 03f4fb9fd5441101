# Sweeps that differed from their single calls

- **Found by** the analysis tester.
- **Seen:** five things. The swept `volume` is in bug-q4-sweep-volume.md, and the table on the prompt in bug-q26-prompt-table.md.
  `energy * {k}` with `.5 + .5` lost its parentheses. A name in braces in a search file's `good_runs` or table file was refused. Saving a sweep over file names failed after all its searches.
- **Causes:** a leading point was taken for an operator. The search file's names are `Path`s, which filling in passed over. The search to save was read before it was filled in.
- **Fix:** a point before a digit starts a value. Paths are filled in, part by part. A sweep over file names is saved as the list of its searches, with the files' content.
- **Cost:** searched again, such a saved sweep labels its rows by number, and not by the swept names.
- **Tests:** tests/search/test_sweeps.py, `test_a_value_stays_whole` and `test_a_search_file_sweeps_the_names_of_its_files`.
