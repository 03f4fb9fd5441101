# Export folders on servers, or with brackets

**Found by** the list for 0.9.0, B76 and B86 to B88.

**How it showed.** FTP hung. S3 hid a new manifest, and made a mistyped bucket. Brackets were taken for a pattern. A 403 was aiohttp's error, and errors showed passwords.

**Cause.** One cached file system was shared by threads and calls, and used through `glob` and `mv`.

**Fix.** `stores.py` opens its own, takes turns on one that is not asynchronous, and expands no pattern. New folders' parents are synced. A raw root of that kind has a connection for each read. For `root://` it uses only calls that the source of fsspec-xrootd has, which has not been run.

**Cost.** Files move one at a time on FTP.

**Test.** `tests/second_site/test_folders.py`. Also run against nginx 1.31, moto and pyftpdlib, which CI lacks.
