# Bugs

Each entry says how a bug showed, its cause and its fix. A prefix such as `c1` is its number in that round's list. [Known issues](../../README.md#known-issues) has those that are open.

## Mended in 0.10.0

### Restores

[unfinished-epoch](unfinished-epoch.md), [recovery-of-many-datasets](recovery-of-many-datasets.md), [declare-lost-asks](declare-lost-asks.md), [lost-batches-recorded](lost-batches-recorded.md),
[recovery-counts-machines](recovery-counts-machines.md), [restore-drops-removed-tags](restore-drops-removed-tags.md), [review-calls-freed-data-lost](review-calls-freed-data-lost.md), [hold-during-review](hold-during-review.md),
[draft-in-the-backup](draft-in-the-backup.md), [drains-stop-the-recovery](drains-stop-the-recovery.md), [stopped-cluster-kept-out](stopped-cluster-kept-out.md),
[resumed-search-never-ends](resumed-search-never-ends.md), [late-reading-denies-its-commit](late-reading-denies-its-commit.md), [retired-founder-locks-itself-out](retired-founder-locks-itself-out.md)

### Writes

- [A batch that contradicted its run was acknowledged in a shared commit](shared-commit-skips-resend-check.md)
- [After a failed append, the client's guess of the next start was wrong](failed-appends-guessed-starts.md)
- [A delayed `vouch` covered a later renumbering](delayed-vouch.md)
- [A refused batch came back in a restore](refused-batch-returns.md)
- [A repair under way went on yielding after a second failure](repair-yields-at-no-tolerance.md)
- [A reprocessing crashed nodes on recorded time that was not there](reprocessing-reads-missing-time.md)
- [A saved write ended in an input error](saved-write-is-refused.md)
- [A trim did not take back an empty batch](trim-leaves-wrong-watermark.md)
- [A run that was loaded with `saved_time` refused its own file](loaded-saved-time.md)
- [`runs --lost` missed a friend's earlier additions](losses-of-earlier-parts.md)
- [A pack of an unchanged run was never freed](pack-of-unchanged-run.md)
- [Recorded time of over 292 years came out negative](recorded-time-over-292-years.md)

### Found by the suite and the benchmarks

- [A reprocessing on slow disks ended with "no progress"](silent-reads-of-saved-versions.md)
- [The analysts' processes were killed at 7 GB](clients-of-7-gb.md)
- [Voters asked for the lead with no fault](idle-bids-for-the-lead.md)
- [A test with a false clock counted real pauses](false-clock-counts-real-pauses.md)

### Many users and datasets

- [One owner's idle uploads stopped all loads](b94-idle-loads.md)
- [Calls cost more with every run and dataset](b95-b96-costs-of-many.md)

### Live time: tables and cuts

[table-shuts-out-a-module](table-shuts-out-a-module.md), [same-part-in-other-words](same-part-in-other-words.md), [odd-cells-that-escaped](odd-cells-that-escaped.md), [calibration-run-makes-outages](calibration-run-makes-outages.md)

- [A count covered more time than its live time](b03-count-beyond-live-time.md)
- [A table's fallback doubled a rate](b14-fallback-for-table.md)
- [A cell of 0 also took out a table's NaN time](b15-zero-cell-gates-nan.md)
- [A named table lost its gate](b16-named-table.md)
- [A calibration switched the alarm off](b17-calibration-stops-alarm.md)
- [A map's NaN hours stayed live](b18-map-of-nan.md)
- [A gain of 0 stayed live in two clauses](b19-zero-gain-in-two-clauses.md)
- [A gain of 0 stayed live across two cuts](b20-zero-gain-across-cuts.md)
- [Negative energies doubled a rate](b21-negative-energies.md)
- [Under shifts, a gate by module was tried at the wrong time](b22-shifted-gate-by-module.md)
- [`efficiency` freed a near of a like name](b23-efficiency-frees-other-near.md)
- [A near's name halved a live time](b24-name-of-a-near.md)
- [A run of null scores had a rate of 0](b25-run-of-null-scores.md)
- [A dead tagger in a veto's sum went unnoticed](dead-tagger-in-a-sum.md)

### Live time: volumes, gaps and errors

[long-veto-blinds-volume-check](long-veto-blinds-volume-check.md), [volume-check-pools-runs](volume-check-pools-runs.md), [tag-dropped-from-volume-sample](tag-dropped-from-volume-sample.md), [error-ignores-third-event](error-ignores-third-event.md),
[thin-sample-misses-burst](thin-sample-misses-burst.md), [source-within-a-run](source-within-a-run.md), [scope-hides-dead-gain](scope-hides-dead-gain.md), [least-dt-pools-runs](least-dt-pools-runs.md),
[sound-entry-ends-watch](sound-entry-ends-watch.md), [quotient-against-a-column](quotient-against-a-column.md)

- [Probes filled a volume that the pairs did not](b26-volume-not-filled.md)
- [Live time was that of one `dt`](b28-live-time-of-one-dt.md)
- [In a burst, a rate's `error` was a sixth of its spread](b29-error-in-a-burst.md)
- [The advised `longest_gap` hid a busy part's trips](b27-one-gap-limit.md)
- [An `off` entry that could never hold took nothing out](b30-entry-matches-nothing.md)
- [A reprocessing could reach beyond the recorded time](b31-events-beyond-recorded-time.md)

### Which event is which

[scores-of-an-old-numbering](scores-of-an-old-numbering.md), [skipped-times-refuse-scores](skipped-times-refuse-scores.md), [rank-taken-for-a-swap](rank-taken-for-a-swap.md),
[expiry-revives-unchecked-link](expiry-revives-unchecked-link.md), [pointer-with-and-without-digest](pointer-with-and-without-digest.md), [vouch-through-an-old-node](vouch-through-an-old-node.md), [vouch-joins-earlier-versions](vouch-joins-earlier-versions.md), [record-of-an-old-numbering](record-of-an-old-numbering.md),
[own-crc-in-a-reprocessing](own-crc-in-a-reprocessing.md), [restore-forgets-numberings](restore-forgets-numberings.md), [key-from-the-rows-order](key-from-the-rows-order.md), [returning-event-loses-record](returning-event-loses-record.md), [own-crc-behind-a-header](own-crc-behind-a-header.md),
[times-after-two-steps](times-after-two-steps.md), [reused-number-and-lost-index](reused-number-and-lost-index.md), [vouch-exit-status](vouch-exit-status.md)

### Searches

- [`pick = "closest"` ranked times as floats](b38-closest-rounds.md)
- [More large integers became floats](large-integers-as-floats.md)
- [Quotients of a time were followed by their text](quotients-followed-by-text.md)
- [A start of 0 left out negative times](b39-open-start.md)
- [Narrow bins of time filled unevenly](b40-uneven-bins.md)
- [A resumed search reported too few entries](b41-resumed-entries.md)
- [`!` negated all that followed](negation-takes-too-much.md)
- [A range in a list, and a mask beside a bool, were taken](range-and-bool-slips.md)
- [A sweep of rates counted pairs outside the recorded time](sweep-counts-unrecorded-time.md)
- [A sweep over a veto's window understated the error](sweep-understates-error.md)
- [`why` refused arithmetic on a near's columns](b48-why-with-sums.md)
- [A run without members needed their columns](b49-columns-outside-scopes.md)

### Overload

[dear-searches-shut-the-door](dear-searches-shut-the-door.md)

### The client

- [A watch lost a late pair in an outage](b42-watch-loses-late-pairs.md)
- [A watch kept the reach of an old `include`](b43-watch-rereads-files.md)
- [A second loop over a failed stream ended normally](b44-stream-ends-after-error.md)
- [A dropped batch's time was live](b45-dropped-batch-is-live.md)
- [After several failed appends, a left-out batch's time was live](failed-appends-leave-live-time.md)
- [A batch that was sent again with a mended `until` lost its time](mended-append-loses-its-time.md)
- [Scripts aborted or hung at exit after DuckDB's `limit`](b46-exit-after-duckdb-limit.md)
- [Ctrl-C under DuckDB did nothing](b47-ctrl-c-under-duckdb.md)
- [`save` stopped at 100 million rows](b50-save-stops-at-limit.md)
- [Pickled parts fetched a record twice](b52-pickled-parts.md)
- [The C++ example exited with 0 on a full disk](b53-example-ignores-full-disk.md)
- [A replaced good-run list still cut](replaced-good-run-list.md)
- [A table's new file lost its key](new-table-file-loses-key.md)
- [A sweep's value was torn apart in a table's edges](sweep-tears-value-in-edges.md)
- [Two arguments did not mean what they said](arguments-silently-ignored.md)
- [A watch lagged by an old outage](watch-lags-by-old-outage.md)
- [A sweep and a comparison could not be saved](answered-but-not-saved.md)
- [What `final_until` and a watch can't cover](n16-what-a-watch-cant-see.md)

### Files

[units-that-readers-hid](units-that-readers-hid.md), [origins-and-zones-passed-over](origins-and-zones-passed-over.md), [fill-of-a-table](fill-of-a-table.md), [cut-after-a-separator](cut-after-a-separator.md), [pairs-across-a-leap-second](pairs-across-a-leap-second.md), [testers-finds-in-files](testers-finds-in-files.md)

### Raw files in place

[sound-web-servers-refused](sound-web-servers-refused.md), [places-as-tools-write-them](places-as-tools-write-them.md)

### Rights

[published-comparison-holds-one-side](published-comparison-holds-one-side.md), [made-from-a-restricted-result](made-from-a-restricted-result.md), [outputs-forgot-their-sources](outputs-forgot-their-sources.md), [delayed-revert-and-add-user](delayed-revert-and-add-user.md), [published-sweep-reads-local-file](published-sweep-reads-local-file.md), [commit-under-old-rights](commit-under-old-rights.md), [unpublished-content-stays](unpublished-content-stays.md), [rights-without-memo](rights-without-memo.md), [new-account-sees-old-requests](new-account-sees-old-requests.md), [removed-node-stays-connected](removed-node-stays-connected.md)

### The second site

[unfinished-import](unfinished-import.md), [export-keeps-lost-batches](export-keeps-lost-batches.md), [exports-that-no-import-took](exports-that-no-import-took.md),
[import-asks-every-dataset](import-asks-every-dataset.md), [salvage-of-an-import](salvage-of-an-import.md), [older-export-republishes](older-export-republishes.md)

[import-friend-tag-lacks-values](import-friend-tag-lacks-values.md), [import-of-older-export](import-of-older-export.md), [import-reverts-to-deleted-run](import-reverts-to-deleted-run.md),
[import-forgotten-in-restore](import-forgotten-in-restore.md), [import-believes-messages](import-believes-messages.md), [import-opens-friend](import-opens-friend.md),
[import-acts-out-history](import-acts-out-history.md), [malformed-result-stops-export](malformed-result-stops-export.md), [export-folders-on-servers](export-folders-on-servers.md)

### Requests at the limits

[wide-quantity-fills-nodes](wide-quantity-fills-nodes.md), [open-searches-fill-gateway](open-searches-fill-gateway.md), [rates-by-many-parts](rates-by-many-parts.md), [planning-cubic-in-columns](planning-cubic-in-columns.md), [planning-nested-lengths](planning-nested-lengths.md), [seventeenth-fetch](seventeenth-fetch.md)

### The suite

- [`SimulationOnSeveralDisks.KeepsThePromises` failed now and then under TSan](several-disks-under-tsan.md)

## In today's mechanisms

### Tests and the harness

[classes-with-one-name](classes-with-one-name.md),
[bloat-test-gave-up](bloat-test-gave-up.md), [harness-live-time-refusal](harness-live-time-refusal.md), [planted-edge-bug-spins](planted-edge-bug-spins.md),
[power-cut-test-lag](power-cut-test-lag.md), [rebalancing-test-by-chance](rebalancing-test-by-chance.md), [restore-trial-without-verdict](restore-trial-without-verdict.md),
[rot-records-harness](rot-records-harness.md), [sanitizer-tests-weakened](sanitizer-tests-weakened.md), [stale-plants](stale-plants.md),
[suite-fills-the-disk](suite-fills-the-disk.md), [t1-conversion-test](t1-conversion-test.md), [t2-t7-flaky-catalog-tests](t2-t7-flaky-catalog-tests.md),
[t8-recovery-test-weakened](t8-recovery-test-weakened.md), [tests-that-race](tests-that-race.md), [whole-suite](whole-suite.md)

### Restores and recovery

[final-errors-across-a-restore](final-errors-across-a-restore.md),
[backup-cut-short](backup-cut-short.md), [backup-ends-nodes](backup-ends-nodes.md), [c6-rotten-backup](c6-rotten-backup.md),
[dead-node-never-joined](dead-node-never-joined.md), [drain-during-recovery](drain-during-recovery.md), [false-other-way](false-other-way.md),
[files-agreed-unseen](files-agreed-unseen.md), [finalise-during-recovery](finalise-during-recovery.md), [full-disk-forgets-label](full-disk-forgets-label.md),
[k27-restore-brings-users-back](k27-restore-brings-users-back.md), [late-disk-revives-freed-stripes](late-disk-revives-freed-stripes.md), [late-disks-compacted](late-disks-compacted.md),
[late-disks-node-removal](late-disks-node-removal.md), [late-disks-recoded](late-disks-recoded.md), [late-disks-user-removal](late-disks-user-removal.md),
[late-doubt-agreed-unseen](late-doubt-agreed-unseen.md), [late-load-reclaimed](late-load-reclaimed.md), [lost-heir-of-expired](lost-heir-of-expired.md),
[lost-id-within-later-batch](lost-id-within-later-batch.md), [lost-packs-look-inherited](lost-packs-look-inherited.md), [lost-stripe-costs-volume](lost-stripe-costs-volume.md),
[many-takeovers-before-restore](many-takeovers-before-restore.md), [missed-node-reviewed-again](missed-node-reviewed-again.md), [mixed-restore-reopens-review](mixed-restore-reopens-review.md),
[old-disk-after-second-restore](old-disk-after-second-restore.md), [old-disk-holds-up-restore](old-disk-holds-up-restore.md), [old-disks-drop-tag](old-disks-drop-tag.md),
[old-disks-hide-writes](old-disks-hide-writes.md), [old-node-0-undoes-finalise](old-node-0-undoes-finalise.md), [r1-holders-gone](r1-holders-gone.md),
[r2-old-node-list](r2-old-node-list.md), [r3-repair-takes-slots](r3-repair-takes-slots.md), [r4-disk-lost-in-recovery](r4-disk-lost-in-recovery.md),
[r5-restore-after-write-off](r5-restore-after-write-off.md), [r6-disks-put-back](r6-disks-put-back.md), [r7-batch-sent-twice](r7-batch-sent-twice.md),
[r8-second-restore](r8-second-restore.md), [r9-recovery-starts-over](r9-recovery-starts-over.md), [r10-three-old-disks](r10-three-old-disks.md),
[r11-append-names-unnoted-load](r11-append-names-unnoted-load.md), [r12-large-note](r12-large-note.md), [r13-restore-finalises](r13-restore-finalises.md),
[r14-restore-undoes-finalise](r14-restore-undoes-finalise.md), [recovery-rests-after-a-wait](recovery-rests-after-a-wait.md), [refused-batch-comes-back](refused-batch-comes-back.md),
[removed-node-not-awaited](removed-node-not-awaited.md), [reprocess-across-restore](reprocess-across-restore.md), [restore-before-first-write](restore-before-first-write.md),
[restore-breaks-inheritance](restore-breaks-inheritance.md), [restore-forgets-inherited-packs](restore-forgets-inherited-packs.md), [restore-forgets-packs](restore-forgets-packs.md),
[restore-prefers-one-stale-copy](restore-prefers-one-stale-copy.md), [restore-ranked-by-clock](restore-ranked-by-clock.md), [restore-unretires-key](restore-unretires-key.md),
[restore-waits-for-removed-node](restore-waits-for-removed-node.md), [restore-widens-volumes](restore-widens-volumes.md), [retire-waits-for-file-review](retire-waits-for-file-review.md),
[retry-across-restore](retry-across-restore.md), [review-hangs-on-unready-node](review-hangs-on-unready-node.md), [review-says-unreadable](review-says-unreadable.md),
[second-survey-drops-doubt](second-survey-drops-doubt.md), [shared-epoch-next-restore](shared-epoch-next-restore.md), [t5-late-disk-unreviewed](t5-late-disk-unreviewed.md),
[taken-back-node-locked-out](taken-back-node-locked-out.md), [true-disks-after-old-images](true-disks-after-old-images.md), [upgrade-shows-restore-again](upgrade-shows-restore-again.md),
[user-removed-in-recovery](user-removed-in-recovery.md), [woken-voter-stalls-restore](woken-voter-stalls-restore.md)

### The catalog, accounts and upgrades

[assumptions](assumptions.md), [c1-diverged-member](c1-diverged-member.md), [c2-rot-decides-commits](c2-rot-decides-commits.md),
[c3-old-node-list](c3-old-node-list.md), [c7-init-replaces-keys](c7-init-replaces-keys.md), [c8-declare-lost-running-nodes](c8-declare-lost-running-nodes.md),
[c11-crowded-restart](c11-crowded-restart.md), [c12-retired-keys](c12-retired-keys.md), [c13-cut-off-node](c13-cut-off-node.md),
[c14-idle-uploads](c14-idle-uploads.md), [c15-refused-setting-kept](c15-refused-setting-kept.md), [c16-member-panics](c16-member-panics.md),
[catalog-stale-directory](catalog-stale-directory.md), [clock-behind-certificates](clock-behind-certificates.md), [cold-start-without-two](cold-start-without-two.md),
[deleted-catalog-log-counts](deleted-catalog-log-counts.md), [etcd-3.5-never-ran](etcd-3.5-never-ran.md), [grouped-commits-on-full-catalog](grouped-commits-on-full-catalog.md),
[hung-retired-node](hung-retired-node.md), [late-node-two-rotten](late-node-two-rotten.md), [late-removal-revokes-key](late-removal-revokes-key.md),
[leads-in-the-catalog](leads-in-the-catalog.md), [lost-voters-not-fenced](lost-voters-not-fenced.md), [lost-voters-outrank](lost-voters-outrank.md),
[lost-voters-start-alone](lost-voters-start-alone.md), [metrics-port-clash](metrics-port-clash.md), [open-connections-to-etcd](open-connections-to-etcd.md),
[removed-node-keeps-vote](removed-node-keeps-vote.md), [removed-users-write-commits](removed-users-write-commits.md), [retiring-again-keeps-key](retiring-again-keeps-key.md),
[second-catalog](second-catalog.md), [slow-disk-cold-start](slow-disk-cold-start.md), [staggered-power-cut](staggered-power-cut.md),
[status-hides-deadlock](status-hides-deadlock.md), [status-misnames-releases](status-misnames-releases.md), [t6-upgrade-stall](t6-upgrade-stall.md),
[two-names-for-a-machine](two-names-for-a-machine.md), [two-rotten-voters-cold-start](two-rotten-voters-cold-start.md), [two-voters-err-alike](two-voters-err-alike.md),
[user-removal-waits-for-retired-node](user-removal-waits-for-retired-node.md), [voters-share-machines](voters-share-machines.md), [votes-gather](votes-gather.md)

### Storage, repair and deleting

[cut-frame-comes-back](cut-frame-comes-back.md), [data-mounted-twice](data-mounted-twice.md), [disk-path-not-utf8](disk-path-not-utf8.md),
[drain-counts-nodes](drain-counts-nodes.md), [drain-of-a-node-that-is-down](drain-of-a-node-that-is-down.md), [drained-before-first-look](drained-before-first-look.md),
[expire-beyond-report](expire-beyond-report.md), [failed-lookup-kept](failed-lookup-kept.md), [fourth-copies-fill-disks](fourth-copies-fill-disks.md),
[k24-own-slow-disk](k24-own-slow-disk.md), [last-spare-retired](last-spare-retired.md), [leads-in-operations](leads-in-operations.md),
[quota-after-delete](quota-after-delete.md), [quota-in-flight](quota-in-flight.md), [quota-miscounts](quota-miscounts.md),
[repair-starves-searches](repair-starves-searches.md), [retiring-disk-after-restart](retiring-disk-after-restart.md), [s1-s2-departed-holders](s1-s2-departed-holders.md),
[s3-shared-machines](s3-shared-machines.md), [s4-scattered-rot](s4-scattered-rot.md), [s5-mounted-twice](s5-mounted-twice.md),
[s6-wait-after-disk-change](s6-wait-after-disk-change.md), [s7-replaced-disk](s7-replaced-disk.md), [s8-drain-after-write-off](s8-drain-after-write-off.md),
[s9-spare-copy](s9-spare-copy.md), [s10-one-stripe](s10-one-stripe.md), [s11-hung-syncs](s11-hung-syncs.md),
[s12-added-disk](s12-added-disk.md), [s13-old-machine](s13-old-machine.md), [s14-read-only-disk](s14-read-only-disk.md),
[s15-fourth-copy](s15-fourth-copy.md), [s16-racks](s16-racks.md), [s17-long-times](s17-long-times.md),
[slow-clock-expires](slow-clock-expires.md), [t4-retiring-disks](t4-retiring-disks.md), [wait-gives-up-racks-ignored](wait-gives-up-racks-ignored.md),
[written-off-disk-never-retires](written-off-disk-never-retires.md)

### Friends

[cancelled-comparison-answers](cancelled-comparison-answers.md),
[additions-list-their-square](additions-list-their-square.md), [correction-drops-friends-values](correction-drops-friends-values.md), [example-resumes-without-friends](example-resumes-without-friends.md),
[friends-follow-events](friends-follow-events.md), [friends-tag](friends-tag.md), [friends-tag-loses-its-hold](friends-tag-loses-its-hold.md),
[friends-types](friends-types.md), [leads-in-friends](leads-in-friends.md), [saved-sweep-of-friends](saved-sweep-of-friends.md),
[wide-friends](wide-friends.md), [written-off-friend](written-off-friend.md)

### Live time and rates

[long-window-error](long-window-error.md), [near-cut-taken-for-a-tag](near-cut-taken-for-a-tag.md), [q2-rates-memory](q2-rates-memory.md),
[q4-sweep-volume](q4-sweep-volume.md), [q10-fiducial-cut-on-pair](q10-fiducial-cut-on-pair.md), [q12-table-zero-by-place](q12-table-zero-by-place.md),
[q13-dt-and-run-cuts](q13-dt-and-run-cuts.md), [q14-many-intervals](q14-many-intervals.md), [q15-rates-by-run-and-per](q15-rates-by-run-and-per.md),
[q17-error-with-pick-all](q17-error-with-pick-all.md), [q18-rates-by-and-modules](q18-rates-by-and-modules.md), [rates-by-names](rates-by-names.md),
[rates-refuse-pair-names](rates-refuse-pair-names.md), [short-run-refuses-intervals](short-run-refuses-intervals.md), [sweep-on-and-off-time](sweep-on-and-off-time.md),
[table-shuts-but-counted-live](table-shuts-but-counted-live.md), [time-correction-keeps-live-time](time-correction-keeps-live-time.md), [trim-hides-few-events](trim-hides-few-events.md)

### Overload, slow machines and the network

[allocator-settings](allocator-settings.md), [c4-requests-fill-memory](c4-requests-fill-memory.md), [c5-list-of-objects](c5-list-of-objects.md),
[c10-uploads-pass-budgets](c10-uploads-pass-budgets.md), [collapse](collapse.md), [copied-requests](copied-requests.md),
[fetch-flood](fetch-flood.md), [fetch-outlasts-timeout](fetch-outlasts-timeout.md), [fetch-races-itself](fetch-races-itself.md),
[k16-budgets-exceed-machine](k16-budgets-exceed-machine.md), [k19-cold-spares](k19-cold-spares.md), [k23-slow-fetches](k23-slow-fetches.md),
[k28-one-tls-key](k28-one-tls-key.md), [large-batch-resets-port](large-batch-resets-port.md), [load-stays-with-stuck-gateway](load-stays-with-stuck-gateway.md),
[lone-upload-reset](lone-upload-reset.md), [lost-call-excused](lost-call-excused.md), [overload-collapse](overload-collapse.md),
[pauses-double-the-patience](pauses-double-the-patience.md), [rack-stalls-fetch](rack-stalls-fetch.md), [runs-memory](runs-memory.md),
[search-during-restart](search-during-restart.md), [slow-link-loads-and-searches](slow-link-loads-and-searches.md), [slow-link-races-itself](slow-link-races-itself.md),
[slow-loads](slow-loads.md), [slow-spell-holds-slow-node](slow-spell-holds-slow-node.md), [small-batch-ends-slow-spell](small-batch-ends-slow-spell.md),
[stalled-reader-blocks-runs](stalled-reader-blocks-runs.md), [stalls](stalls.md), [two-silent-gateways](two-silent-gateways.md),
[w22-slow-link](w22-slow-link.md), [w24-long-call-fails-over](w24-long-call-fails-over.md), [w25-long-trim](w25-long-trim.md),
[w26-search-on-hung-disks](w26-search-on-hung-disks.md), [wide-searches](wide-searches.md)

### Files, units and tables

[advice-without-leap-seconds](advice-without-leap-seconds.md), [append-of-cut-csv](append-of-cut-csv.md), [awkward-masked-slice](awkward-masked-slice.md),
[c9-whole-decimals](c9-whole-decimals.md), [comment-after-header](comment-after-header.md), [csv-decimal-wraps](csv-decimal-wraps.md),
[csv-decimals-misrounded](csv-decimals-misrounded.md), [csv-rows-twice](csv-rows-twice.md), [date-in-set](date-in-set.md),
[f1-empty-waveform](f1-empty-waveform.md), [f2-spaced-columns](f2-spaced-columns.md), [f3-python-columns](f3-python-columns.md),
[f4-dict-of-series](f4-dict-of-series.md), [f9-table-heading-unit](f9-table-heading-unit.md), [f10-joined-files](f10-joined-files.md),
[f11-hdf5-attributes](f11-hdf5-attributes.md), [f12-hdf5-bit-mask](f12-hdf5-bit-mask.md), [f13-set-not-exact](f13-set-not-exact.md),
[f14-known-file-gaps](f14-known-file-gaps.md), [f15-file-replaced](f15-file-replaced.md), [f16-rntuple-late-array](f16-rntuple-late-array.md),
[f17-rntuple-checksum](f17-rntuple-checksum.md), [f18-small-file-slips](f18-small-file-slips.md), [f22-unfinished-files](f22-unfinished-files.md),
[f24-separator-in-text](f24-separator-in-text.md), [flight-refuses-table-keys](flight-refuses-table-keys.md), [hdf5-attribute-case](hdf5-attribute-case.md),
[hdf5-origin-unchecked](hdf5-origin-unchecked.md), [hdf5-table-attributes](hdf5-table-attributes.md), [int-hides-float-times](int-hides-float-times.md),
[leads-in-files](leads-in-files.md), [long-decimals-refused](long-decimals-refused.md), [longer-names-taken-for-edges](longer-names-taken-for-edges.md),
[n1-infinite-edges](n1-infinite-edges.md), [ordinary-inputs-refused](ordinary-inputs-refused.md), [origins-swapped](origins-swapped.md),
[pandas-bytes-cut](pandas-bytes-cut.md), [q9-inexact-tables](q9-inexact-tables.md), [q20-edges-in-centimetres](q20-edges-in-centimetres.md),
[range-displaces-run](range-displaces-run.md), [round-numbers-from-r](round-numbers-from-r.md), [saved-table-forgets-column](saved-table-forgets-column.md),
[series-in-order-refused](series-in-order-refused.md), [set-rounds-its-inputs](set-rounds-its-inputs.md), [silent-slips](silent-slips.md),
[slow-gateway-misses-unit](slow-gateway-misses-unit.md), [small-slips-of-loads](small-slips-of-loads.md), [stated-units-still-ignored](stated-units-still-ignored.md),
[table-file-drops-what-it-states](table-file-drops-what-it-states.md), [table-values-by-position](table-values-by-position.md), [table-values-from-polars](table-values-from-polars.md),
[table-values-through-a-float](table-values-through-a-float.md), [table-with-start-time](table-with-start-time.md), [time-units](time-units.md),
[units-of-whole-tables](units-of-whole-tables.md), [untyped-nulls-round](untyped-nulls-round.md), [unused-float-coarsens-time](unused-float-coarsens-time.md),
[unwritten-hdf5-values](unwritten-hdf5-values.md), [users-words-torn](users-words-torn.md), [valid-files-now-refused](valid-files-now-refused.md),
[w13-several-files](w13-several-files.md)

### Searches

[by-a-class](by-a-class.md), [close-shifts](close-shifts.md), [date-in-a-cut](date-in-a-cut.md),
[day-numbers-as-times](day-numbers-as-times.md), [floor-of-infinity](floor-of-infinity.md), [k6-reversed-window](k6-reversed-window.md),
[list-of-large-integers](list-of-large-integers.md), [merge-mixes-up-histograms](merge-mixes-up-histograms.md), [missing-run-beside-list](missing-run-beside-list.md),
[nested-looks-memory](nested-looks-memory.md), [null-conditions](null-conditions.md), [q1-class-chain](q1-class-chain.md),
[q3-sweep-shifted-time](q3-sweep-shifted-time.md), [q5-sweep-values](q5-sweep-values.md), [q6-key-check-after-compaction](q6-key-check-after-compaction.md),
[q7-keys-unchecked](q7-keys-unchecked.md), [q8-compaction-changes-reach](q8-compaction-changes-reach.md), [q19-large-integer-bins](q19-large-integer-bins.md),
[q22-sweep-copies](q22-sweep-copies.md), [q23-tables-by-classes](q23-tables-by-classes.md), [q26-prompt-table](q26-prompt-table.md),
[q27-valid-analysis-refused](q27-valid-analysis-refused.md), [rounding-check-misses-pair-terms](rounding-check-misses-pair-terms.md), [silent-defaults](silent-defaults.md),
[slips-in-times](slips-in-times.md), [sweep-parentheses-tags](sweep-parentheses-tags.md), [sweep-planning-outlasts-cancel](sweep-planning-outlasts-cancel.md),
[time-less-int64-rounds](time-less-int64-rounds.md), [valid-calls-fail](valid-calls-fail.md), [where-of-bools-spreads-null](where-of-bools-spreads-null.md),
[why-forms-every-pair](why-forms-every-pair.md), [why-outside-scope](why-outside-scope.md), [wide-third-events](wide-third-events.md)

### Writes

[conflict-though-saved](conflict-though-saved.md), [cpp-writer-fenced](cpp-writer-fenced.md), [drift-correction-refused](drift-correction-refused.md),
[fast-writer-lockout](fast-writer-lockout.md), [iterator-copy-changes-records](iterator-copy-changes-records.md), [moved-edge-drops-records](moved-edge-drops-records.md),
[partly-null-raw](partly-null-raw.md), [refused-trim-closes-run](refused-trim-closes-run.md), [remembered-fast-clocks](remembered-fast-clocks.md),
[repeated-append-of-lazy-columns](repeated-append-of-lazy-columns.md), [resend-with-another-since](resend-with-another-since.md), [reused-request](reused-request.md),
[rows-after-the-end-marker](rows-after-the-end-marker.md), [short-steps-into-the-future](short-steps-into-the-future.md), [split-load-says-nothing-changed](split-load-says-nothing-changed.md),
[submit-after-refusal](submit-after-refusal.md), [trimmed-run-lost-index](trimmed-run-lost-index.md), [w1-own-crc](w1-own-crc.md),
[w2-column-name-not-utf8](w2-column-name-not-utf8.md), [w3-second-try-overwrites](w3-second-try-overwrites.md), [w4-timed-out-write-lands-late](w4-timed-out-write-lands-late.md),
[w5-repeated-iterator](w5-repeated-iterator.md), [w6-failed-append-reads-on](w6-failed-append-reads-on.md), [w7-inherits-lost-records](w7-inherits-lost-records.md),
[w10-w11-anothers-snapshot](w10-w11-anothers-snapshot.md), [w12-live-goes-to-wrong-run](w12-live-goes-to-wrong-run.md), [w15-refused-trim-closes-run](w15-refused-trim-closes-run.md),
[w16-submit-starves](w16-submit-starves.md), [w17-cancelled-submit](w17-cancelled-submit.md), [w18-wide-load-memory](w18-wide-load-memory.md),
[w19-late-open-run](w19-late-open-run.md), [w20-fast-clock](w20-fast-clock.md)

### The client and the protocol

[imports-fence-each-other](imports-fence-each-other.md),
[awkward-nulls-of-a-part](awkward-nulls-of-a-part.md), [changed-search-spoils-result](changed-search-spoils-result.md), [exports-and-users-names](exports-and-users-names.md),
[f5-options-not-narrowing](f5-options-not-narrowing.md), [f6-shared-search](f6-shared-search.md), [f7-saved-origin](f7-saved-origin.md),
[f8-saved-options](f8-saved-options.md), [f19-compare-clock](f19-compare-clock.md), [f20-compare-rounds](f20-compare-rounds.md),
[f21-histogram-variances](f21-histogram-variances.md), [f23-sweep-hides-denial](f23-sweep-hides-denial.md), [fetch-from-comparison](fetch-from-comparison.md),
[fetch-of-padded-columns](fetch-of-padded-columns.md), [fetch-overwrites-input](fetch-overwrites-input.md), [filter-repeated-index](filter-repeated-index.md),
[filter-sorted-index](filter-sorted-index.md), [flaws-in-the-clients-fixes](flaws-in-the-clients-fixes.md), [full-disk-oserror](full-disk-oserror.md),
[joined-results-lose-members](joined-results-lose-members.md), [joined-results-lose-records](joined-results-lose-records.md), [joined-results-share-an-event](joined-results-share-an-event.md),
[k25-exit-outside-linux](k25-exit-outside-linux.md), [leads-in-the-client](leads-in-the-client.md), [n2-add-user-through](n2-add-user-through.md),
[pdf-on-a-full-disk](pdf-on-a-full-disk.md), [repeated-options](repeated-options.md), [request-keys-ignored](request-keys-ignored.md),
[runs-crashes](runs-crashes.md), [saved-sweep-of-float32](saved-sweep-of-float32.md), [saved-sweep-options](saved-sweep-options.md),
[scaled-histograms](scaled-histograms.md), [socket-scan-per-thread](socket-scan-per-thread.md), [w8-resumed-fetch](w8-resumed-fetch.md),
[w9-own-crc-fetch-guard](w9-own-crc-fetch-guard.md), [w21-crash-at-exit](w21-crash-at-exit.md), [w23-ctrl-c](w23-ctrl-c.md),
[watch-after-trim](watch-after-trim.md), [watch-misses-changes](watch-misses-changes.md), [watch-scope-of-both](watch-scope-of-both.md)

## In mechanisms that are gone

### Inferred live time

Replaced by [live-time-by-declaration](../decisions/live-time-by-declaration.md).

[advised-parts-circle](advised-parts-circle.md), [allowances-spoil-rows](allowances-spoil-rows.md), [changing-cut-still-live](changing-cut-still-live.md),
[cut-shuts-time](cut-shuts-time.md), [dead-tagger-in-a-weaker-run](dead-tagger-in-a-weaker-run.md), [dead-tagger-or-no-beam](dead-tagger-or-no-beam.md),
[efficiency-frees-vetoes](efficiency-frees-vetoes.md), [friends-integers-in-live-time](friends-integers-in-live-time.md), [live-time-judged-in-silence](live-time-judged-in-silence.md),
[live-time-refused-too-much](live-time-refused-too-much.md), [live-time-samples-unbudgeted](live-time-samples-unbudgeted.md), [map-shuts-place](map-shuts-place.md),
[max-silence-hides-trips](max-silence-hides-trips.md), [modules-hide-each-other](modules-hide-each-other.md), [q11-barren-run](q11-barren-run.md),
[q16-module-in-another-volume](q16-module-in-another-volume.md), [quiet-stretch-refused](quiet-stretch-refused.md), [repeated-trips-stay-live](repeated-trips-stay-live.md),
[shut-between-samples](shut-between-samples.md), [shut-part-unnoticed](shut-part-unnoticed.md), [silent-clauses](silent-clauses.md),
[silent-tagger](silent-tagger.md), [table-shuts-a-part](table-shuts-a-part.md), [thinned-place](thinned-place.md),
[trigger-taken-for-a-module](trigger-taken-for-a-module.md)

### Guessing from a file's prose

Replaced by [no-meaning-from-prose](../decisions/no-meaning-from-prose.md).

[advice-changes-right-steps](advice-changes-right-steps.md), [comment-about-something-else](comment-about-something-else.md), [comment-unit-after-in](comment-unit-after-in.md),
[csv-units-row](csv-units-row.md), [remarks-taken-for-units](remarks-taken-for-units.md), [run-list-titles](run-list-titles.md),
[step-contradicts-unit](step-contradicts-unit.md), [units-in-words](units-in-words.md), [valid-tables-and-titles-refused](valid-tables-and-titles-refused.md)

### Guessing which event is which

Replaced by [which-event-is-which](../decisions/which-event-is-which.md).

[close-events-trade-records](close-events-trade-records.md), [friends-refused-or-misled-by-old-steps](friends-refused-or-misled-by-old-steps.md), [neighbour-column-refused](neighbour-column-refused.md),
[renumbered-by-energy](renumbered-by-energy.md), [reprocessing-widens-declared-time](reprocessing-widens-declared-time.md), [slip-check-on-stand-ins](slip-check-on-stand-ins.md),
[slip-with-gaps-in-numbers](slip-with-gaps-in-numbers.md), [ties-by-row-order](ties-by-row-order.md), [trades-pass](trades-pass.md),
[w14-slip-in-even-times](w14-slip-in-even-times.md)

### Late writes that were applied in place

Replaced by [restores-always-ask](../decisions/restores-always-ask.md).

[affirmed-run-forgotten](affirmed-run-forgotten.md), [late-affirmation-blocks-own-past](late-affirmation-blocks-own-past.md), [late-batch-in-two-datasets](late-batch-in-two-datasets.md),
[late-batches-blocked-by-stand-in](late-batches-blocked-by-stand-in.md), [late-deletion-is-undone](late-deletion-is-undone.md), [late-events-counted-only](late-events-counted-only.md),
[late-friend-on-other-events](late-friend-on-other-events.md), [late-gap-changes-ids](late-gap-changes-ids.md), [late-ids-after-earlier-stand-in](late-ids-after-earlier-stand-in.md),
[late-older-epoch-wins](late-older-epoch-wins.md), [late-records-same-checksums](late-records-same-checksums.md), [late-runs-behind-live-run](late-runs-behind-live-run.md),
[late-versions-skipped](late-versions-skipped.md), [late-writes-misjudged](late-writes-misjudged.md), [restart-forgets-run-in-the-way](restart-forgets-run-in-the-way.md),
[third-restore-never-ends](third-restore-never-ends.md)

### Sketches, and the two old engines

Replaced by [pipeline](../decisions/pipeline.md).

[q21-tiny-positions](q21-tiny-positions.md), [q24-long-window-cliff](q24-long-window-cliff.md), [q25-mixed-types](q25-mixed-types.md)

### Fitting a clock's ticks

Replaced by [rounding](../decisions/rounding.md).

[bins-of-one-tick](bins-of-one-tick.md), [later-batch-changes-histogram](later-batch-changes-histogram.md)

### Running beside 0.7.0 and earlier

Replaced by [old-programs](../decisions/old-programs.md).

[friends-beside-0.7.0](friends-beside-0.7.0.md), [going-back-keeps-revocation](going-back-keeps-revocation.md), [releases-mix-live-time](releases-mix-live-time.md),
[taken-back-slow-upgrade](taken-back-slow-upgrade.md)
