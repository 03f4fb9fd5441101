# After a write-off, a restore lost every later write

Found by the restore tester. The replay stopped at the note that had been written off.

**Cause.** `noted/` still said that the change had a note, so none was written again.

**Fix.** `noted/` names the last write-off that it followed, and counts as empty after another. All changes, the tags and the live run are then noted anew, before `write-off` answers. The live run matters since its lost batches would be a gap too. A write-off under an earlier release is mended in the same way.

**Cost.** Each write-off writes all notes again. The old ones are not deleted.

**Test.** `Restores.WritesThatFollowAWriteOffComeBack`.
