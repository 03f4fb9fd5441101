# A published sweep read its reader's file

**Found by** the list for 0.9.0, B62.

**How it showed.** `corrow sweep corrow://eve.scan --runs 1` read a local good-run list that the sweep's values named.

**Cause.** Narrowing made a `Path` of `corrow://{x}`, and filling joined its parts anew, so an absolute value dropped the scheme.

**Fix.** A URL is filled as one text, so it stays a URL whatever the values are. `is_url` also knows `corrow:`, which a `Path` makes of a URL with an empty name. A published search names only URLs, and no step now turns one into a file.

**Tests.** `test_no_value_of_a_published_sweep_makes_a_file_of_a_url` in `tests/publishing/test_files.py`.
