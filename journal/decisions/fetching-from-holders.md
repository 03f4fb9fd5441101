# Fetching from the holders

## The problem

On 499 machines of one core, the job's 5.9 GB of records took 110 s, and 51 s once [the flood](../bugs/fetch-flood.md) was mended. All went through eight gateways, each of which passed on 11 to 37 MB/s.

| Option | |
|---|---|
| More gateways, by the fetch's size | On paper. Each of 60 would open 500 connections for three records each, and every byte would still cross twice |
| Give each gateway its own part of the holders | On paper. It needs as much reordering as the next, and saves only the client's connections |
| Ask the holders | Chosen |

The action `holders` names the nodes for one address of each fragment of each volume. It is a hint: any node serves any record, so failover is as it was.
Records of a recoded volume, or whose holders `client.toml` lacks, are spread over all its nodes. This is done for over 128 MB in 65,536 records, on over eight nodes.

**The price is the order.** A holder's next records are far apart, so a request reaches up to 512 MB ahead, and the client holds that much. On 500 nodes that makes requests of 1 MB, of which 128 are under way.
The reach grows with the bytes asked for, so the first records come at once. The client keeps its connections until the fetch ends, unless they would take over half of its open files.

A gateway now reads at most 32 batches ahead for all large fetches, or one for each, and as many for small ones. That was 4 for each of 128. It is not timed.

## Results

`experiments/gateway/wide_fetch.py`: 2.5 GB from 64 nodes, all on four cores of a machine at a load of 70. Three turns each, in a new process.

| | Seconds | CPU of all nodes; of the busiest, s | The client's CPU, s; its peak, GB |
|---|---|---|---|
| Eight gateways | 8.1 to 8.9 | 22 to 25; 1.6 to 1.8 | 6.8 to 7.6; 1.9 to 2.0 |
| Holders | 5.8 to 6.5 | 11 to 13; 0.36 to 0.44 | 8.5 to 10; 2.5 to 2.6 |
| Holders, with a reach of 64 MB | 8.7 to 9.4 | 14 to 15; 0.47 to 0.49 | 13; 0.9 |

The peaks are far above what the client holds, since each thread's arena keeps what it frees. For 9.5 GB from 40 nodes the peak was 3.3 to 3.5 GB, and with `MALLOC_ARENA_MAX=2` 1.7, at about the same speed.

**On 499 machines it took 43 s, for 51 s before, so the limit of 9 s is missed.** That is one run each. The client's link carried only 300 MB/s that day, which makes the limit 19 s.
The client is now what limits it: its process took about 20 s of CPU for each GB, five times what it takes here. Other numbers of requests, and a reach of 2 GB, changed nothing. It was not profiled there.

**Wrong guesses.** Counting the bytes of 500 sockets takes 20 ms, but leaving that out gained nothing here. Nor did removing a call that gave up the interpreter lock for each record, here or there.

## The client's profile, as if on 500 holders

The client listed each of 20 local nodes 25 times, so it had 500 connections and requests of 0.9 MB. All shared eight cores of a busy machine.
**That did not reproduce the 20 s a GB.** It took 4.5 to 7, and 9 to 11 when each answer was held back for 0.3 to 1.6 s, as behind a full link.

| Of 17 s of CPU for 2.5 GB, by `perf` and the threads' clocks; one run each | |
|---|---|
| The kernel, mostly switching threads | 35% |
| The C library, half of it copies | 14% |
| zlib's CRC | 13% |
| The interpreter | 12% |
| gRPC; TLS | 7%; 6% |
| The same records from 20 holders, in a quarter as many requests | 8 s in all |
| Connecting beforehand | 14 s in all |
| With answers held back | 27 s in all, and 21 without counting the sockets' bytes. 3,700 pings of the next nodes took 1.3 s |

A request that has waited for half a second counts the bytes of every socket. With 128 waiting, one count followed the other: 511 in 29 s. That was missed above, where no request waited so long.
Now a transfer reuses a count for 0.4 ms a socket, and 0.2 s at most, which left 116. With few sockets that changes next to nothing.

Each request also referred to itself, so its records stayed until Python's cycle collector ran. With the collector off the peak was 3.3 GB for 2.5 fetched, and is now 2.4. With it on, the mend gains nothing measurable.

| Three turns each, with every checksum and the order checked | Before | After |
|---|---|---|
| 1.9 GB, answers held back: the client's CPU, s | 20.7, 18.8, 17.3 | 16.3, 13.9, 14.6 |
| Its wall time, which the delays set, s | 23.6, 22.5, 22.7 | 22.4, 22.3, 22.6 |
| 5.8 GB, not held back: the client's CPU, s | 31.9, 30.9, 26.5 | 31.5, 27.2, 27.8 |
| Its wall time, s | 20.5, 19.8, 17.5 | 22.3, 17.3, 16.7 |
| Its peak, GB | 3.5 to 3.7 | 3.5 to 3.6 |

**So the peak is no lower, and the 43 s are not explained.** Of a peak of 2.3 GB, 1.3 were in use. Copying each answer into Arrow's pool made it 2.0, and leaving `mallopt` out 1.7 with a fifth more page faults. Each was run once, and neither was taken.
A larger reach changed nothing on the 499 machines, so their cost was probably for each byte or second, not for each request. Only a profile there can tell.
