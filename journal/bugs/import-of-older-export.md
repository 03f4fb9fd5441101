# An older export removed a tag, or brought back a run

**Found by** the list for 0.9.0, B70.

**How it showed.** Monday's folder, imported after Tuesday's, ended as complete.

**Cause.** Exports were ordered by a revision that tags and publications do not raise, and that a deletion did not record.

**Fix.** An export has a `sequence`, which the server compares in the switch.

**Cost.** A new field. An export counts the dataset's tags and the published names.

**Test.** `test_an_older_export_is_refused`, `test_an_import_that_stalled_undoes_no_later_one`.
