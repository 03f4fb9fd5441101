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
