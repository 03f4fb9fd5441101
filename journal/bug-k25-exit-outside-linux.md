# Outside Linux, Python's exit waited for a stuck call, which could then crash it

It was known as K25, from client-speed.md.

**Cause.** At exit the client ends its calls by shutting their sockets down, and found those only on Linux.

**Fix.** It finds them through `/dev/fd` and `getpeername`, which macOS and the BSDs have too. It has been tried only on Linux, with the other systems' branch forced.

**What is left.** Only Linux says where a socket is still connecting to, so a script that has just called a dead machine waits up to 4 s elsewhere. That is within the 6 s for which it waits, so it does not crash. Windows has no such list, and is as before.

**Test.** `test_a_call_that_is_still_connecting` in `tests/client/test_exit.py`. Its case of a dead machine is expected to fail.
