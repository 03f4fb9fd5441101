# Close events that were numbered in another order got each other's records

**Found by** the tester of clients and files.

**How it showed.** Three modules' events of one time were written in reverse, or each module's clock was corrected and the events sorted again. With the file's own numbers that was accepted, though unchanged columns showed it.

**Cause.** Only neighbouring rows of exactly one time were compared, and both had to have changed.

**Fix.** Saved events form a crowd if they lie within a sixteenth of the mean gap, or within twice the usual change of a gap. A column shows a trade if its values in a crowd are the saved ones in another order, and no other column vouches for the event.
A flag that is made afresh does that by chance, so such crowds must be over two thirds of those that changed.

**What was left.** A trade in which every column has changed too, [since fixed](trades-pass.md).

**Cost.** One more pass over each changed column.

**Test.** tests/ingest/test_slips.py: `test_close_events_that_are_numbered_in_another_order_are_refused`.
