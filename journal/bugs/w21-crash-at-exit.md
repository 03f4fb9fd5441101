# A script that had done all its work crashed at its exit

The upgrade tester saw 9 of 120 scripts end by SIGSEGV or SIGABRT while two nodes were down.

**Cause.** Python drops the last channel as it finalises, and gRPC then ends its threads. One that ends after OpenSSL's exit handler frees its state a second time.

**Fix.** The client keeps one channel, which never connects, beyond Python's end, so gRPC never shuts down. On a busy machine, 8 of 120 scripts crashed without it, and none with it.

**Cost.** gRPC's idle threads stay after the last connection is closed. It was noticed only later that gRPC's exit handler then waits for a shutdown that never comes, so every script took 2 s longer.
The client now sets that wait to 1 s. With none, 192 scripts did not crash, but gRPC's threads might still be closing connections when OpenSSL goes.

**Test.** `tests/client/test_exit.py`. It is a race, so the test runs 48 scripts.
