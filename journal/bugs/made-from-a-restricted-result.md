# What was made from a restricted name's result was published openly

**Found by** a tester, in the fix of [B61](published-comparison-holds-one-side.md).

**How it showed.** `publish` of `read_result("corrow://sample")`, of the file of `corrow search` or `corrow fetch` on that URL, or of a search with that result as `events`, showed the restricted rows and cuts to everyone.

**Cause.** Reading a published result left no trace in its origin, and `events` kept only a table's numbers.

**Fix.** The origin of a published result's copy lists its URL under `published`. A search or fetch takes over the versions that its `events` list.

**Cost.** A search that is taken from a hidden result hides what it finds, in an open dataset too.

**Left.** More of its kind, which [one place for all inputs](outputs-forgot-their-sources.md) ended.

**Tests.** `test_what_is_made_from_a_hidden_result_is_hidden` and `test_events_that_a_hidden_friend_chose_are_hidden` in `tests/publishing/test_restrictions.py`.
