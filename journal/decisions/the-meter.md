# One meter for each request

## The problem

The limits counted things, while the cost is their product. Five budgets each covered one stage, and no cancel reached planning. A [sum of 990 columns](../bugs/wide-quantity-fills-nodes.md), [open searches](../bugs/open-searches-fill-gateway.md) and [rates of many parts](../bugs/rates-by-many-parts.md) each took a node past 4 GB. The plan for 4 GB gave searches no budget at all.

## The design

A `Meter` (src/base/meter.h) is made when a call arrives at the client port, or a call for slices at a worker. It has the user, the cancel and the bytes.

- **Bytes are measured where one thread makes them.** jemalloc counts what each thread allocates and frees, at no cost. `Meter::Work` charges the difference to a share: for planning, for the gateway's work on live time, and for each page. The cache hands over what it keeps.
- **They are declared where they cross threads:** windows of rows, batches of records, tallies, and the texts of calls.
- **Steps are the looks.** The walkers of expressions, sets of times and the pipeline's pauses call `take_steps`. Every 16,384 steps the thread sees to the cancel, the client, its bytes and its heartbeat. So a new loop over those walkers is covered without a line of its own.
- **One pool, `RequestMemory`.** A request that can never fit is an input error. Others wait up to 5 s, and are then refused retryably. Of those that wait with memory in hand, all but the oldest give up after 0.5 s. A worker's page is dropped instead, and its call waits for twice what it lacked.
- **The first MiB is free,** so stalled readers shut out no small search. The limits on the number of calls bound that, and the threads.
- **Read-ahead is spare memory:** a quarter of what is left, where a user's own counts twice.

It replaces the budgets of bins on gateway and worker, of rows of rates, of all windows, of all batches ahead, and `ProofLimit`. The places of long pages stay, since each holds a thread.

## Where the memory comes from

At 4 GiB the largest batch fixes 1.9 GiB for messages and appends, and one load 0.8. So the pool has 192 MiB of its own, and borrows seven eighths of the cache, which only saves time. One request may have 672 MiB.

Loads are not on the pool. With them in it, either stalled readers could shut out a load, or a load would have to end other requests.

## Measured

`./dev bench limits --seed 1 --draws 16`, on four cores of a machine whose load average was over 300. The nodes had the budgets of 4 GiB as settings, and a watcher that kills at 4 GiB. No control group was at hand, so the cache did not make way and freed memory was not returned early. Both only raise the figures.

| | Before | The fullest node, with its cache |
|---|---|---|
| 256 stalled readers, of which 206 were let in | 2.75 GB and no cache | 1.40 GiB |
| 128 stalled fetches | 3.3 GB and no cache | 1.53 GiB |
| 16 pairs of limits, 12 requests at once | | 1.05 to 2.33 GiB |

A second after a cancel or an exit, all five nodes together used 0.11 to 0.26 cores, with the appends. Every append succeeded, but beside requests of 20 to 30 MB the slowest took up to 9.7 s. Whether that is the client, the machine or planning's priority is not known.
Large loads and batches were not in the mix.

It found that a live time with a million outages was refused: each of its 18 trials kept two lists of them. They now share one.

## Options that were not built

- **Estimating each structure's size.** Every new copy of a list would be a hole, and the list of bugs was made of such holes.
- **Watching the process's size, and ending the largest request.** It can't tell a request that never fits from one that must wait.
- **Planning on a thread of its own,** for heartbeats. Every search would pay for the hand-over. A look sends them for nothing, once planning has taken 20 ms.

## What it does not do

- A Flight stream begins with its schema, and pyarrow passes over all that comes before. The columns of `rows` and `why` come from the plan, so those are still silent while they are planned. The client may ask other nodes meanwhile, and their work ends when it hangs up.
- A request can overshoot by what it allocates between two looks. So it first reserves four times its parsed size.
- Sweeps, live time and rates still send whole tables to each node. The gateway holds that text once.
