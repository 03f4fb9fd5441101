# What the fixes of 0.6.0 cost

0.5.0 (`ef4ee43`) and `8880333` took turns, three times each, on an idle machine of 32 cores with seven nodes. Each figure is the median, with its range.

| Command, after `./dev bench` and with `--seed 1` | Figure | 0.5.0 | 0.6.0 |
|---|---|---|---|
| `search --alone --searches vetoed --entries 5e7 --turns 21` | Median, ms | 11.5 (8.9-11.5) | 11.3 (10.7-11.8) |
| `fetch --records 10000` | GB/s | 1.23 (1.16-1.26) | 1.21 (1.06-1.21) |
| `ingest --seconds 10` | Median delay at 90 MB/s, ms | 68 (64-71) | 71 (67-80) |
| | Its p99, ms | 148 (142-163) | 145 (135-169) |
| | Median delay at 100 kHz, ms | 81 (78-83) | 76 (75-88) |

The ranges overlap, so these runs show no cost. They are small, and on one machine, where a further call to the catalog is cheap.
The other paths that the changelog lists as slower were not timed.
