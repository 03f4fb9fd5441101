# A repeated `append` of an iterator saved no event

The client tester repeated an `append` of a generator after a `RetryableError`. It was acknowledged as an empty batch. A `load` of a list with a reader in it saved part of a run in the same way.

**Cause.** The first call used the iterator up, and an empty batch is valid.

**Fix.** The client remembers which iterators and streams it has read, and refuses them the second time, on any writer. A fresh one may still be empty.

**Considered.** Keeping the events for the repeat would acknowledge half a batch if the generator itself had raised.

**Cost.** Of iterators that take no weak reference, such as a `map`, only the last 256 are remembered.

**Test.** `tests/ingest/test_failed_appends.py`.
