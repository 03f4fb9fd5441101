# Running the whole suite

Each folder's tests passed alone. Running everything together, under load and on two cores, found these. All
figures are from 32 shared cores at a load average of 50 to 170, so they are processor time unless they say
otherwise.

| Seen | Cause | Fix |
|---|---|---|
| `corrow-sim` died of SIGSEGV after a successful load, once. The kernel's log had three more such crashes, of `corrowd` and a C++ example, all in `libcrypto` | OpenSSL's exit handler frees its tables while gRPC's threads still use them. This is read from the crash addresses and threads; it was not reproduced | These programs end with `quick_exit`. Afterwards 400 runs of `corrow-sim` exited cleanly, and so did 400 of a Python script, which was not changed |
| Some seeds of the simulation took 21 s, and the others 2 s | A load retried its writes for 20 s on a node that had been shut down | It stops when its client has gone. The slowest of 12 seeds then took 4.8 s |
| On two cores a load of 20,000 segments failed with "no progress for 60 s" | The gateway said nothing between a load's last batch and its answer, so a load with more work left than the timeout could never succeed | [Signs of life](../docs/protocol.md). A longer timeout in the test would have hidden the same fault in any large merge |

## Compile time

A file with nothing but one call of `fail` took 8.2 s to compile, and 13.5 s with ASan, because `std::format`
instantiates every standard formatter where it is called. Passing `std::format_args` to a function in another file
took 1.6 s in both builds, so `fail` does that. 65 files call it.

libstdc++ has a prebuilt instantiation, but declares it only for C++20. Declaring it for C++23 would rest on an
internal name, so that was not tried. Nor were precompiled headers, which clang-tidy can't share with GCC.
