# Outside Linux, Python's exit waited for a stuck call, which could then crash it

It was known as K25, from client-speed.md.

**Cause.** At exit the client ends its calls by shutting their sockets down, and found those only on Linux.

**Fix.** It finds them through `/dev/fd` and `getpeername`, which macOS and the BSDs have too. It has been tried only on Linux, with the other systems' branch forced.

Only Linux says where a socket is still connecting to. So elsewhere a call to a node that has not spoken for 4 s first pings it with a deadline of 0.5 s, until the connection is made, fails or is no longer wanted.

**What is left.** Windows has no list of a process's sockets, and pyarrow can't cancel a call before its first message. A call that is stuck on a connection there still holds up the exit. Trying every handle might find them, but there was no Windows to try it on.

**Cost.** Outside Linux, one more round trip after a pause.

**Test.** `tests/client/test_exit.py`. The case of a gateway that is paused after connecting, on Windows, is expected to fail.
