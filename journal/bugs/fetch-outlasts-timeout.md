# A fetch of unreadable records outlasted its timeout

**How it showed.** With `timeout=25`, it took 51 s to seven minutes if some holders were up but lacked their files.

**Cause.** A part of a fetch does not time out while another gets answers. But a gateway's note that its reads are queued counted as an answer, also for the part that got it.
So tries that were queued and then failed kept each other going.

**Fix.** Only records count. A try that is queued still waits for as long as it is told so.

**Test.** tests/client/test_long_calls.py: `test_a_fetch_whose_tries_all_queue_and_then_fail_ends_on_time`.
