# A script that had done all its work crashed at its exit

The upgrade tester saw 9 of 120 scripts end by SIGSEGV or SIGABRT while two nodes were down.

**Cause.** Python drops the last channel as it finalises, and gRPC then ends its threads. One that ends after OpenSSL's exit handler frees its state a second time.

**Fix.** The client keeps one channel, which never connects, beyond Python's end, so gRPC never shuts down. On a busy machine, 8 of 120 scripts crashed without it, and none with it.

**Cost.** gRPC's idle threads stay after the last connection is closed.

**Test.** `tests/client/test_exit.py`. It is a race, so the test runs 48 scripts.
