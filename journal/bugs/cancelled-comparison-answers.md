# A cancelled search with a friend could still answer

**Cause.** The gateway compares old versions on a thread, and sends heartbeats meanwhile. A cancel ended the download, which waited for that thread in silence: about 25 s with the other nodes paused. Silence sends a client to another node. [Live time](live-time-judged-in-silence.md) had the same mistake.

**Fix.** The heartbeats go on until the thread has ended, and the search fails then. The comparison itself is not interrupted.

**Test.** `test_a_search_sends_heartbeats_while_old_versions_are_compared_even_if_cancelled` failed before the fix.
