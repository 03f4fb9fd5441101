# The log of requests, and monitoring

**Problem.** Nobody could tell whose search took the cores, or why one had been slow. The status had only a search's id, user and age, and its cost was in a debug line. The metrics had no latency.

## Where the log lives

Only the last option was built. The others fail on paper.

| Option | Why not |
|---|---|
| In the catalog | A commit for each search, in the one store that does not grow with the cluster |
| A file that the request's thread writes | A hung disk would hold up searches, which otherwise go round it |
| spdlog's asynchronous, rotating file | Its queue blocks or drops when the disk hangs, its destructor waits for that disk, and every listing would read it |
| **In each gateway's memory, copied to a file once a second** | 12 MB a node. A crash loses a second, and a lost disk its node's log |

Searches, fetches and actions have 4 MB each. With one ring, any reader could push out what administrators did, and so would a bulk fetch, which is a request for every 8 MB.
A listing asks all nodes. Each gives its latest lines that fit its share of 16 MB, and the time of the first that it left out. The gateway keeps only what is later than all those times, so a page has no holes.

The log wraps the operations, and reads cost and progress from the batches' metadata. So `Download` and `Caller` are unchanged, and the client's bar gets the same numbers.

## What it costs

| Measure | Without | With |
|---|---|---|
| CPU of the process for a stand-in search with a request of 350 bytes, the writer included; mean of 100,000 | 2.3 µs | 17.4 µs |
| The same with a million runs in the request | 2.2 µs | 18.9 µs |
| Five nodes' CPU for a count of 1,000 events; median (range) of 6 alternating rounds of 1,500, each checked | 1,632 µs (1,503 to 1,791) | 1,606 µs (1,518 to 1,746) |
| Its median latency | 2.72 ms (2.55 to 3.15) | 2.64 ms (2.55 to 2.77) |

So 15 µs, or 1% of the cheapest search, which whole nodes could not resolve on a busy machine. "Without" leaves out the wrapper, and still sends the metadata. A line had 380 bytes.

## Mistakes on the way

- The slowest node by its replies misses the one that matters most: a paused node never replies. Calls that another holder overtook now count too.
- Gateways hide other users' text from the status. One of 0.8.0 would have passed it on, so nodes describe their searches only when asked.
- `fragments_lost_total` appeared only at its first loss, which `increase()` then can't see. The test of the rules' names found that. Totals now start at 0.

## Monitoring

prometheus-cpp's server answers only 200, and hides its web server, so it can't serve `/healthz`. A hundred lines on Asio replace it, without gzip.
The backup's age is each gateway's own last backup, from its log. A key in the catalog would outlast that node, but the alert's `max_over_time` does too, and errs on the safe side.

Debian's Prometheus 2.42 scraped five local nodes, with the rules as shipped. conda-forge's package has no `promtool`. `promtool check rules` and `check metrics` passed, and every query of the dashboard gave data.

| Nodes killed | Firing after 70 to 80 s | `/healthz` |
|---|---|---|
| None, or all started again | None | 200 |
| 2 | `NodeDown`, `NoFailureToSpare` | 200 |
| 3 | Also `NoQuorum` | 503 |
| 5 | `NodeDown`, `NoMetrics` | |

`BackupOld` was pending until the first backup, and `RedundancyLow` and `DiskFilling` were pending too. The other alerts were evaluated without error, but not provoked. The dashboard was never opened in Grafana.
