# 0.9.0 beside DuckDB and Polars, and its other outputs

The peers' figures were of 0.3.0. Both runs below are of `dfeee469`, on 48 million entries of the JUNO-like detector and seven nodes.
Each is one run, on cores of its own, while the test suite kept the rest of the machine at a load of 65 to 80.

## The peers

    ./dev bench search --cores 6 --entries 5e7 --rivals duckdb polars loop --seed 1698964849

The engines take turns on the same six cores, five times after one turn to warm up. Cuts differ each turn, and all answers agreed. Corrow is timed through Python, with TLS.
This detector is the one that the engine grew up on, and its peers scan all events, so [the drawn detectors](drawn-detectors-0.9.0.md) are the harder test.

| Wall ms: median; worst | Corrow | C++ loop | DuckDB | Polars, the quicker of its forms |
|---|---|---|---|---|
| Standard | 5.4; 6.3 | 12; 13 | 300; 318 | 106; 114 |
| With vetoes | 6.2; 8.5 | 13; 20 | 438; 549 | 224; 247 |
| Loose cuts | 166; 192 | 160; 182 | 3,617; 3,848 | 7,102; 10,645 |
| Off-time | 27; 32 | 40; 49 | 946; 1,063 | 365; 394 |

Corrow is 13 to 36 times quicker than the better of DuckDB and Polars. The benchmark's own target of 50, for the first and third rows, is missed.

## Other outputs

    ./dev bench detectors --cores 7 --entries 5e7 --detectors juno --seed 738415366 --rows standard rows cut-flow histogram live-time sweep picks wordings

| The nodes' CPU | Measured | Target |
|---|---|---|
| A standard count | 11 ms, a gain of 1.9 on the better loop | 10: missed |
| The very first search, by a later one | 1.9 | 1.3: missed |
| A row of a result | 0.7 to 2.4 µs | 0.3: missed |
| 1,000 events by number | 27 to 33 ms | 10: missed |
| A cut flow | 3.0 counts | 2: missed |
| A sweep of 100 variations | 3.0 counts | 30 for 1,000: not run at that size |

Live time was refused, since the drawn cut has a calibration by run and the benchmark does not declare `efficiency`. [On `harsh`](../decisions/mixed-traffic.md) it costs about 65 counts, for a target of 5.
