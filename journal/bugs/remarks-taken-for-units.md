# Remarks taken for units, comments and verdicts

U1, U2, U4, U5 and U7 of the list for 0.8. A test of this round's fixes of units and run lists found them. Most were new since 0.7.0: each fix had guessed too widely at what words mean.

| Id | How it showed | Cause | Fix | Test in tests/client |
|---|---|---|---|---|
| U1 | `# LENGTH M` loaded metres as mm | Any capital after a word was a label | Only after words like `Hall` | `test_comment_units.py` |
| U2 | `# energy (4.4 MeV)` was refused, and the advice multiplied by 4.4 | Any quantity was a tick | In a comment, only after `in` | The same |
| U2 | Files that name 1.3 MeV and 662 keV were refused, though a step gave the unit | Mere mentions were compared between files | Undone. Plain statements are still compared | The same |
| U2 | `z (min)` was in minutes | A heading's unit held for any kind | A letter, `min` or a tick holds only for its own kind | `test_csv_headings.py` |
| U4 | A last heading `Total # of hits` became `Total` | The header is always complete without the sign | It stays, unless two spaces, a known name or a unit shows a comment | The same |
| U5 | `# 4101 bad run` refused a list, and `Bad runs (no HV)` passed | The words were sought anywhere, and `no` waived them | A title must start by calling the list so | `test_run_lists.py` |
| U5 | `bad-channel map` was a verdict, and `2001 ok` a title | A hyphen ended a word; 2001 was a year | The first is a remark, and the second is refused | The same |
| U7 | `"MeV"` was three units, a plain `keV` none, and `ns since 1970` was refused | A string was zipped with the names; few spellings of the epoch | One unit holds for the standard columns of its kind; more spellings | `test_metadata_units.py` |

Still open, as in 0.7.0, with tests that are expected to fail: the `attrs` of a DataFrame in memory, and a table's one unit for a column such as `edep`.
Neither was tried, for lack of time. pandas keeps `attrs` after a column is converted, so reading them could refuse right loads.
