# A removed user's idle uploads kept their slots

**Found by** the tester of leads.

**Showed as** "this node is busy with other loads" on every node, for as long as that user's program lived.

**Cause.** A token was looked at again only with the next batch, and Arrow's server could not end a call that waits.

**Fix.** Each second the node looks at the tokens of all uploads and downloads, and cancels those that were denied twice and wait for their client. That also ends a stalled reader.

**Cost.** One thread.

**Test.** `test_a_removed_users_idle_upload_gives_up_its_slot`.
