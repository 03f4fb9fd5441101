# Sound web servers were refused, or their files called short

**Found by** the list for 0.9.0, B97 to B101.

**How it showed.** A server that compressed, answered in parts, sent 429 or was steadily slow failed every fetch, and so did Ctrl-Z.

**Cause.** fsspec's `cat_ranges` accepts gzip, gives each range whole or not at all, and shows nothing until all have ended. The wait counted time in which the client stood still.

**Fix.** `raw_http.py` reads each range itself, on fsspec's session. It asks for the bytes as stored, asks again for what is left, waits out a 429 for that range alone, and reports each chunk as progress. The wait looks four times a second, and time that it oversleeps is not silence. A load sends its rows a piece at a time, and no longer after 64 MiB.

**Left.** Over S3 and other protocols, progress still shows only for each piece of 4 MiB.

**Tests.** `test_any_sound_server_gives_the_records`, `test_a_slow_server_is_not_silent`, `test_a_load_sends_rows_as_their_records_are_read` and `test_a_client_that_stood_still_blames_no_file` in `tests/client/test_in_place.py`.
