# Loading in any order, in bounded memory

All figures are from five local nodes, with TLS and three synced copies, on 32 cores shared with other work. The
load average was 40 to 140, so CPU seconds say more than wall time.

## One change for a whole upload

Publishing each run by itself would leave half a file behind after an error, and could not move the edge between
two runs. So versions and segments are recorded under the load's random id, and one small change names them all.
Only that step competes with other loads. It is still one compare-and-swap for each dataset: 32 loads at once on
an overloaded machine timed out there, so the step now keeps trying while the catalog answers.

## Sorting

A run is sorted a segment's worth at a time, and stored at once as its final segments. The last sixteenth stays
behind for rows that come a little late. Only if the stored sequences overlap are they read back and merged. So
there is no spill format and no local temporary file, and the sorted case writes once.

20 million generated entries of 52 bytes, one run, from one Python client:

| Version | Sorted: wall, nodes' CPU | Shuffled: wall, nodes' CPU |
|---|---|---|
| One growing table for each run; `std::stable_sort` | 4.2 to 5.4 s, 12.7 to 16.6 s | 30.8 s, 54 s |
| Parts joined once; Highway's VQSort | 3.2 to 3.6 s, 12.2 to 14.4 s | 30.3 s, 52 s |
| A segment's pieces fetched together (load 135) | 6.6 to 6.9 s, 11.7 to 12.7 s | 12.8 s, 27 s |

The guess that sorting was the shuffled case's cost was wrong. The profile was spread over gRPC and the
scheduler: reading a segment back made one call for each column of each block.

Half of all samples in the sorted case are in the kernel, and page faults for large buffers lead. Huge pages
(`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gave 11.0 and 15.3 CPU seconds, which is no clear gain. A load without
raw records still fills and encodes 32 bytes of empty address for each row; that is the next thing to remove.

With the nodes and the client all on one core, the sorted load ran at 1.23 and 1.27 million entries a second,
and the gateway's memory peaked at 1.6 GB. On all cores it peaked at 2.4 GB. `./dev bench load --entries 4e7`, on 8
cores that other work shared, gave only 0.31 to 0.59 million a second for each core, against a target of 1.

## Many small runs

5,000 runs of 40 rows took 19.3 s and 39 CPU seconds with a transaction for each worker's objects, which collide
on their volumes' records. With one worker committing for all who wait, they took 7.8 to 8.5 s and 27 CPU seconds.
The load average also differed: 122 against 67 to 80.

## Duplicates and inherited records

A set of all event numbers is unbounded, so both questions are put to the stored segments, and only to those whose
range of numbers holds one in question. When numbers rise with time, the duplicate check reads nothing. When they
are random, its cost grows with the square of a run's full segments.

An event that one version drops and a later one brings back takes its record from the version that was most
recently current. The fault checker first assumed the highest version, which differs after a revert, and reported
222 violations on real machines. The checker was changed, and the rule is now in docs/loading.md.
