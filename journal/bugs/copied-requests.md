# Gateways died of copies of one request

Under [mixed traffic on 499 machines](../measurements/full-size-first-try.md), five nodes grew by 1 GB in a few seconds and died. The cause below fits all the samples, and its copying is reproduced. The deaths are not: that takes hundreds of nodes.

## What the samples show

- While they grew by 100 to 250 MB/s, they **sent** 30 to 55 MB/s and mostly received under 2. So they were not gathering rows.
- Their searching threads mostly had under a tenth of the core, so it was not the state of slices. Other nodes stayed near 2.8 GB.
- Two more nodes did the same and survived, each dropping 500 MB in a second or two. That is a queue being cancelled.
- Those seven are no more than the eight gateways of one user. Six of them logged searches in that phase, as did only 143 of all 499.
- In the first 2 s, one user sent three searches of 281 kB for over 3 million rows each. Nearly all of the 281 kB were four tables by run. Which gateways took them was not recorded.

## The cause

Beside a large result the client asks for `explain`, to count the entries. For rows and counts, each node gets only its own runs' rows of a table. `explain` got the whole tables.

Each call has its own copy of the request, which waits in its connection's queue. Nothing bounds those bytes. When one node's call is repeated, its slices go to as many as hundreds of others.
One search in that phase made 15,577 further calls. At 281 kB, 3,600 are 1 GB.

## The fix

`explain` now narrows tables too. It gives the same answer, since a segment's layers are chosen by its own run's rows and the table's range, which every part keeps.

| Six nodes, 100 runs, a request of 239 kB | Before | After |
|---|---|---|
| Bytes that the nodes send for a count | 12 kB | 12 to 16 kB |
| For `explain` | 1,160 kB | 11 to 14 kB |

## Since then

Calls now share the request's bytes, in the gateway and in each head (`Transport::call_after`). On 499 machines no node died under the same traffic, with that or without. The traffic below remains.

## What was open

Sweeps, live time, rates, tables of integers and tables with several keys still travel whole, in a copy for each call.

- **Share the common bytes:** let a message hold a pointer to them beside its own part. That removes the memory, though not the traffic, and changes every transport. It is the next step.
- **Stop dispatching at a budget of bytes under way:** not done, since calls to silent nodes could fill the budget and hold back the very calls that replace them. Those would have to be withdrawn first.

Also, the client does not cancel its `explain` when the reader stops.
