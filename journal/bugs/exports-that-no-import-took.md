# Exports that could not be made or imported, or lost their watermark

**Found by** a tester of the new import.

**How it showed.** A friend of 500 columns was refused. A name that had been a friend, or published, and now held events ended in an error each time. A copy that never had a run could not go on to a third site. A tag arrived with an earlier watermark.

**Cause.** The limit of one `add_columns` was applied to a whole version. The export went by the folder's earlier kind, and the import took all earlier copies for events. A dataset's origin was its first write. Snapshots were matched by their runs alone.

**Fix.** Limits on columns are checked where users' calls come in. The export goes by what the name is now, and a copy may change its kind in the switch. Only a dataset does not become a published name, since that would expire what the second site has tagged: the refusal says to delete it first. The node gives the origin, and a copy's comes from its first change. The watermark is part of the match.

**Tests.** `tests/second_site/test_friends_and_results.py`, and `test_an_empty_copy_can_be_exported` in `test_unfinished.py`.
