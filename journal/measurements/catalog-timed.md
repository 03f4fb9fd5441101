# The catalog's redesign, timed as a whole

`4c1d886` and `fa5753d` ran in turn on a quiet machine: 120 nodes on ten cores each load 100 segments, and then all lose power. The new one's third run was left out for lack of time.
Two old runs were ended a few seconds after all were up, so their counts for the restart are a little low.

| | 0.6.2 | New |
|---|---|---|
| Volumes | 12,680; 12,683; 12,682 | 1,716; 1,722 |
| The load, s | 162; 159; 165 | 33; 29 |
| Its watch events, millions | 19.3 each | 0.49 each |
| A restart until all are up, s | 29.6; 26.5; 27.0 | 5.2; 5.8 |
| Its requests to etcd | 19,399; 19,225; 17,280 | 3,856; 3,968 |
| Its watch events | 5.7; 5.6; 5.5 million | 14,328; 14,998 |

Seven nodes on other cores were timed meanwhile. The large cluster was in other phases on the two commits, so this may be interference. It must be timed alone.

| | 0.6.2 | New |
|---|---|---|
| Standard search, median ms | 11.7; 11.7; 11.3 | **14.1; 14.0** |
| Append at 90 MB/s, median ms | 67; 62; 66 | **71; 74** |
| Append at 100 kHz, p99 ms | 119; 117; 106 | **133; 144** |
| 40 records with a node paused, p99 ms | 201; 412; 299 | **518; 455** |
| A fetch with a gateway paused, times as long | 1.80; 2.07; 2.28 | **2.34; 2.76** |
| 10,000 records, GB/s | 1.32; 1.31; 1.20 | 1.37; 1.30 |
| A load of 20 million events, s | 2.58; 2.10; 2.22 | 2.55; 2.20 |

## Timed alone

It was interference. `4c1d886` and `8c1e2ece` took four turns each on a machine of 32 cores that ran nothing else, with
`search --alone --entries 5e7 --turns 21`, `ingest --seconds 10` and `fetch --records 10000 --small-turns 20`.

| | 0.6.2 | New |
|---|---|---|
| Standard search, median ms | 11.4; 11.0; 11.2; 9.9 | 11.9; 10.3; 12.0; 9.4 |
| With vetoes | 11.4; 11.7; 11.7; 10.4 | 11.5; 11.1; 12.0; 9.7 |
| Append at 90 MB/s, median ms | 69; 72; 71; 64 | 75; 74; 76; 64 |
| Its worst of 100 | 150; 164; 157; 131 | 163; 184; 157; 130 |
| Append at 100 kHz, p99 ms | 126; 131; 138; 119 | 132; 128; 130; 118 |
| 40 records with a node paused, p99 ms | 369; 343; 328; 419 | 232; 275; 199; 520 |
| A fetch with a gateway paused, times as long | 2.53; 2.41; 2.56; 2.69 | 2.61; 2.54; 2.47; 2.00 |
| 10,000 records, GB/s | 1.19; 1.22; 1.33; 1.53 | 1.28; 1.38; 1.33; 1.30 |

Only the append's median is in doubt: it was 2 to 5 ms longer in three turns, and equal in the fourth. The machine drifted by more than that.
