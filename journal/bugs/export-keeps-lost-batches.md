# An export kept batches that a restore had lost

**Found by** a tester of the new import.

**How it showed.** A live run was exported, a restore from old disks lost its last batch, and the writer went on. The folder and the copy kept the lost events in place of as many new ones. Even from a new folder, a friend at the second site gave its values to other events.

**Cause.** The folder's pieces, a copy's records and its numbering all went by the run's write, which a restore keeps.

**Fix.** `changes` with `for_export` gives a run that was live in a recovery another id, made from its appenders up to the first after the recovery. So all three see another version, with no change to the importer. `recovered_until` is now set even if no batch was left.

The exact design would put the appender into each copy's `original`, and compare histories at the second site. It would spare the cost below, but pieces, parents, numberings and imported friends would each need the comparison.

**Cost.** The run moves anew even if the restore lost nothing, and once more if it was exported before its writer went on. At the second site it then counts as renumbered, so its friends must be imported or added again. A restore by 0.9.0 left no mark.

**Tests.** `tests/second_site/test_restores.py`.
