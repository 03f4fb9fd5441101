# Spreading, hedging and admitting a search on hundreds of machines

## The problem

On 240 machines of one core, with almost no data, a count took 93 ms alone, and at 20 a second its p99 was 14 to 26 s while the nodes were 70% idle.
Each search was started twice, and made 880 calls for slices where 240 would do. Reading the code showed five things that grew with a delay:

| Who | By the clock |
|---|---|
| The client | Asked a second gateway after 20 ms. The first needed longer than that to walk the segments |
| The gateway's record of health | Pinged every node whose call was 12 to 100 ms old, and again every 50 ms. With 240 gateways that is up to 4,800 pings a second for each node |
| The gateway | Asked every node about its call at 0.3, 0.6 and 1.2 s |
| The gateway | Hedged every call whose ping was late, though it was its own core that had kept the answer waiting |
| The gateway | Put the slices of several slow nodes into one hedge. The first of them to answer cancelled it, and the others' went out again |

One fact shaped the design: **with hundreds of gateways, each knows next to nothing.** At 50 searches a second, each of 900 has one every 18 s.
So a cache of the walk for a snapshot would hardly ever be hit under live ingest, a record of slow nodes has expired, and most connections are not open yet.
A node sees every search, so what must be learnt is learnt there, or from the other calls of the same search.
