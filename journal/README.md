# The journal

Each decision's entry gives the problem, the options that were tried and their numbers. [Bugs](bugs/README.md) have an index of their own.
An entry tells how things stood when it was written, and [the manual](../README.md#the-manual) how they stand now.

**Superseded** marks an entry whose design is gone, or whose figures were taken again. **Never applied** marks one that was written for [patches that were not merged](../experiments/after-0.7.0/README.md).

## Decisions

### The design, and the manual

- [starting-design](decisions/starting-design.md): the design and measurements that the project began from.
- [manual](decisions/manual.md): how the manual was shortened.
- [switches](decisions/switches.md): what was off by default after 0.7.0. **Never applied.**

### The search engine

- [pipeline](decisions/pipeline.md): one pipeline on exact values replaces two engines.
- [one-join](decisions/one-join.md): one window join and one look replace ten joins and eleven vetoes.
- [sinks](decisions/sinks.md): what a search does with its pairs.
- [bulk](decisions/bulk.md): searches in the bulk of the spectrum.
- [floor](decisions/floor.md): what reading and filtering all rows costs.
- [bookmarks](decisions/bookmarks.md): a search's CPU, once its rows are chosen.
- [common-pairs](decisions/common-pairs.md): pairs of two common members, as at low thresholds.
- [mixed-traffic](decisions/mixed-traffic.md): what the analysts' mix costs, and off-time searches.
- [standard-search](decisions/standard-search.md): the standard search on detectors that it was not tuned to.
- [fixed-costs](decisions/fixed-costs.md): what a search costs before it tests a row.
- [forms-of-a-cut](decisions/forms-of-a-cut.md): why equal cuts cost 10 to 50 times more in another form.
- [picks-and-rows](decisions/picks-and-rows.md): events by number, and the cost of returned rows.
- [result-columns](decisions/result-columns.md): a search names its columns.
- [large-histograms](decisions/large-histograms.md): histograms of a million bins.
- [long-scopes](decisions/long-scopes.md): good-run lists, and fetching around many pairs.
- [yielding](decisions/yielding.md): pages that can't end on time.
- [sketches](decisions/sketches.md): a coarse pass over a byte of code for each value. **Superseded** by [pipeline](decisions/pipeline.md).
- [where-codes-go](decisions/where-codes-go.md): choosing those codes. **Superseded** by [pipeline](decisions/pipeline.md).
- [estimates-in-vectors](decisions/estimates-in-vectors.md): interval arithmetic on those codes. **Superseded** by [pipeline](decisions/pipeline.md).
- [exact-values](decisions/exact-values.md): reading the values that codes left in doubt. **Superseded** by [columns](decisions/columns.md).
- [sure-pairs](decisions/sure-pairs.md): pairs proved from codes alone. **Superseded** by [pipeline](decisions/pipeline.md).
- [common-limits](decisions/common-limits.md): proving a search's limits on codes once. **Superseded** by [exact-skims](decisions/exact-skims.md).
- [looks-and-showers](decisions/looks-and-showers.md): vetoes in batches, and what a shower costs. **Superseded** by [one-join](decisions/one-join.md).
- [crowded-windows](decisions/crowded-windows.md): a vector scan and a grid for crowds. **Superseded** by [one-join](decisions/one-join.md).
- [crowds-by-member](decisions/crowds-by-member.md): judging members before pairs. **Superseded** by [one-join](decisions/one-join.md).
- [counting-without-pairs](decisions/counting-without-pairs.md): counting accidentals without forming pairs. **Superseded** by [one-join](decisions/one-join.md).
- [long-windows](decisions/long-windows.md): rosters for windows of hours. **Superseded** by [one-join](decisions/one-join.md).
- [accidentals-in-place](decisions/accidentals-in-place.md): meeting the prompts where they lie. **Never applied.**

### The index

- [columns](decisions/columns.md): exact values by column, stored format 7.
- [exact-skims](decisions/exact-skims.md): skims that hold exact values, and their proof.
- [bands-by-rank](decisions/bands-by-rank.md): bands bound the rows that a role tests, and a scan merges several layers.
- [room-of-skims](decisions/room-of-skims.md): which skims of pairs get the room.
- [main-size](decisions/main-size.md): the column named `energy` is the one that skims of pairs go by.
- [shadows](decisions/shadows.md): short skims of the pairs that follow no muon, and where a standard search spends its time.
- [reading-ahead](decisions/reading-ahead.md): what a node reads before any search.
- [conversion](decisions/conversion.md): converting old segments while the cluster serves.
- [format-fixture](decisions/format-fixture.md): keeping every stored format open.
- [segment-format](decisions/segment-format.md): the first segment format. **Superseded** by [columns](decisions/columns.md).
- [skims](decisions/skims.md): six fixed skims. **Superseded** by [shortlists](decisions/shortlists.md).
- [core-skim](decisions/core-skim.md): a small skim for the standard search. **Superseded** by [shortlists](decisions/shortlists.md).
- [pair-lists](decisions/pair-lists.md): stored lists of pairs. **Superseded** by [shortlists](decisions/shortlists.md).
- [energy-bands](decisions/energy-bands.md): rows laid out by energy. **Superseded** by [sketches](decisions/sketches.md).
- [shortlists](decisions/shortlists.md): derived data that followed the searches. **Superseded** by [sketches](decisions/sketches.md).
- [coincidence-index](decisions/coincidence-index.md): the first stored skims of pairs, in codes. **Superseded** by [exact-skims](decisions/exact-skims.md).
- [cold-layers](decisions/cold-layers.md): reading a layer, or doing without it. **Never applied.**

### The search language

- [two-readings](decisions/two-readings.md): a text with two readings is refused.
- [expressions](decisions/expressions.md): evaluating cuts exactly.
- [same-bits](decisions/same-bits.md): the same bits on every machine.
- [quantities](decisions/quantities.md): quantities, tables, multiplicities and sums.
- [tables-and-edges](decisions/tables-and-edges.md): a table's keys, edges and units.
- [sweeps-and-shifts](decisions/sweeps-and-shifts.md): what sweeps and shifts mean, and how they share work.
- [third-events](decisions/third-events.md): a row for each third event.
- [why-and-watch](decisions/why-and-watch.md): saying what drops an event, and watching the live run.
- [friends](decisions/friends.md): an analyst's own columns.

### Live time

- [live-time](decisions/live-time.md): what live time is, and probes.
- [live-time-by-declaration](decisions/live-time-by-declaration.md): only declarations change a number.
- [live-time-checked-by-pairs](decisions/live-time-checked-by-pairs.md): a sample of the pairs checks the volume and gives the error; the mean over `dt`.
- [quality-key](decisions/quality-key.md): the key `quality`.
- [live-time-by-value](decisions/live-time-by-value.md): tables' values decide what is dead; what events can't show.
- [many-shifts](decisions/many-shifts.md): live time for 10,000 shifts.
- [live-time-and-cuts](decisions/live-time-and-cuts.md): cuts cost time as vetoes do, and slips are refused. **Partly superseded** by [live-time-by-declaration](decisions/live-time-by-declaration.md).
- [closure](decisions/closure.md): a count and its live time must cover the same thing. **Partly superseded** by [live-time-by-declaration](decisions/live-time-by-declaration.md).
- [live-time-by-rule](decisions/live-time-by-rule.md): inferring outages by rule. **Superseded** by [live-time-by-declaration](decisions/live-time-by-declaration.md).
- [live-time-on-codes](decisions/live-time-on-codes.md): that inference on the sketch's codes. **Superseded** by [live-time-by-declaration](decisions/live-time-by-declaration.md).
- [unnamed-parts](decisions/unnamed-parts.md): finding parts that nobody named. **Superseded** by [live-time-by-declaration](decisions/live-time-by-declaration.md).
- [live-time-limits](decisions/live-time-limits.md): what inference can't know. **Never applied.**

### Searching on many machines

- [scatter](decisions/scatter.md): slices, pages and cursors. **Partly superseded** by [one-measure](decisions/one-measure.md).
- [one-measure](decisions/one-measure.md): one measure of a node's pace, homes by hash, and probation.
- [one-line](decisions/one-line.md): dear searches wait in one line for all nodes.
- [work-by-cost](decisions/work-by-cost.md): dealing work by what each machine has shown.
- [the-meter](decisions/the-meter.md): one account of memory and steps for each request.
- [large-shares](decisions/large-shares.md): overload where each node has a large share.
- [overload](decisions/overload.md): who is refused, and who goes first. **Partly superseded** by [one-measure](decisions/one-measure.md).
- [lost-machines](decisions/lost-machines.md): searches while machines are lost, slow or cold. **Partly superseded** by [one-measure](decisions/one-measure.md).
- [spreading](decisions/spreading.md): one budget for repeats, and homes dealt by rows. **Partly superseded** by [one-measure](decisions/one-measure.md).
- [homes](decisions/homes.md): dealing each segment a home. **Superseded** by [one-measure](decisions/one-measure.md).
- [peer-health](decisions/peer-health.md): one model of a peer's health. **Partly superseded** by [one-measure](decisions/one-measure.md).
- [gateway-speed](decisions/gateway-speed.md): the gateway under load.
- [large-results](decisions/large-results.md): reading one result through several gateways.
- [transport](decisions/transport.md): Asio in place of gRPC between nodes.
- [allocator](decisions/allocator.md): the server's allocator.

### Writing

- [loading](decisions/loading.md): loading in any order, in bounded memory.
- [load-cost](decisions/load-cost.md): what a load costs for each entry.
- [publishing-together](decisions/publishing-together.md): loads that share a commit.
- [live-run](decisions/live-run.md): appending and compaction.
- [small-appends](decisions/small-appends.md): what a small append and an idle node cost.
- [patient-writes](decisions/patient-writes.md): how long a write waits for a holder.
- [slow-leaders](decisions/slow-leaders.md): a slow leader, voter or gateway under the live writer.
- [snapshots](decisions/snapshots.md): snapshots that need no record.
- [many-runs](decisions/many-runs.md): 100,000 runs with 400 snapshots in use.
- [future-times](decisions/future-times.md): times in the future, and `trim`.
- [rounding](decisions/rounding.md): a load rounds only with consent.
- [which-event-is-which](decisions/which-event-is-which.md): an event is its run, number, saved time and key.
- [sets-of-numberings](decisions/sets-of-numberings.md): when two versions agree, how records are told apart, and what no rule can show.
- [saved-time](decisions/saved-time.md): the same rule without a key. **Partly superseded** by [which-event-is-which](decisions/which-event-is-which.md).
- [same-events](decisions/same-events.md): guessing whether a reprocessing has the same events. **Superseded** by [saved-time](decisions/saved-time.md).
- [deleting](decisions/deleting.md): deleting, expiring, owners and quotas.

### Files and the client

- [reading-files](decisions/reading-files.md): reading analysts' files.
- [no-meaning-from-prose](decisions/no-meaning-from-prose.md): three rules replace reading a file's comments.
- [units-by-rule](decisions/units-by-rule.md): units in comments, and the precision of times. **Partly superseded** by [no-meaning-from-prose](decisions/no-meaning-from-prose.md).
- [client-failover](decisions/client-failover.md): going on through another node.
- [one-position](decisions/one-position.md): how a watch or a stream goes on after a failure.
- [client-speed](decisions/client-speed.md): the client's speed.
- [fetch-speed](decisions/fetch-speed.md): a large fetch.
- [fetching-from-holders](decisions/fetching-from-holders.md): a large fetch asks the nodes that hold its records.
- [offline-cuts](decisions/offline-cuts.md): fetching from any table, and in parts.
- [raw-files-in-place](decisions/raw-files-in-place.md): records that stay in the site's files.

### Sharing and accounts

- [publishing](decisions/publishing.md): published results, searches and tables.
- [one-judge-of-batches](decisions/one-judge-of-batches.md): one function checks a live batch, and each refusal leaves a note.
- [guarded-commits](decisions/guarded-commits.md): no commit lands under rights that were taken away.
- [restrictions](decisions/restrictions.md): hiding a dataset.
- [second-site](decisions/second-site.md): export and import.
- [import-switch](decisions/import-switch.md): an import is all or nothing.
- [request-log](decisions/request-log.md): the log of requests, and monitoring.

### Storage and repair

- [storage-volumes](decisions/storage-volumes.md): volumes, the seal, and repair without a leader.
- [storage-coding](decisions/storage-coding.md): copies or Reed-Solomon.
- [storage-hedging](decisions/storage-hedging.md): reading past a slow node.
- [extents](decisions/extents.md): extents, recoding, and reads that respect a disk.
- [fewer-volumes](decisions/fewer-volumes.md): volumes and starts that grew with the nodes.
- [several-disks](decisions/several-disks.md): several disks in a node.
- [slow-disks](decisions/slow-disks.md): disks that are slow, but work.
- [altered-files](decisions/altered-files.md): files that change under a running node.
- [fencing](decisions/fencing.md): two processes as one node.
- [repair-brake](decisions/repair-brake.md): when repair should wait.
- [repair-between-searches](decisions/repair-between-searches.md): repair gives way to searches.
- [holding-a-node](decisions/holding-a-node.md): a planned reboot starts no repair.

### The catalog, restores and upgrades

- [catalog-client](decisions/catalog-client.md): talking to etcd.
- [etcd-faults](decisions/etcd-faults.md): living with the faults of etcd 3.4.16.
- [catalog-restarts](decisions/catalog-restarts.md): restarting members without losing commits. **Partly superseded** by [fencing-starts](decisions/fencing-starts.md).
- [fencing-starts](decisions/fencing-starts.md): a history that was given up can't start again.
- [relays](decisions/relays.md): only the voters follow etcd.
- [roll-call](decisions/roll-call.md): `latest` without the leader.
- [liveness-by-pings](decisions/liveness-by-pings.md): pings replace leases.
- [recovery](decisions/recovery.md): recovering a catalog from the disks.
- [witnesses](decisions/witnesses.md): a node that is unheard is not absent.
- [restores-always-ask](decisions/restores-always-ask.md): a restore always asks, and what comes later is salvage.
- [bounded-recovery](decisions/bounded-recovery.md): nothing in a recovery outgrows a limit.
- [restore-review](decisions/restore-review.md): nothing goes until an administrator agrees. **Partly superseded** by [restores-always-ask](decisions/restores-always-ask.md).
- [one-history](decisions/one-history.md): a restore never mixes two histories. **Partly superseded** by [restores-always-ask](decisions/restores-always-ask.md).
- [late-gaps](decisions/late-gaps.md): a late copy of a live run may have gaps.
- [releases](decisions/releases.md): two releases in one cluster.
- [old-programs](decisions/old-programs.md): what was kept for old programs, and what ends it.

### Tests and benchmarks

- [checking](decisions/checking.md): the reference, the fault harness and its checker.
- [quick-suite](decisions/quick-suite.md): a quicker suite.
- [synthetic-detector](decisions/synthetic-detector.md): a generator that can be entered at any second.
- [drawn-detectors](decisions/drawn-detectors.md): detectors that can't be tuned to.
- [drawn-benchmark](decisions/drawn-benchmark.md): drawing every search afresh.
- [wider-benchmark](decisions/wider-benchmark.md): more kinds of detector and analyst.
- [benchmark-peers](decisions/benchmark-peers.md): giving DuckDB, Polars and the loops their best.

## Measurements

### One machine

- [timed-0.10.0](measurements/timed-0.10.0.md): 0.10.0 beside 0.9.0, on drawn detectors, the mix and dear neighbours.
- [drawn-detectors-0.9.0](measurements/drawn-detectors-0.9.0.md): 0.9.0 beside 0.8.0, on drawn detectors of 100 million entries.
- [drawn-detectors-timed](measurements/drawn-detectors-timed.md): an earlier build, on six others. **Superseded** by [drawn-detectors-0.9.0](measurements/drawn-detectors-0.9.0.md).
- [peers-0.9.0](measurements/peers-0.9.0.md): 0.9.0 beside DuckDB and Polars, and its other outputs.
- [pipeline-timed](measurements/pipeline-timed.md): the pipeline beside 0.8.0.
- [performance-0.8.0](measurements/performance-0.8.0.md): the figures of 0.8.0. **Superseded** by [drawn-detectors-0.9.0](measurements/drawn-detectors-0.9.0.md).
- [timed-0.7.0](measurements/timed-0.7.0.md): 0.7.0 beside 0.6.2. **Never applied.**
- [index-timed](measurements/index-timed.md): the first skims of pairs beside 0.6.2. **Superseded** by [pipeline-timed](measurements/pipeline-timed.md).
- [cost-of-0.6](measurements/cost-of-0.6.md): what the fixes of 0.6.0 cost.
- [performance-0.5.0](measurements/performance-0.5.0.md): the figures of 0.5.0. **Partly superseded** by [drawn-detectors-0.9.0](measurements/drawn-detectors-0.9.0.md).
- [search-timings](measurements/search-timings.md): every timing of the search by sketches. **Superseded** by [pipeline-timed](measurements/pipeline-timed.md).
- [performance-0.3.0](measurements/performance-0.3.0.md): the figures of 0.3.0, with DuckDB, Polars, fetches and ingest. **Partly superseded** by [drawn-detectors-0.9.0](measurements/drawn-detectors-0.9.0.md).
- [baseline](measurements/baseline.md): the first commit that ran the main job.
- [catalog-timed](measurements/catalog-timed.md): the catalog with relays, on 120 nodes.
- [node-size](measurements/node-size.md): a node with ten years of catalog, and among 1,000 others.
- [counted-fetches](measurements/counted-fetches.md): fetches on modelled disks that seek.

### Real machines

- [where-the-time-goes](measurements/where-the-time-goes.md): each step at full size, beside its limit.
- [full-size-0.9.0](measurements/full-size-0.9.0.md): 96 billion entries on 499 machines.
- [full-size-first-try](measurements/full-size-first-try.md): the same on earlier builds, and twelve machines. **Partly superseded** by [full-size-0.9.0](measurements/full-size-0.9.0.md).
- [stand-in](measurements/stand-in.md): 6 TB of raw records on 320 machines.
- [raw-limits](measurements/raw-limits.md): fetches and appends at the disks' limits.
- [large-runs](measurements/large-runs.md): the catalog on hundreds of machines.
- [full-size](measurements/full-size.md): 95 billion entries. **Never applied.**
- [a-billion-entries](measurements/a-billion-entries.md): a billion entries on 240 machines. **Never applied.**
- [tail](measurements/tail.md): the p99 on hundreds of machines. **Superseded** by [where-the-time-goes](measurements/where-the-time-goes.md).
- [cluster-runs](measurements/cluster-runs.md): sketches on 12 and 240 machines. **Superseded** by [where-the-time-goes](measurements/where-the-time-goes.md).
- [scale](measurements/scale.md): from 7 nodes to 1,000, bottleneck by bottleneck. **Partly superseded** by [where-the-time-goes](measurements/where-the-time-goes.md).

### Checks of the promises

- [checking-0.9](measurements/checking-0.9.md): release 0.9.0.
- [second-look-at-0.9.0](measurements/second-look-at-0.9.0.md): restrictions, the second site and joined tables.
- [changed-fault-tests-0.9](measurements/changed-fault-tests-0.9.md): each fault test that changed for 0.9.0.
- [checking-0.8](measurements/checking-0.8.md): release 0.8.0.
- [checking-0.7](measurements/checking-0.7.md): release 0.7.0.
- [checking-0.6](measurements/checking-0.6.md): releases 0.6.1 and 0.6.2.
- [checking-0.5](measurements/checking-0.5.md): release 0.5.0, also on twelve machines.
- [checking-0.4](measurements/checking-0.4.md): release 0.4.0.
- [new-user](measurements/new-user.md): a new user's analysis.
- [testing-the-rules](measurements/testing-the-rules.md): the rules of 0.7.0 for files, times and events.
- [hundred-rates](measurements/hundred-rates.md): a hundred requests for rates, under inferred live time. **Superseded** by [live-time-by-declaration](decisions/live-time-by-declaration.md).
