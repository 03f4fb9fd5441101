# The baseline

`c316c75` is the first commit in which the main job ran from start to finish: `./dev demo` started seven nodes,
loaded 10 million events, found the planted pairs and fetched their raw records. Its search is exact and plain:
no skims and no vector kernels. Later versions are measured against it.

`./dev bench search` reads the hash above, builds that commit in `.cache/`, and times it in turn with the
checkout. This command gives one figure, on its last line, in that commit and in every later one:

    ./dev bench search --alone --searches vetoed standard loose off-time --entries 1e8 --turns 9

It counts pairs in 100 million entries on 7 nodes, with nodes and client on 8 cores. The first measurement, on a
32-core AMD EPYC that was heavily shared (load average 45 to 119), so alternate the commits before comparing:

| Search | Median of 9 | Worst |
|---|---|---|
| Standard with vetoes | 235 ms | 253 ms |
| Standard | 160 ms | 179 ms |
| Loose | 1,625 ms | 1,908 ms |
| Off-time | 507 ms | 711 ms |

At 20 million entries on the same machine, its standard search took 49 ms, against 92 ms for Polars, 164 ms for
DuckDB and 16 ms for the hand-written loop.
