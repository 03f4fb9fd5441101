# A gateway whose clock was behind saved today's Unix seconds as 1970

This session's tester of the core set one gateway 30 hours back.

**Cause.** The check of units took "tomorrow" from that clock alone.

**Fix.** It takes the later of the gateway's and the client's.

**Cost.** None.

**Test.** `Future.AGatewayWhoseClockIsBehindStillKnowsTodayInSeconds`.
