# A test with a false clock counted real pauses

**Found by** a whole run of the suite: `test_it_ends_within_the_timeout_once_they_stop` ended after 60.15 false seconds, for at most 60.

**Cause.** The client now adds the time for which its own thread stood still to its timeout, by a second clock. The test replaced only the first. A real pause of half a second, put into the test, failed three of its four cases.

**Fix.** The test replaces both clocks. Its limits are the same, and with that pause all four pass. The client is unchanged.
