# A repair starved searches on small machines

Part of M8 of the list for 0.8. **Found** [on machines of one core](../measurements/stand-in.md), where searches went from 0.9 to 18 s.

**Cause.** The rate counts bytes written, but a coded fragment is rebuilt from seven times as many. Moving them has the priority of the network, and a long search then gets a few percent of the core.

**Fix.** A rebuild pays for its bytes times [the stretch](overload-collapse.md) of the node's searches, up to what it has read. On paper, repair and searches then share a lone core about evenly.
There is a bound, or a load beside a scan could all but stop a repair.

`python -m experiments.gateway.during_repair` kills two of 13 nodes. One run each:

| | 0.7.0 | Now |
|---|---|---|
| One core for all, at the default rate of each. A search takes 0.9 s | 41 s | 14 s, then 9.5, 6.7 and 6.1 |
| Three cores, with the rate scaled to them. A search takes 0.3 s | Six of 1.1 to 2.4 s in 17 s | One of 2.7 s, then 0.3 |
| There: repaired in 17 s | 462 MiB | 100 MiB |

The first row includes the fix of the overload. We had too few cores to give each node its own.

**Cost.** While searches lack cores, coded records are repaired up to seven times slower.

**What remains.** A step is paid for after it is done, and all heirs start together, so the first seconds of a repair are as before.

**Test.** `Repair.ARebuildPaysForWhatItReadsWhileSearchesLackCores`.
