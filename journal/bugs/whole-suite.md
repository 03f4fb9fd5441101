# Running the whole suite

Each folder's tests passed alone. Running everything together, under load and on two cores, found these. All
figures are from 32 shared cores at a load average of 50 to 170, so they are processor time unless they say
otherwise.

| Seen | Cause | Fix |
|---|---|---|
| `corrow-sim` died of SIGSEGV after a successful load, once. The kernel's log had three more such crashes, of `corrowd` and a C++ example, all in `libcrypto` | OpenSSL's exit handler frees its tables while gRPC's threads still use them. This is read from the crash addresses and threads; it was not reproduced | These programs end with `quick_exit`. Afterwards 400 runs of `corrow-sim` exited cleanly, and so did 400 of a Python script, which was not changed |
| Some seeds of the simulation took 21 s, and the others 2 s | A load retried its writes for 20 s on a node that had been shut down | It stops when its client has gone. The slowest of 12 seeds then took 4.8 s |
| On two cores a load of 20,000 segments failed with "no progress for 60 s" | The gateway said nothing between a load's last batch and its answer, so a load with more work left than the timeout could never succeed | [Signs of life](../../docs/protocol.md). A longer timeout in the test would have hidden the same fault in any large merge |

## Tests that fail by chance

A test of the status failed on another machine after passing here, so the rest were searched for the same kind of
fault. Every run was on 12 cores, mostly at a load average of 50 to 190. `tests/faults` was left out. A fault that is
"forced" was made to happen by holding up one step in a scratch copy.

| Conditions | Runs | Failures |
|---|---|---|
| Python, 8 tests at once | 8 of the whole suite | None by chance |
| Each node's copy of the catalog up to 60 ms late, and each call to a random gateway | 1 | Only the three tests of the choice of gateway |
| Syncs take 25 ms in etcd, and up to 30 ms or now and then 400 ms in `corrowd` | 1 | 1 |
| Every seventh or tenth sync of etcd takes 150 or 300 ms | 10 of parts | The Ctrl-C test 6 times, and 1 that the delay's tool probably caused |
| Everything frozen for up to 1.2 s, about every 3 s | 3 of most | None |
| Only etcd frozen for up to 2.2 s, about every 5 s | 5 of parts | 5 |
| C++ programs in all three builds, 87 of them with freezes of up to 1.3 s | 529 | 3, all under TSan |
| The 100 quickest C++ tests of the cluster, datasets, gateway and catalog, shuffled | 26,625 tests | None |
| After the fixes, the cluster's tests under TSan | 2,292 tests | None |

| Test | Cause | Evidence | Fix |
|---|---|---|---|
| Any that stops and starts a cluster | `down()` gave up the cluster's ports, and a new cluster could draw them | Forced | **In the product:** the claim lasts as long as the object |
| A fetch reads each record once | After 0.5 s the client asks a second gateway, which no node counts as a hedge | Seen, and forced | No hedges by the client |
| `WriteOff` and three of `Repair` | Nodes crashed one by one, and repair saved the data in between | Seen once, and forced | They are unplugged together |
| `WriteOff`, again | A repair that was planned in time passed an empty slot on after the drain | Seen once, and forced | The lost volumes are noted before the crash |
| `Flood` | Threads of low priority woke after the scheduler had forgotten the analyst | Seen once, and forced | The analyst keeps searching |
| Six that read one status or scrape | After 1.5 s without an answer from etcd, it rightly says "no quorum" | Seen for one, and forced for five | They wait for a catalog that answers |
| An exit handler that searches | The time allowed for the exit included a read of the catalog | Seen twice, and forced | It uses a snapshot that it has |
| Ctrl-C | A background job ignores SIGINT. The whole suite passed only because Polars installs a handler | Seen | The command gets the default handler |
| Four that add up counters | A node that takes a second has none | Forced | They wait for a status that has all |
| Compression | The garbage collector freed another test's tables during the measurement | Forced | It counts bytes allocated |
| Two of the client's timeout | They needed a first answer within 0.5 s | Forced | Calls advance the clock |
| The silent gateway | Hedges came round to it | Forced | No hedges in the second search |
| A scrape without a quorum | Two paused voters lost their seats, so the quorum survived two more | Forced | A third is paused |
| Metrics | Their port was chosen, freed and bound later | 13 of 100,000 other binds took such a port | It is claimed |

Reading a stale copy of the catalog was the first guess, and broke no other test. Most faults were tests that forgot
one of the product's own remedies for slowness: a hedge, a repair, an eviction.

One guess could not be proved, so its test stays. `test_a_member_whose_database_has_rotted_is_replaced` kills etcd
once a name is in the database file, perhaps before that page is committed. It passed 24 times in 24 with syncs
of 80 to 300 ms.

A freeze of etcd for over 1.5 s at the wrong moment still fails the tests which claim that the status is right *at once*.
Waiting would take the point out of them.

## Compile time

A file with nothing but one call of `fail` took 8.2 s to compile, and 13.5 s with ASan, because `std::format`
instantiates every standard formatter where it is called. Passing `std::format_args` to a function in another file
took 1.6 s in both builds, so `fail` does that. 65 files call it.

libstdc++ has a prebuilt instantiation, but declares it only for C++20. Declaring it for C++23 would rest on an
internal name, so that was not tried. Nor were precompiled headers, which clang-tidy can't share with GCC.

## A crash in the fault harness

Once, a test process died of SIGSEGV while one thread opened a Flight connection and another was starting nodes. The harness gave
each node its preloaded library by patching `os.environ`, and undoing such a patch clears and refills the whole environment, which gRPC reads without a lock.
A script that does only those two things crashed in 8 of 8 runs, and in none of 8 without the patch. A first version, with Python's usual
switching of threads and no other allocations, never crashed. The harness now passes the variables to the new process alone.
