# A second `--good-runs` dropped the first

**Found by** the tester of clients and files.

**How it showed.** A run that the first list called bad was counted. `--columns` of `search` lost its first use too.

**Cause.** The last use of a plain option wins.

**Fix.** Both add up. A second `--volume`, `--weight`, `--by` or `--shifts`, or a `--vary` of the same name, is refused. Options that a wrapper might override, such as `--timeout`, are as before.

**Cost.** None.

**Test.** tests/client/test_saved_searches.py: `test_no_repeated_option_is_dropped`.
