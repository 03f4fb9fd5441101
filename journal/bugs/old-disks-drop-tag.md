# With three old disks, a restore dropped a tag and did not say so

**Found by** a tester of this round's fixes.

**Showed as** a review that said all tags were recovered, while an acknowledged tag was unknown and its name was free.

**Cause.** All three holders of its note had gone back in time. A memo recorded changes and live runs, and a tag is neither.

**Fix.** Memos repeat all tags. The recovery treats them as it does those in notes: each comes back, or is a doubt if its snapshot has not.

**Cost.** A memo grows by each tag's dataset, name and snapshot id. It is written for each write but an ordinary append, so very many tags slow those writes.

**Test.** `test_a_tag_whose_note_is_on_no_disk_comes_back_from_a_memo`.
