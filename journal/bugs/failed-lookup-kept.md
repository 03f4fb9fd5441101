# One failed look-up hid a node's bytes for good

**Found by** a tester's lead, from reading the code.

**How it showed.** If the name server failed when the client first counted a node's bytes, it counted none for that node until the program ended. A slow link then looked like a silent node again.

**Cause.** The look-up was cached even if it had found nothing.

**Fix.** One that has failed is made again at the next count. A name that later gets another address is still counted at the old one.

**Test.** `tests/client/test_slow_link.py`: `test_a_name_is_looked_up_again_after_the_name_server_has_failed`.
