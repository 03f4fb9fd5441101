# The C++ example of a writer was fenced by its dead predecessor

**Found by** the tester of clients and files.

**How it showed.** A writer was killed while its `open_run` was delayed. The request arrived after the next writer had opened the run, and that one stopped.

**Cause.** The example sent no `revision`, though [the protocol](../../docs/protocol.md#writing) asks for one.

**Fix.** `Connection::write` asks for a fresh one in each try.

**Cost.** One more call to open a run.

**Test.** tests/client/test_cpp_examples.py: `test_a_dead_writers_late_request_does_not_fence_the_next` keeps the example's request, and delivers it after another writer has opened the run. It fails without the fix.
