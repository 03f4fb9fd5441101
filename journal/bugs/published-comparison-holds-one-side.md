# A published comparison held and hid only its later side

**Found by** the list for 0.9.0, B61.

**How it showed.** A comparison of a restricted and an open result showed the restricted rows to everyone once published, and its earlier snapshot could expire.

**Cause.** `Comparison.save` wrote only the later result's origin, from which `holds` is made.

**Fix.** The origin has `compared_with`, and `Origin.snapshots` lists every snapshot that the rows came from. The same mistake stood in one more place: a result, a search or a copy holds the content of the published tables and lists that it read, and was not hidden with those. `publish` now takes `uses`, and `Readers` follows them version by version, so a name's one hidden version does not hide what was made from its open ones.

**Cost.** One more field in `Published`. The model of `test_drawn.py` now expects a result to be hidden with its good-run list.

**Tests.** `test_a_comparison_is_hidden_with_either_side` and `test_what_is_published_from_a_hidden_version_is_hidden` in `tests/publishing/test_restrictions.py`; `test_a_comparison_holds_both_its_snapshots` in `test_names.py`.
