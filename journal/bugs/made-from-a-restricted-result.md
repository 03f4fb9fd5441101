# What was made from a restricted name's result was published openly

**Found by** a tester, in the fix of [B61](published-comparison-holds-one-side.md).

**How it showed.** `publish` of `read_result("corrow://sample")`, of the file of `corrow search` or `corrow fetch` on that URL, or of a search with that result as `events`, showed the restricted rows and cuts to everyone.

**Cause.** Reading a published result left no trace in its origin, and `events` kept only a table's numbers.

**Fix.** The origin of a published result's copy lists its URL under `published`. A search or fetch takes over the versions that its `events` list.

**Cost.** A search that is taken from a hidden result hides what it finds, in an open dataset too.

**Left.** `events` from an unpublished result keep no trace of its restricted friend or dataset. A file from `corrow published -o` is a copy of the bytes, and does not name its own version.

**Tests.** `test_what_is_made_from_a_hidden_result_is_hidden` and, expected to fail, `test_events_that_a_hidden_friend_chose_are_hidden` in `tests/publishing/test_restrictions.py`.
