# A tag or a result kept unpublished content readable

**Found by** the list for 0.9.0, B64 and B65.

**How it showed.** After `unpublish`, anyone could search and fetch the name's earlier snapshot, if someone had tagged or cited it.

**Cause.** A published name is stored as a dataset, and everything that takes a snapshot took one of its.

**Fix.** The one function that finds a snapshot finds none of a published name. That ends tags, citations, friends and searches of one at once. Holders that 0.9.0 stored no longer count, so `unpublish` and `expire` free the bytes.

An address that a reader got before `unpublish` resolves until the pack is swept, as for a deleted run. That reader could have had the content already.

**Tests.** `test_nothing_can_hold_or_read_a_published_name_as_a_dataset` in `tests/publishing/test_names.py`.
