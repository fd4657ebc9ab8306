# Bugs

Each file says how a bug was found, its cause, its fix and its test. [Some causes were shared](../README.md#causes-that-bugs-shared).

## Open

These are [the known issues](../../README.md#known-issues).

- [restore-forgets-a-watcher-that-is-away](restore-forgets-a-watcher-that-is-away.md)
- [second-coverage-is-not-awaited](second-coverage-is-not-awaited.md)
- [plain-contradictions-still-pass](plain-contradictions-still-pass.md)
- [javascript-client-commits-past-the-end](javascript-client-commits-past-the-end.md)
- [old-mirror-gives-a-timeline-other-offsets](old-mirror-gives-a-timeline-other-offsets.md)
- [refused-consumer-is-told-a-wrong-end](refused-consumer-is-told-a-wrong-end.md)
- [only-the-coverage-has-the-receipt](only-the-coverage-has-the-receipt.md)
- [late-chip-spoils-a-receiptless-join](late-chip-spoils-a-receiptless-join.md)
- [watcher-once-started-twice-is-never-replaced](watcher-once-started-twice-is-never-replaced.md)
- [stranger-moves-an-anonymous-group](stranger-moves-an-anonymous-group.md)
- [backlog-reaches-many-subscribers-late](backlog-reaches-many-subscribers-late.md)
- [stock-consumer-waits-for-a-frozen-node](stock-consumer-waits-for-a-frozen-node.md)
- [java-consumer-sometimes-waits-for-a-frozen-node](java-consumer-sometimes-waits-for-a-frozen-node.md)
- [round-robin-member-waits-for-a-frozen-node](round-robin-member-waits-for-a-frozen-node.md)
- [refused-fetch-sends-kafka-python-to-the-frozen-node](refused-fetch-sends-kafka-python-to-the-frozen-node.md)
- [consumer-cut-from-a-live-node-waits](consumer-cut-from-a-live-node-waits.md)
- [kafka-gets-no-turn-among-http-replays](kafka-gets-no-turn-among-http-replays.md)
- [flooding-group-delays-the-others](flooding-group-delays-the-others.md)
- [slow-outward-link-starves-stock-readers](slow-outward-link-starves-stock-readers.md)
- [old-mirror-refuses-a-pinned-digest](old-mirror-refuses-a-pinned-digest.md)
- [latest-schema-cannot-read-old-alerts](latest-schema-cannot-read-old-alerts.md)
- [schema-text-gives-the-old-rise-rate](schema-text-gives-the-old-rise-rate.md)
- [lone-node-stopped-saving](lone-node-stopped-saving.md)
- [node-vanished-in-backup](node-vanished-in-backup.md)

## Closed, with a limit that stays

Each file says why no fix can go further.

- [damage-that-leaves-a-sound-file](damage-that-leaves-a-sound-file.md)
- [damaged-gzip-saved-short](damaged-gzip-saved-short.md)
- [guard-cannot-see-an-old-log-after-reboots](guard-cannot-see-an-old-log-after-reboots.md)
- [lost-exposures-still-streamed](lost-exposures-still-streamed.md)
- [mirror-first-start-on-a-full-disk](mirror-first-start-on-a-full-disk.md)
- [old-file-resent-with-other-alerts](old-file-resent-with-other-alerts.md)
- [one-dead-and-one-rebooted-wait](one-dead-and-one-rebooted-wait.md)
- [watcher-holds-the-queue](watcher-holds-the-queue.md)

## Closed

### Alerts, matching and limits

- [deep-field-costs-grow-with-visits](deep-field-costs-grow-with-visits.md)
- [edited-header-schema-breaks-fastavro](edited-header-schema-breaks-fastavro.md)
- [older-column-loses-its-name](older-column-loses-its-name.md)
- [a-lost-exposures-withdrawal-hit-its-successor](a-lost-exposures-withdrawal-hit-its-successor.md)
- [chain-outlives-the-overlay](chain-outlives-the-overlay.md)
- [cut-at-a-new-recipe-drops-the-last-block](cut-at-a-new-recipe-drops-the-last-block.md)
- [dense-field-kills-every-leader](dense-field-kills-every-leader.md)
- [forbearance-keeps-a-stuttering-leader](forbearance-keeps-a-stuttering-leader.md)
- [leader-cut-on-one-port-keeps-the-lead](leader-cut-on-one-port-keeps-the-lead.md)
- [listen-refuses-beside-a-dated-file](listen-refuses-beside-a-dated-file.md)
- [lone-owner-is-never-blamed](lone-owner-is-never-blamed.md)
- [matching-memory-wait](matching-memory-wait.md)
- [mirror-keeps-level-after-going-back](mirror-keeps-level-after-going-back.md)
- [mirror-takes-level-from-another-cluster](mirror-takes-level-from-another-cluster.md)
- [mixed-screening-outlasts-the-upgrade](mixed-screening-outlasts-the-upgrade.md)
- [old-chip-with-a-receipt-is-not-compared](old-chip-with-a-receipt-is-not-compared.md)
- [old-recipe-resent-with-other-bytes](old-recipe-resent-with-other-bytes.md)
- [orders-after-a-loss-overflow-a-receipt](orders-after-a-loss-overflow-a-receipt.md)
- [outbursts-count-only-primary-alerts](outbursts-count-only-primary-alerts.md)
- [owner-within-its-grace-slows-a-backlog](owner-within-its-grace-slows-a-backlog.md)
- [pipeline-sized-by-the-leader](pipeline-sized-by-the-leader.md)
- [receipt-lowers-the-recipe](receipt-lowers-the-recipe.md)
- [receipt-recipe-unchecked](receipt-recipe-unchecked.md)
- [release-2-coverage-resent-with-other-alerts](release-2-coverage-resent-with-other-alerts.md)
- [resend-jumps-past-the-earlier-release-check](resend-jumps-past-the-earlier-release-check.md)
- [resend-without-receipt-changes-bytes](resend-without-receipt-changes-bytes.md)
- [rise-rate-from-a-twin](rise-rate-from-a-twin.md)
- [scs-gives-other-last-digits](scs-gives-other-last-digits.md)
- [send-window-starves-late-brokers](send-window-starves-late-brokers.md)
- [several-chips-without-a-column-saved-as-one](several-chips-without-a-column-saved-as-one.md)
- [skipped-row-of-another-chip-leaves-limits](skipped-row-of-another-chip-leaves-limits.md)
- [swapped-sky-file-changes-limits](swapped-sky-file-changes-limits.md)
- [upload-of-coverage-alone-gives-false-limits](upload-of-coverage-alone-gives-false-limits.md)
- [wide-chip-blocks-all-alerts](wide-chip-blocks-all-alerts.md)
- [withdrawals-lapse-after-loss](withdrawals-lapse-after-loss.md)

### Backups, restores, loads and exports

- [earlier-release-replaces-a-later-backup](earlier-release-replaces-a-later-backup.md)
- [sound-backup-refused-after-topics-are-remade](sound-backup-refused-after-topics-are-remade.md)
- [backup-of-release-1-gives-a-stack-trace](backup-of-release-1-gives-a-stack-trace.md)
- [export-loaded-with-a-declared-time](export-loaded-with-a-declared-time.md)
- [export-loads-back-without-withdrawals](export-loads-back-without-withdrawals.md)
- [export-moves-old-columns](export-moves-old-columns.md)
- [export-reloaded-loses-coverage](export-reloaded-loses-coverage.md)
- [grid-loaded-majority-cannot-begin](grid-loaded-majority-cannot-begin.md)
- [incremental-backup-fails-as-lost-history](incremental-backup-fails-as-lost-history.md)
- [interrupted-restore-starts-empty](interrupted-restore-starts-empty.md)
- [last-lost-ends-incremental-backups](last-lost-ends-incremental-backups.md)
- [late-restore-withdraws-another-exposure](late-restore-withdraws-another-exposure.md)
- [load-on-a-node-outside-the-map-never-moves](load-on-a-node-outside-the-map-never-moves.md)
- [loads-with-unlike-node-lists](loads-with-unlike-node-lists.md)
- [loads-with-unlike-replicas-pass-the-check](loads-with-unlike-replicas-pass-the-check.md)
- [old-backup-drops-waiting-orders](old-backup-drops-waiting-orders.md)
- [old-node-joins-restored-cluster](old-node-joins-restored-cluster.md)
- [raised-replicas-delete-a-load](raised-replicas-delete-a-load.md)
- [refused-restore-locks-out-the-old-release](refused-restore-locks-out-the-old-release.md)
- [release-1-backup-restore](release-1-backup-restore.md)
- [remove-node-frees-an-unstarted-loaded-node](remove-node-frees-an-unstarted-loaded-node.md)
- [removed-address-cannot-be-added-after-a-restore](removed-address-cannot-be-added-after-a-restore.md)
- [replan-refused-after-remove-node](replan-refused-after-remove-node.md)
- [restore-beside-a-running-node](restore-beside-a-running-node.md)
- [restore-by-settings-beside-a-running-node](restore-by-settings-beside-a-running-node.md)
- [restore-cannot-be-run-again](restore-cannot-be-run-again.md)
- [restore-counts-no-detections](restore-counts-no-detections.md)
- [restore-fills-a-plan](restore-fills-a-plan.md)
- [restore-forgets-added-node](restore-forgets-added-node.md)
- [unacknowledged-upload-counted-as-late](unacknowledged-upload-counted-as-late.md)
- [kafka-skips-after-a-forgotten-timeline](kafka-skips-after-a-forgotten-timeline.md)
- [second-restore-forgets-the-first](second-restore-forgets-the-first.md)
- [restore-founder-drops-others-loss-records](restore-founder-drops-others-loss-records.md)
- [restore-founder-drops-others-waiting-orders](restore-founder-drops-others-waiting-orders.md)
- [restore-from-read-only-image-fails](restore-from-read-only-image-fails.md)
- [restore-hides-one-replica-of-a-grown-cluster](restore-hides-one-replica-of-a-grown-cluster.md)
- [restore-into-used-cluster](restore-into-used-cluster.md)
- [restore-note-check-fails-open](restore-note-check-fails-open.md)
- [restore-silences-promise-alarm](restore-silences-promise-alarm.md)
- [restore-without-replan-after-a-reboot](restore-without-replan-after-a-reboot.md)
- [restored-majority-cannot-begin](restored-majority-cannot-begin.md)
- [resumed-backup-seals-damage](resumed-backup-seals-damage.md)
- [rsync-copy-of-a-backup-cannot-be-restored](rsync-copy-of-a-backup-cannot-be-restored.md)
- [second-load-replaces-the-first](second-load-replaces-the-first.md)
- [stuck-restore-advises-go-on](stuck-restore-advises-go-on.md)
- [upgrade-deletes-a-load-of-3-0-0](upgrade-deletes-a-load-of-3-0-0.md)
- [backup-drops-a-declaration-its-source-lacks](backup-drops-a-declaration-its-source-lacks.md)
- [daily-backup-ends-the-way-back-to-4.1](daily-backup-ends-the-way-back-to-4.1.md)
- [export-with-a-gap-is-not-loaded](export-with-a-gap-is-not-loaded.md)
- [loaded-export-loses-missing-chips](loaded-export-loses-missing-chips.md)
- [mirror-without-a-catalog-gives-no-backup](mirror-without-a-catalog-gives-no-backup.md)
- [promoted-plan-cannot-be-replanned](promoted-plan-cannot-be-replanned.md)

### Clients

- [lost-nodes-readers-all-move-to-the-next](lost-nodes-readers-all-move-to-the-next.md)
- [cone-needs-a-new-server](cone-needs-a-new-server.md)
- [java-next-alerts-drops-alerts-on-an-outage](java-next-alerts-drops-alerts-on-an-outage.md)
- [light-curve-ids-in-pandas](light-curve-ids-in-pandas.md)
- [listen-gives-no-position-before-its-first-alert](listen-gives-no-position-before-its-first-alert.md)
- [listen-out-ends-at-a-declaration-without-a-position](listen-out-ends-at-a-declaration-without-a-position.md)
- [listen-stopped-in-an-outage-gives-no-position](listen-stopped-in-an-outage-gives-no-position.md)
- [position-file-stays-empty-and-skips](position-file-stays-empty-and-skips.md)
- [position-not-synced-after-a-quick-exposure](position-not-synced-after-a-quick-exposure.md)
- [python-batch-recipe-skips-alerts-when-read-again](python-batch-recipe-skips-alerts-when-read-again.md)
- [python-batches-abort-at-exit](python-batches-abort-at-exit.md)
- [python-cone-takes-its-own-pages-for-stale](python-cone-takes-its-own-pages-for-stale.md)
- [python-drops-a-remark-on-units](python-drops-a-remark-on-units.md)
- [python-local-trusts-the-old-folder](python-local-trusts-the-old-folder.md)
- [python-look-ups-after-fork-swap-answers](python-look-ups-after-fork-swap-answers.md)
- [python-look-ups-hide-a-stale-mirror](python-look-ups-hide-a-stale-mirror.md)
- [python-missing-names](python-missing-names.md)
- [python-order-or-mask-lost](python-order-or-mask-lost.md)
- [python-row-without-a-position-shifts-matches](python-row-without-a-position-shifts-matches.md)
- [python-rows-by-position](python-rows-by-position.md)
- [python-stream-ends-cleanly-after-an-error](python-stream-ends-cleanly-after-an-error.md)
- [python-tables-that-3.0.0-read-now-fail](python-tables-that-3.0.0-read-now-fail.md)
- [python-time-scale-dropped](python-time-scale-dropped.md)
- [python-units-dropped](python-units-dropped.md)
- [python-watchlist-misread-in-silence](python-watchlist-misread-in-silence.md)
- [python-wide-stream-never-ends](python-wide-stream-never-ends.md)
- [python-wide-table](python-wide-table.md)
- [read-in-parts-drops-an-exclude-iterator](read-in-parts-drops-an-exclude-iterator.md)
- [read-in-parts-ends-short-on-a-mirror](read-in-parts-ends-short-on-a-mirror.md)
- [trickle-unnoticed-when-exposures-fit-a-block](trickle-unnoticed-when-exposures-fit-a-block.md)

### Kafka

- [batching-consumer-gets-32-kib-a-poll](batching-consumer-gets-32-kib-a-poll.md)
- [consumer-behind-starves-at-the-replay-limit](consumer-behind-starves-at-the-replay-limit.md)
- [consumer-dies-as-the-coordinator-closes](consumer-dies-as-the-coordinator-closes.md)
- [dead-consumers-refusal-misleads-its-neighbours](dead-consumers-refusal-misleads-its-neighbours.md)
- [end-offsets-are-old-after-a-restore](end-offsets-are-old-after-a-restore.md)
- [fetch-that-outlasts-its-timeout-never-ends](fetch-that-outlasts-its-timeout-never-ends.md)
- [forgotten-group-still-skips](forgotten-group-still-skips.md)
- [program-that-starts-itself-skips-after-a-restore](program-that-starts-itself-skips-after-a-restore.md)
- [rounded-stand-in-skips-exposures](rounded-stand-in-skips-exposures.md)
- [seeking-consumers-hold-up-a-node](seeking-consumers-hold-up-a-node.md)
- [offset-query-fails-as-partitions-move](offset-query-fails-as-partitions-move.md)
- [pattern-subscriptions-stop-coordinators](pattern-subscriptions-stop-coordinators.md)
- [classic-group-waits-under-each-leader](classic-group-waits-under-each-leader.md)
- [mirror-topic-keeps-lost-columns](mirror-topic-keeps-lost-columns.md)
- [new-topic-called-unknown](new-topic-called-unknown.md)
- [every-node-counts-the-past](every-node-counts-the-past.md)
- [kafka-far-take-over-outlasts-leaders](kafka-far-take-over-outlasts-leaders.md)
- [kafka-halts-for-an-operator](kafka-halts-for-an-operator.md)
- [kafka-loss-before-the-upgrade-unseen](kafka-loss-before-the-upgrade-unseen.md)
- [kafka-silent-broker-outlasts-take-over](kafka-silent-broker-outlasts-take-over.md)
- [kafka-tombstone-stops-the-publisher](kafka-tombstone-stops-the-publisher.md)
- [kafka-unfit-mirror-promises-take-over](kafka-unfit-mirror-promises-take-over.md)
- [broker-cut-from-controller-stops-and-repeats](broker-cut-from-controller-stops-and-repeats.md)
- [broker-power-cut-skips-alerts](broker-power-cut-skips-alerts.md)
- [broker-power-cut-stops-kafka-for-good](broker-power-cut-stops-kafka-for-good.md)
- [deleted-positions-topic-comes-back-unreplicated](deleted-positions-topic-comes-back-unreplicated.md)
- [deleted-topic-is-remade-and-written-to](deleted-topic-is-remade-and-written-to.md)
- [kafka-alerts-past-the-digest-unchecked](kafka-alerts-past-the-digest-unchecked.md)
- [kafka-column-named-like-a-band](kafka-column-named-like-a-band.md)
- [kafka-consumer-skips-alerts-while-registry-node-is-down](kafka-consumer-skips-alerts-while-registry-node-is-down.md)
- [kafka-copied-mirror-folder-repeats-alerts](kafka-copied-mirror-folder-repeats-alerts.md)
- [kafka-cure-kills-every-leader](kafka-cure-kills-every-leader.md)
- [kafka-dead-standby-stops-a-sound-publisher](kafka-dead-standby-stops-a-sound-publisher.md)
- [kafka-deleted-positions-halt-on-stock-brokers](kafka-deleted-positions-halt-on-stock-brokers.md)
- [kafka-expired-batch-holds-the-writer](kafka-expired-batch-holds-the-writer.md)
- [kafka-filter-change-during-a-resend-rewrites-the-past](kafka-filter-change-during-a-resend-rewrites-the-past.md)
- [kafka-filter-change-gap](kafka-filter-change-gap.md)
- [kafka-foreign-avro-taken-for-an-alert](kafka-foreign-avro-taken-for-an-alert.md)
- [kafka-gap-unseen-on-an-unsynced-topic](kafka-gap-unseen-on-an-unsynced-topic.md)
- [kafka-guard-stalls-without-topic-ids](kafka-guard-stalls-without-topic-ids.md)
- [kafka-guide-consumer-skips-an-alert](kafka-guide-consumer-skips-an-alert.md)
- [kafka-held-topic-never-retried-beside-an-undeclared-column](kafka-held-topic-never-retried-beside-an-undeclared-column.md)
- [kafka-lagging-broker-taken-for-a-deletion](kafka-lagging-broker-taken-for-a-deletion.md)
- [kafka-lost-position-repeats](kafka-lost-position-repeats.md)
- [kafka-new-reading-halts-a-sound-topic](kafka-new-reading-halts-a-sound-topic.md)
- [kafka-old-end-repeats-batch](kafka-old-end-repeats-batch.md)
- [kafka-old-loss-unseen](kafka-old-loss-unseen.md)
- [kafka-one-topics-wait-holds-all](kafka-one-topics-wait-holds-all.md)
- [kafka-quota-starves-the-writer](kafka-quota-starves-the-writer.md)
- [kafka-raised-kafka-from-forgets-a-known-filter](kafka-raised-kafka-from-forgets-a-known-filter.md)
- [kafka-resend-reads-4.0-filters-anew](kafka-resend-reads-4.0-filters-anew.md)
- [kafka-restored-brokers-loss-unseen](kafka-restored-brokers-loss-unseen.md)
- [kafka-second-change-of-filter-leaves-topic-halted](kafka-second-change-of-filter-leaves-topic-halted.md)
- [kafka-settings-checked-only-at-take-over](kafka-settings-checked-only-at-take-over.md)
- [kafka-snapshot-forgets-a-change-of-filter](kafka-snapshot-forgets-a-change-of-filter.md)
- [kafka-snapshot-from-before-an-unknown-filter-is-resent-by-todays](kafka-snapshot-from-before-an-unknown-filter-is-resent-by-todays.md)
- [kafka-sound-alerts-topic-that-began-later-halts-at-the-upgrade](kafka-sound-alerts-topic-that-began-later-halts-at-the-upgrade.md)
- [kafka-spare-id-escapes-the-fence](kafka-spare-id-escapes-the-fence.md)
- [kafka-standby-stays-halted-after-the-column-is-declared](kafka-standby-stays-halted-after-the-column-is-declared.md)
- [kafka-stuck-for-good-after-brokers-power-cut](kafka-stuck-for-good-after-brokers-power-cut.md)
- [kafka-take-over-of-large-alerts-ends-the-leader](kafka-take-over-of-large-alerts-ends-the-leader.md)
- [kafka-take-over-pays-round-trips-by-the-partition](kafka-take-over-pays-round-trips-by-the-partition.md)
- [kafka-topics-without-ids-share-one-filter](kafka-topics-without-ids-share-one-filter.md)
- [kafka-unclean-election-under-a-running-publisher](kafka-unclean-election-under-a-running-publisher.md)
- [kafka-whole-comparison-begins-wrongly](kafka-whole-comparison-begins-wrongly.md)
- [leader-blamed-for-a-lost-file](leader-blamed-for-a-lost-file.md)
- [leader-cut-from-brokers-stops-kafka](leader-cut-from-brokers-stops-kafka.md)
- [leader-that-is-behind-stops-kafka](leader-that-is-behind-stops-kafka.md)
- [mid-upgrade-snapshot-loses-kafka-alerts](mid-upgrade-snapshot-loses-kafka-alerts.md)
- [mirror-planned-stop-repeats-kafka-alerts](mirror-planned-stop-repeats-kafka-alerts.md)
- [old-cluster-takes-its-topics-back](old-cluster-takes-its-topics-back.md)
- [old-leader-halts-kafka-in-upgrade](old-leader-halts-kafka-in-upgrade.md)
- [one-large-alert-halts-all-topics](one-large-alert-halts-all-topics.md)
- [release-1-topic-refused-after-restore](release-1-topic-refused-after-restore.md)
- [remove-node-of-the-leader-repeats-kafka-alerts](remove-node-of-the-leader-repeats-kafka-alerts.md)
- [restore-before-kafka-from-halts-kafka](restore-before-kafka-from-halts-kafka.md)
- [restore-moves-kafka-port](restore-moves-kafka-port.md)
- [restore-passes-the-kafka-handover](restore-passes-the-kafka-handover.md)
- [stuck-kafka-id-multiplies-the-next-outage](stuck-kafka-id-multiplies-the-next-outage.md)
- [two-surveys-share-a-topic](two-surveys-share-a-topic.md)
- [typing-error-in-kafka-topics-passes](typing-error-in-kafka-topics-passes.md)
- [unshared-topic](unshared-topic.md)
- [upgraded-positions-topic-does-not-sync](upgraded-positions-topic-does-not-sync.md)
- [anonymous-patterns-fill-every-logins-store](anonymous-patterns-fill-every-logins-store.md)
- [full-disk-stops-a-nodes-partitions](full-disk-stops-a-nodes-partitions.md)
- [full-disk-stops-kafka-partitions](full-disk-stops-kafka-partitions.md)
- [full-login-refuses-its-groups](full-login-refuses-its-groups.md)
- [group-behind-at-the-backup-skips](group-behind-at-the-backup-skips.md)
- [group-remove-denies-its-group](group-remove-denies-its-group.md)
- [handover-skips-a-mirrors-consumer](handover-skips-a-mirrors-consumer.md)
- [json-topic-with-own-columns-never-answers](json-topic-with-own-columns-never-answers.md)
- [json-topic-with-own-columns-stops-nodes](json-topic-with-own-columns-stops-nodes.md)
- [kafka-python-never-reads-a-new-topic](kafka-python-never-reads-a-new-topic.md)
- [kafka-waits-for-its-counts](kafka-waits-for-its-counts.md)
- [large-group-never-forms](large-group-never-forms.md)
- [listing-many-topics-stops-node](listing-many-topics-stops-node.md)
- [mirrormaker-stops-at-a-large-alert](mirrormaker-stops-at-a-large-alert.md)
- [mirrors-handover-gives-one-offset-two-alerts](mirrors-handover-gives-one-offset-two-alerts.md)
- [new-protocol-consumer-dies-at-a-restore](new-protocol-consumer-dies-at-a-restore.md)
- [offset-past-the-end-skips-a-new-surveys-alerts](offset-past-the-end-skips-a-new-surveys-alerts.md)
- [one-wide-commit-stalls-other-logins-groups](one-wide-commit-stalls-other-logins-groups.md)
- [pattern-misses-a-new-topic](pattern-misses-a-new-topic.md)
- [promoting-an-upgraded-mirror-passes-the-handover](promoting-an-upgraded-mirror-passes-the-handover.md)
- [reading-all-commits-stops-node](reading-all-commits-stops-node.md)
- [remade-topic-reuses-offsets](remade-topic-reuses-offsets.md)
- [removed-group-still-makes-a-topic](removed-group-still-makes-a-topic.md)
- [restore-asks-for-the-handover-it-was-given](restore-asks-for-the-handover-it-was-given.md)
- [rewound-mirror-of-4.1-keeps-its-old-offsets](rewound-mirror-of-4.1-keeps-its-old-offsets.md)
- [rounded-commit-holds-a-batch-job-for-ever](rounded-commit-holds-a-batch-job-for-ever.md)
- [second-restore-under-a-slow-clock](second-restore-under-a-slow-clock.md)
- [seek-by-time-throws-on-notices](seek-by-time-throws-on-notices.md)
- [slower-clock-stalls-a-group](slower-clock-stalls-a-group.md)
- [stand-in-skips-the-first-notice](stand-in-skips-the-first-notice.md)
- [stock-consumer-skips-after-a-restore](stock-consumer-skips-after-a-restore.md)
- [topic-churn-refuses-uploads](topic-churn-refuses-uploads.md)
- [topic-misses-new-exposures-after-a-fork](topic-misses-new-exposures-after-a-fork.md)
- [wide-topic-of-long-histories-stops-node](wide-topic-of-long-histories-stops-node.md)
- [wrong-clock-expires-commits](wrong-clock-expires-commits.md)
- [stand-in-stops-librdkafkas-commits](stand-in-stops-librdkafkas-commits.md)

### The log, its voters and `go-on`

- [false-alarms-delay-a-real-failover](false-alarms-delay-a-real-failover.md)
- [closing-raft-hangs](closing-raft-hangs.md)
- [cut-off-leader-keeps-fencing-its-successor](cut-off-leader-keeps-fencing-its-successor.md)
- [elections-after-a-bad-spell](elections-after-a-bad-spell.md)
- [first-node-never-rejoins](first-node-never-rejoins.md)
- [go-on-counts-a-shortened-log-as-whole](go-on-counts-a-shortened-log-as-whole.md)
- [go-on-drops-last-lost-after-its-wait](go-on-drops-last-lost-after-its-wait.md)
- [go-on-given-twice](go-on-given-twice.md)
- [go-on-in-a-mixed-cluster-refuses-without](go-on-in-a-mixed-cluster-refuses-without.md)
- [go-on-is-rough](go-on-is-rough.md)
- [go-on-lets-a-half-refilled-founder-lead-alone](go-on-lets-a-half-refilled-founder-lead-alone.md)
- [go-on-passes-over-a-starting-voter](go-on-passes-over-a-starting-voter.md)
- [go-on-passes-over-a-voter-hung-before-it-listens](go-on-passes-over-a-voter-hung-before-it-listens.md)
- [go-on-passes-over-an-unreadable-log](go-on-passes-over-an-unreadable-log.md)
- [go-on-refuses-and-goes-on](go-on-refuses-and-goes-on.md)
- [go-on-sticks-in-a-grown-cluster](go-on-sticks-in-a-grown-cluster.md)
- [grown-cluster-split-brain](grown-cluster-split-brain.md)
- [leader-exits-after-failed-sync](leader-exits-after-failed-sync.md)
- [leader-nobody-can-call-stops-cluster](leader-nobody-can-call-stops-cluster.md)
- [leader-that-cannot-call-out-never-publishes](leader-that-cannot-call-out-never-publishes.md)
- [leader-that-cannot-match-keeps-the-lead](leader-that-cannot-match-keeps-the-lead.md)
- [leader-that-hears-no-replica-keeps-the-lead](leader-that-hears-no-replica-keeps-the-lead.md)
- [leader-that-trickles-keeps-the-lead](leader-that-trickles-keeps-the-lead.md)
- [leader-too-small-for-a-field-keeps-the-lead](leader-too-small-for-a-field-keeps-the-lead.md)
- [leader-with-hung-reads-fails-old-reads-everywhere](leader-with-hung-reads-fails-old-reads-everywhere.md)
- [leader-with-hung-reads-stalls-a-backlog](leader-with-hung-reads-stalls-a-backlog.md)
- [leader-with-slow-outward-link-keeps-the-lead](leader-with-slow-outward-link-keeps-the-lead.md)
- [leader-with-slow-uplink-never-publishes](leader-with-slow-uplink-never-publishes.md)
- [leaving-voter-with-the-longest-log-blocks-elections](leaving-voter-with-the-longest-log-blocks-elections.md)
- [lent-vote-forgets-its-term](lent-vote-forgets-its-term.md)
- [lent-vote-hides-a-higher-term](lent-vote-hides-a-higher-term.md)
- [log-loses-majority-before-the-tiles](log-loses-majority-before-the-tiles.md)
- [lone-voter-forgets-its-rivals](lone-voter-forgets-its-rivals.md)
- [lone-voter-forgets-rivals-after-a-disk-error](lone-voter-forgets-rivals-after-a-disk-error.md)
- [lone-voter-waits-for-a-removed-node](lone-voter-waits-for-a-removed-node.md)
- [lowered-memory-stops-each-leader](lowered-memory-stops-each-leader.md)
- [new-leader-forgets-least-memory](new-leader-forgets-least-memory.md)
- [new-voters-outside-the-log-show-reachable](new-voters-outside-the-log-show-reachable.md)
- [newcomer-stays-mute](newcomer-stays-mute.md)
- [old-copy-of-first-node-leads-alone](old-copy-of-first-node-leads-alone.md)
- [old-go-on-taken-for-a-new-loss](old-go-on-taken-for-a-new-loss.md)
- [one-node-answers-as-two-voters](one-node-answers-as-two-voters.md)
- [only-upload-gets-200](only-upload-gets-200.md)
- [own-copy-keeps-a-voter-out](own-copy-keeps-a-voter-out.md)
- [passing-read-error-makes-a-rival](passing-read-error-makes-a-rival.md)
- [ratis-truncates-a-set-aside-segment](ratis-truncates-a-set-aside-segment.md)
- [read-errors-on-leader-stop-all-alerts](read-errors-on-leader-stop-all-alerts.md)
- [refilled-voter-with-lone-log-never-votes](refilled-voter-with-lone-log-never-votes.md)
- [remove-node-gives-votes-to-dead-nodes](remove-node-gives-votes-to-dead-nodes.md)
- [rested-voters-leave-a-sick-leader-in-place](rested-voters-leave-a-sick-leader-in-place.md)
- [running-newcomer-stays-mute-after-its-promotion](running-newcomer-stays-mute-after-its-promotion.md)
- [site-loss-unexplained-lag](site-loss-unexplained-lag.md)
- [slow-needed-voter-misses-the-minute](slow-needed-voter-misses-the-minute.md)
- [stale-mark-loses-exposure](stale-mark-loses-exposure.md)
- [status-all-well-before-the-votes-have-moved](status-all-well-before-the-votes-have-moved.md)
- [status-well-before-votes-move](status-well-before-votes-move.md)
- [stopping-leader-picks-heir-outside-the-log](stopping-leader-picks-heir-outside-the-log.md)
- [two-go-ons-share-a-term](two-go-ons-share-a-term.md)
- [voter-that-missed-a-change-never-votes](voter-that-missed-a-change-never-votes.md)
- [votes-stay-in-one-zone](votes-stay-in-one-zone.md)
- [late-upload-misnames-a-groups-file](late-upload-misnames-a-groups-file.md)
- [lost-decision-at-a-home-without-a-voter](lost-decision-at-a-home-without-a-voter.md)
- [regiven-withdrawals-split-a-receipts-bundle](regiven-withdrawals-split-a-receipts-bundle.md)
- [resend-cannot-send-what-go-on-cut](resend-cannot-send-what-go-on-cut.md)
- [rival-gets-425-without-the-wait](rival-gets-425-without-the-wait.md)
- [rolled-back-node-without-a-vote-ignores-calls](rolled-back-node-without-a-vote-ignores-calls.md)
- [rolled-back-voter-ignores-calls](rolled-back-voter-ignores-calls.md)
- [rolled-back-voter-leads-again](rolled-back-voter-leads-again.md)
- [upgrade-forgets-that-ids-are-lost](upgrade-forgets-that-ids-are-lost.md)

### Mirrors, relays and promotion

- [an-upstream-that-had-just-begun-was-hedged](an-upstream-that-had-just-begun-was-hedged.md)
- [backup-of-a-mirror-without-its-tail](backup-of-a-mirror-without-its-tail.md)
- [copy-stays-with-trickling-upstream](copy-stays-with-trickling-upstream.md)
- [damaged-mirror-cannot-be-rewound](damaged-mirror-cannot-be-rewound.md)
- [damaged-register-page-stops-a-rewind](damaged-register-page-stops-a-rewind.md)
- [far-mirror-falls-behind](far-mirror-falls-behind.md)
- [first-copy-lists-a-page-a-second](first-copy-lists-a-page-a-second.md)
- [killing-a-dead-mirror-hangs](killing-a-dead-mirror-hangs.md)
- [lost-column-returns-from-a-stale-mirror](lost-column-returns-from-a-stale-mirror.md)
- [mirror-denies-a-new-column](mirror-denies-a-new-column.md)
- [mirror-ends-on-large-exposure](mirror-ends-on-large-exposure.md)
- [mirror-false-409](mirror-false-409.md)
- [mirror-light-curves-drop-objects-while-shards-differ](mirror-light-curves-drop-objects-while-shards-differ.md)
- [mirror-lists-both-reasons](mirror-lists-both-reasons.md)
- [mirror-long-csv-has-no-as-of](mirror-long-csv-has-no-as-of.md)
- [mirror-pair-never-ready](mirror-pair-never-ready.md)
- [mirror-past-the-slack-does-not-catch-up](mirror-past-the-slack-does-not-catch-up.md)
- [mirror-refuses-a-new-column](mirror-refuses-a-new-column.md)
- [mirror-stuck-on-swapped-file](mirror-stuck-on-swapped-file.md)
- [mirror-takes-another-historys-orders](mirror-takes-another-historys-orders.md)
- [mirror-trusts-what-it-cannot-read](mirror-trusts-what-it-cannot-read.md)
- [mirror-without-outlook-drops-columns](mirror-without-outlook-drops-columns.md)
- [mirror-without-tail-cannot-be-rewound](mirror-without-tail-cannot-be-rewound.md)
- [mirror-without-tail-follows-another-history](mirror-without-tail-follows-another-history.md)
- [promote-passes-a-damaged-outlook](promote-passes-a-damaged-outlook.md)
- [promotion-accepts-a-damaged-page](promotion-accepts-a-damaged-page.md)
- [ready-mirror-lacks-a-withdrawal](ready-mirror-lacks-a-withdrawal.md)
- [refused-mirror-is-restarted-for-ever](refused-mirror-is-restarted-for-ever.md)
- [refused-promotion-locks-out-the-mirror](refused-promotion-locks-out-the-mirror.md)
- [relay-leaves-varnish-open](relay-leaves-varnish-open.md)
- [relay-stall-at-frozen-node](relay-stall-at-frozen-node.md)
- [relay-stays-with-cut-off-node](relay-stays-with-cut-off-node.md)
- [rewind-cuts-a-mirror-whose-upstream-is-only-behind](rewind-cuts-a-mirror-whose-upstream-is-only-behind.md)
- [rewind-deletes-what-the-upstream-only-lacks](rewind-deletes-what-the-upstream-only-lacks.md)
- [rewind-obeys-a-stale-peer](rewind-obeys-a-stale-peer.md)
- [slow-mirror-never-serves-again](slow-mirror-never-serves-again.md)
- [stale-mirror-answer-unmarked-as-it-catches-up](stale-mirror-answer-unmarked-as-it-catches-up.md)
- [stale-upstream-takes-a-mirrors-column](stale-upstream-takes-a-mirrors-column.md)
- [upgraded-mirror-halts-old-clusters-kafka](upgraded-mirror-halts-old-clusters-kafka.md)
- [upgraded-mirrors-next-fails-at-an-old-node](upgraded-mirrors-next-fails-at-an-old-node.md)
- [mirror-denies-a-new-catalog](mirror-denies-a-new-catalog.md)
- [mirror-lists-a-short-range-of-time](mirror-lists-a-short-range-of-time.md)
- [mirror-shows-a-lost-withdrawal-for-ever](mirror-shows-a-lost-withdrawal-for-ever.md)
- [notices-stay-with-a-lost-mirror](notices-stay-with-a-lost-mirror.md)
- [promotion-despite-damage-voids-the-receipts](promotion-despite-damage-voids-the-receipts.md)
- [promotion-does-not-check-its-tiles](promotion-does-not-check-its-tiles.md)

### Nodes, disks and replicas

- [replica-slow-for-another-cause](replica-slow-for-another-cause.md)
- [healing-nodes-are-not-reachable](healing-nodes-are-not-reachable.md)
- [backlog-of-largest-exposures-ends-nodes](backlog-of-largest-exposures-ends-nodes.md)
- [unexplained-stops](unexplained-stops.md)
- [absent-member-keeps-one-replica](absent-member-keeps-one-replica.md)
- [add-node-names-an-existing-node](add-node-names-an-existing-node.md)
- [both-replicas-in-one-zone](both-replicas-in-one-zone.md)
- [cut-files-count-as-reachable](cut-files-count-as-reachable.md)
- [dead-node-on-short-disks-deadlocks](dead-node-on-short-disks-deadlocks.md)
- [full-disk-in-copy-not-named](full-disk-in-copy-not-named.md)
- [grown-cluster-keeps-one-replica](grown-cluster-keeps-one-replica.md)
- [grown-cluster-without-room-looks-healthy](grown-cluster-without-room-looks-healthy.md)
- [half-of-two-acknowledged-on-one-disk](half-of-two-acknowledged-on-one-disk.md)
- [ledger-counted-any-majority-of-replicas](ledger-counted-any-majority-of-replicas.md)
- [lost-small-files-counted-as-empty](lost-small-files-counted-as-empty.md)
- [merges-fill-the-disk](merges-fill-the-disk.md)
- [no-mending-at-the-reserve](no-mending-at-the-reserve.md)
- [node-nobody-can-call-shows-reachable](node-nobody-can-call-shows-reachable.md)
- [node-of-two-cannot-be-replaced](node-of-two-cannot-be-replaced.md)
- [node-with-dead-disk-is-never-replaced](node-with-dead-disk-is-never-replaced.md)
- [oldest-wait-stays-0-without-a-majority](oldest-wait-stays-0-without-a-majority.md)
- [one-writers-failed-sync-drops-anothers-rename](one-writers-failed-sync-drops-anothers-rename.md)
- [open-files-have-no-cap](open-files-have-no-cap.md)
- [pointing-skips-files-that-were-shut](pointing-skips-files-that-were-shut.md)
- [probes-miss-a-sound-node](probes-miss-a-sound-node.md)
- [promise-alarm-misses-a-failed-scrape](promise-alarm-misses-a-failed-scrape.md)
- [raise-of-replicas-locks-out-an-absent-node](raise-of-replicas-locks-out-an-absent-node.md)
- [readded-node-stays-stream-only](readded-node-stays-stream-only.md)
- [rebooting-node-given-up-during-a-removal](rebooting-node-given-up-during-a-removal.md)
- [refill-is-slow-with-many-files](refill-is-slow-with-many-files.md)
- [refusal-names-the-wrong-floor](refusal-names-the-wrong-floor.md)
- [remove-node-waits-for-another-dead-node](remove-node-waits-for-another-dead-node.md)
- [returned-node-holds-subscribers](returned-node-holds-subscribers.md)
- [served-exposure-not-synced](served-exposure-not-synced.md)
- [shard-moves-fill-the-disks](shard-moves-fill-the-disks.md)
- [shut-files-cost-a-handshake](shut-files-cost-a-handshake.md)
- [slow-move-loses-its-room-to-files](slow-move-loses-its-room-to-files.md)
- [slow-replica-delays-streams-on-sound-nodes](slow-replica-delays-streams-on-sound-nodes.md)
- [slow-sheet-files-hold-streams-up](slow-sheet-files-hold-streams-up.md)
- [small-nodes-exceed-their-memory](small-nodes-exceed-their-memory.md)
- [snappy-files-left](snappy-files-left.md)
- [stream-only-founder](stream-only-founder.md)
- [two-nodes-cannot-lose-an-address](two-nodes-cannot-lose-an-address.md)
- [two-of-five-disks-lose-exposures](two-of-five-disks-lose-exposures.md)
- [two-slow-disks-both-stop-flushing](two-slow-disks-both-stop-flushing.md)
- [unreadable-history-passes-after-30-s](unreadable-history-passes-after-30-s.md)
- [unsynced-rename-trusted-after-restart](unsynced-rename-trusted-after-restart.md)
- [waiting-decision-blocks-uploads](waiting-decision-blocks-uploads.md)
- [callbacks-fault-is-swallowed](callbacks-fault-is-swallowed.md)
- [deleted-heads-are-not-made-again](deleted-heads-are-not-made-again.md)
- [densest-field-waits-for-more-memory](densest-field-waits-for-more-memory.md)
- [log-says-wait-null](log-says-wait-null.md)
- [lost-heads-are-not-made-again](lost-heads-are-not-made-again.md)
- [rollout-deletes-a-pod-while-another-is-down](rollout-deletes-a-pod-while-another-is-down.md)
- [spool-keeps-nothing-when-ids-have-gaps](spool-keeps-nothing-when-ids-have-gaps.md)
- [status-fails-just-after-a-start](status-fails-just-after-a-start.md)

### Reading tables

- [arithmetic-on-the-stated-unit-passes](arithmetic-on-the-stated-unit-passes.md)
- [catalog-of-5.0-cannot-be-added-again](catalog-of-5.0-cannot-be-added-again.md)
- [own-error-ignores-an-undeclared-flux](own-error-ignores-an-undeclared-flux.md)
- [odd-zero-point-passes-a-statement](odd-zero-point-passes-a-statement.md)
- [radius-in-light-years-taken-for-arcsec](radius-in-light-years-taken-for-arcsec.md)
- [row-names-beside-a-chip](row-names-beside-a-chip.md)
- [a-declared-columns-text-was-rounded-twice](a-declared-columns-text-was-rounded-twice.md)
- [astropy-apparent-frames-are-read-as-icrs](astropy-apparent-frames-are-read-as-icrs.md)
- [astropy-fits-meta-is-ignored](astropy-fits-meta-is-ignored.md)
- [astropy-table-equinox-is-ignored](astropy-table-equinox-is-ignored.md)
- [avro-that-3.0.0-read-is-refused](avro-that-3.0.0-read-is-refused.md)
- [comment-header-misread-in-silence](comment-header-misread-in-silence.md)
- [ecsv-json-text](ecsv-json-text.md)
- [fits-checksum-ignored](fits-checksum-ignored.md)
- [fits-keyword-twice](fits-keyword-twice.md)
- [fits-time-without-timesys](fits-time-without-timesys.md)
- [id-after-a-space](id-after-a-space.md)
- [joined-parquet-saved-short](joined-parquet-saved-short.md)
- [killed-process-leaves-snappy](killed-process-leaves-snappy.md)
- [known-unit-after-a-turn-passed-over](known-unit-after-a-turn-passed-over.md)
- [later-comment-drops-rows](later-comment-drops-rows.md)
- [later-header-in-capitals-misread](later-header-in-capitals-misread.md)
- [later-header-with-a-worded-column-misread](later-header-with-a-worded-column-misread.md)
- [later-header-with-moved-names-misread](later-header-with-moved-names-misread.md)
- [line-of-units-ignored](line-of-units-ignored.md)
- [moc-checksum-ignored](moc-checksum-ignored.md)
- [moc-second-table-dropped](moc-second-table-dropped.md)
- [name-words-missed](name-words-missed.md)
- [name-words-refused](name-words-refused.md)
- [one-column-comment-header](one-column-comment-header.md)
- [ordinary-files-newly-refused](ordinary-files-newly-refused.md)
- [orientation-hides-a-remark-on-radians](orientation-hides-a-remark-on-radians.md)
- [pandas-range-index](pandas-range-index.md)
- [parquet-long-name](parquet-long-name.md)
- [parquet-recipe-fails-across-recipes](parquet-recipe-fails-across-recipes.md)
- [parquet-with-nan-in-pandas-attrs-refused](parquet-with-nan-in-pandas-attrs-refused.md)
- [partition-folders](partition-folders.md)
- [quote-in-a-note-swallows-rows](quote-in-a-note-swallows-rows.md)
- [r-row-names-shift-the-columns](r-row-names-shift-the-columns.md)
- [ra-and-dec-from-two-catalogues](ra-and-dec-from-two-catalogues.md)
- [radius-arc-minutes-read-as-arcsec](radius-arc-minutes-read-as-arcsec.md)
- [radius-in-words-passed-over](radius-in-words-passed-over.md)
- [remark-on-degrees-and-hours-refused](remark-on-degrees-and-hours-refused.md)
- [repeated-header-drops-rows](repeated-header-drops-rows.md)
- [repeated-header-taken-for-a-row](repeated-header-taken-for-a-row.md)
- [rounded-id-not-refused](rounded-id-not-refused.md)
- [row-of-totals-read-as-a-cone](row-of-totals-read-as-a-cone.md)
- [rows-below-a-second-table-comment-dropped](rows-below-a-second-table-comment-dropped.md)
- [second-table-dropped](second-table-dropped.md)
- [sextractor-epoch-zero-refused](sextractor-epoch-zero-refused.md)
- [sound-text-tables-now-refused](sound-text-tables-now-refused.md)
- [stray-quotes-swallow-rows](stray-quotes-swallow-rows.md)
- [table-with-no-hint-of-positions](table-with-no-hint-of-positions.md)
- [unit-after-using-passed-over](unit-after-using-passed-over.md)
- [unit-in-free-prose-passed-over](unit-in-free-prose-passed-over.md)
- [units-comment-refuses-sound-tables](units-comment-refuses-sound-tables.md)
- [units-in-a-remark-passed-over](units-in-a-remark-passed-over.md)
- [units-line-with-mjd-ignored](units-line-with-mjd-ignored.md)
- [vizier-numeric-unit](vizier-numeric-unit.md)
- [vizier-several-tables](vizier-several-tables.md)
- [vizier-two-positions](vizier-two-positions.md)
- [votable-hex-name-becomes-decimal](votable-hex-name-becomes-decimal.md)
- [votable-outer-params-are-ignored](votable-outer-params-are-ignored.md)
- [votable-writes-raw-log-line](votable-writes-raw-log-line.md)
- [zero-bytes-in-csv-skipped](zero-bytes-in-csv-skipped.md)
- [avro-doc-before-name-is-of-no-column](avro-doc-before-name-is-of-no-column.md)
- [catalog-decimal-ids-rounded](catalog-decimal-ids-rounded.md)
- [catalog-name-cut-at-a-bracket](catalog-name-cut-at-a-bracket.md)
- [catalog-names-that-differ-by-case](catalog-names-that-differ-by-case.md)
- [catalog-row-without-a-position](catalog-row-without-a-position.md)
- [catalog-second-table-has-no-way-in](catalog-second-table-has-no-way-in.md)
- [catalog-unsigned-ids-rounded](catalog-unsigned-ids-rounded.md)
- [catalog-whole-reals-stay-double](catalog-whole-reals-stay-double.md)
- [degrees-of-both-pass-under-hours](degrees-of-both-pass-under-hours.md)
- [fits-blank-null-read-as-zero](fits-blank-null-read-as-zero.md)
- [manifest-time-ignores-the-surveys-scale](manifest-time-ignores-the-surveys-scale.md)
- [other-columns-unit-refuses-the-catalog](other-columns-unit-refuses-the-catalog.md)
- [own-flux-and-its-error-are-split](own-flux-and-its-error-are-split.md)
- [own-flux-column-keeps-its-unit](own-flux-column-keeps-its-unit.md)
- [own-flux-in-count-or-ab-is-kept](own-flux-in-count-or-ab-is-kept.md)
- [radius-unit-in-its-own-name-ignored](radius-unit-in-its-own-name-ignored.md)
- [simulated-table-converted-twice](simulated-table-converted-twice.md)
- [stellar-radius-refuses-the-catalog](stellar-radius-refuses-the-catalog.md)
- [stellar-radius-taken-for-a-cone](stellar-radius-taken-for-a-cone.md)
- [survey-unit-splits-a-pair](survey-unit-splits-a-pair.md)
- [survey-units-silence-the-guards](survey-units-silence-the-guards.md)

### Requests, streams and look-ups

- [json-parts-hold-everybody](json-parts-hold-everybody.md)
- [corrected-date-comes-back-to-hide-outbursts](corrected-date-comes-back-to-hide-outbursts.md)
- [few-filters-at-the-rear-never-catch-up](few-filters-at-the-rear-never-catch-up.md)
- [late-exposure-hides-tonights-outbursts](late-exposure-hides-tonights-outbursts.md)
- [one-clients-stream-holds-everybody](one-clients-stream-holds-everybody.md)
- [slow-reader-evicted-in-its-first-pause](slow-reader-evicted-in-its-first-pause.md)
- [overload-lowers-the-rate](overload-lowers-the-rate.md)
- [the-rear-holds-up-an-idle-node](the-rear-holds-up-an-idle-node.md)
- [513-parts-get-400](513-parts-get-400.md)
- [a-wide-long-alert-in-arrow-unpacked-every-column-for-each](a-wide-long-alert-in-arrow-unpacked-every-column-for-each.md)
- [absent-third-zone-leaves-two-voters](absent-third-zone-leaves-two-voters.md)
- [avro-header-stops-node](avro-header-stops-node.md)
- [avro-watchlist-header-stops-node](avro-watchlist-header-stops-node.md)
- [band-or-target-in-a-name-hides-a-gap](band-or-target-in-a-name-hides-a-gap.md)
- [between-across-ra-zero](between-across-ra-zero.md)
- [chunk-of-a-night-saves-its-last-exposure-short](chunk-of-a-night-saves-its-last-exposure-short.md)
- [comment-lines-hold-the-filters-turn](comment-lines-hold-the-filters-turn.md)
- [cone-list-and-count-differ-at-the-rim](cone-list-and-count-differ-at-the-rim.md)
- [constant-number-stands-in-for-a-counter](constant-number-stands-in-for-a-counter.md)
- [content-range-saves-a-fragment](content-range-saves-a-fragment.md)
- [counter-gap-still-hidden](counter-gap-still-hidden.md)
- [counter-per-band-stops-after-upgrade](counter-per-band-stops-after-upgrade.md)
- [csv-cut-hidden-by-a-proxy](csv-cut-hidden-by-a-proxy.md)
- [emptied-node-refuses-all-streams](emptied-node-refuses-all-streams.md)
- [exposure-time-or-field-taken-for-a-gap](exposure-time-or-field-taken-for-a-gap.md)
- [field-number-first-waits](field-number-first-waits.md)
- [filter-waits-for-a-strangers-whole-stream](filter-waits-for-a-strangers-whole-stream.md)
- [first-process-deletes-the-builds-snappy](first-process-deletes-the-builds-snappy.md)
- [get-body-filter-ignored](get-body-filter-ignored.md)
- [growing-cluster-names-no-problem](growing-cluster-names-no-problem.md)
- [gzip-members-overflow-the-stack](gzip-members-overflow-the-stack.md)
- [gzipped-multipart-crc-unchecked](gzipped-multipart-crc-unchecked.md)
- [half-a-handshake-stops-node](half-a-handshake-stops-node.md)
- [hot-history-reads-a-later-pile-up](hot-history-reads-a-later-pile-up.md)
- [index-keeps-closed-streams-lists](index-keeps-closed-streams-lists.md)
- [interleaved-times-stall-long-histories](interleaved-times-stall-long-histories.md)
- [json-keys-in-another-order](json-keys-in-another-order.md)
- [lag-past-heads-is-a-trap](lag-past-heads-is-a-trap.md)
- [large-avro-block-stops-node](large-avro-block-stops-node.md)
- [large-matches-in-json-stop-node](large-matches-in-json-stop-node.md)
- [late-measure-drops-what-a-newer-chain-needs](late-measure-drops-what-a-newer-chain-needs.md)
- [late-node-keeps-the-votes-in-one-zone](late-node-keeps-the-votes-in-one-zone.md)
- [late-streams-leave-cores-idle](late-streams-leave-cores-idle.md)
- [least-long-is-null](least-long-is-null.md)
- [light-curve-not-oldest-first](light-curve-not-oldest-first.md)
- [light-curves-deny-known-object](light-curves-deny-known-object.md)
- [listed-columns-slow-a-watchlist](listed-columns-slow-a-watchlist.md)
- [log10-of-zero-is-not-null](log10-of-zero-is-not-null.md)
- [lost-column-returns-from-a-sister-that-knows-the-loss](lost-column-returns-from-a-sister-that-knows-the-loss.md)
- [lost-exposure-served-from-a-cache](lost-exposure-served-from-a-cache.md)
- [many-narrow-filters-run-the-heap-out](many-narrow-filters-run-the-heap-out.md)
- [multipart-preamble-drops-a-part](multipart-preamble-drops-a-part.md)
- [narrow-reader-hides-slow-inward-link](narrow-reader-hides-slow-inward-link.md)
- [marked-counter-yields-to-a-field](marked-counter-yields-to-a-field.md)
- [next-field-taken-for-the-counter](next-field-taken-for-the-counter.md)
- [old-lag-lets-a-filter-wait-past-the-minute](old-lag-lets-a-filter-wait-past-the-minute.md)
- [old-owner-reads-a-whole-sheet](old-owner-reads-a-whole-sheet.md)
- [old-remark-in-a-saved-entry-stops-the-queue](old-remark-in-a-saved-entry-stops-the-queue.md)
- [old-stream-keeps-histories-cold](old-stream-keeps-histories-cold.md)
- [one-column-csv-drops-null-rows](one-column-csv-drops-null-rows.md)
- [one-long-name-in-a-watchlist-ends-the-node](one-long-name-in-a-watchlist-ends-the-node.md)
- [one-zone-gets-most-votes](one-zone-gets-most-votes.md)
- [pages-of-exposures-join-two-histories](pages-of-exposures-join-two-histories.md)
- [pages-of-other-questions](pages-of-other-questions.md)
- [part-with-a-plain-name-passes](part-with-a-plain-name-passes.md)
- [passing-crowd-takes-a-replays-screen-for-good](passing-crowd-takes-a-replays-screen-for-good.md)
- [pipelined-requests-stop-node](pipelined-requests-stop-node.md)
- [pool-keeps-every-reply](pool-keeps-every-reply.md)
- [position-jumps-to-the-end-after-an-empty-range-of-time](position-jumps-to-the-end-after-an-empty-range-of-time.md)
- [position-passes-an-exposure-saved-out-of-order](position-passes-an-exposure-saved-out-of-order.md)
- [quoted-least-long-dropped-from-in](quoted-least-long-dropped-from-in.md)
- [readers-starve-beside-stalled-ones](readers-starve-beside-stalled-ones.md)
- [reconnecting-crowd-still-collapses](reconnecting-crowd-still-collapses.md)
- [relay-waits-for-a-file-that-has-come](relay-waits-for-a-file-that-has-come.md)
- [remark-holds-a-lost-exposure](remark-holds-a-lost-exposure.md)
- [reno-refused-resets-every-connection](reno-refused-resets-every-connection.md)
- [resume-in-other-history](resume-in-other-history.md)
- [resume-races-the-replacing-exposure](resume-races-the-replacing-exposure.md)
- [returning-crowd-scans-for-each-filter](returning-crowd-scans-for-each-filter.md)
- [returning-readers-stop-node](returning-readers-stop-node.md)
- [rewound-stream-takes-news](rewound-stream-takes-news.md)
- [schema-id-collision](schema-id-collision.md)
- [schema-lookup-hangs-all-public-http](schema-lookup-hangs-all-public-http.md)
- [site-loss-far-stream-52-s](site-loss-far-stream-52-s.md)
- [slow-inward-link-starves-plain-readers](slow-inward-link-starves-plain-readers.md)
- [slow-reader-at-a-far-site-shuts-out-subscribers](slow-reader-at-a-far-site-shuts-out-subscribers.md)
- [slow-reader-evicted-as-stalled](slow-reader-evicted-as-stalled.md)
- [slow-readers-in-no-metric](slow-readers-in-no-metric.md)
- [slow-reading-disk-delays-streams-on-sound-nodes](slow-reading-disk-delays-streams-on-sound-nodes.md)
- [small-queries-evict-a-large-one](small-queries-evict-a-large-one.md)
- [snappy-watchlist-with-noexec-tmp](snappy-watchlist-with-noexec-tmp.md)
- [sound-counter-is-called-none](sound-counter-is-called-none.md)
- [spare-slabs-stop-the-node](spare-slabs-stop-the-node.md)
- [stalled-filter-fetches-every-head-again](stalled-filter-fetches-every-head-again.md)
- [stalled-finished-streams-shut-out-all-readers](stalled-finished-streams-shut-out-all-readers.md)
- [stalled-metric-runs-ahead-of-eviction](stalled-metric-runs-ahead-of-eviction.md)
- [stalled-reader-of-a-range-is-reset](stalled-reader-of-a-range-is-reset.md)
- [stalled-readers-get-a-fast-one-cut](stalled-readers-get-a-fast-one-cut.md)
- [starved-elections-go-round](starved-elections-go-round.md)
- [steady-reader-sets-the-filters-pace](steady-reader-sets-the-filters-pace.md)
- [strangers-slow-publishing](strangers-slow-publishing.md)
- [streams-behind-wait-for-all-further-back](streams-behind-wait-for-all-further-back.md)
- [streams-spill-into-memory](streams-spill-into-memory.md)
- [streams-stay-on-a-node-cut-from-a-shard](streams-stay-on-a-node-cut-from-a-shard.md)
- [streams-that-fall-behind-never-catch-up](streams-that-fall-behind-never-catch-up.md)
- [suite-not-seen-to-pass-on-two-cores](suite-not-seen-to-pass-on-two-cores.md)
- [tap-cut-unseen-by-stock-clients](tap-cut-unseen-by-stock-clients.md)
- [tap-job-result-moves](tap-job-result-moves.md)
- [tap-jobs-evicted-before-they-are-fetched](tap-jobs-evicted-before-they-are-fetched.md)
- [tap-jobs-in-astroquery](tap-jobs-in-astroquery.md)
- [tap-order-by-takes-the-wrong-column](tap-order-by-takes-the-wrong-column.md)
- [text-on-a-boundary-line-ignored](text-on-a-boundary-line-ignored.md)
- [true-remark-about-a-flux-refuses-it](true-remark-about-a-flux-refuses-it.md)
- [remark-on-the-gain-refused](remark-on-the-gain-refused.md)
- [zero-point-keyword-ignored](zero-point-keyword-ignored.md)
- [description-with-brace-or-break-skipped](description-with-brace-or-break-skipped.md)
- [fits-card-comment-ignored](fits-card-comment-ignored.md)
- [flux-scale-in-a-column-ignored](flux-scale-in-a-column-ignored.md)
- [frame-in-a-column-ignored](frame-in-a-column-ignored.md)
- [split-sexagesimal-read-as-whole](split-sexagesimal-read-as-whole.md)
- [other-columns-remark-refuses-archive-csv](other-columns-remark-refuses-archive-csv.md)
- [outside-position-names-refused](outside-position-names-refused.md)
- [unfinished-blocks-fill-the-memory](unfinished-blocks-fill-the-memory.md)
- [warm-up-cut-short-leaks-pages](warm-up-cut-short-leaks-pages.md)
- [watchlist-table-not-as-of-one-exposure](watchlist-table-not-as-of-one-exposure.md)
- [watchlists-evict-each-other](watchlists-evict-each-other.md)
- [way-back-to-3-advises-giving-up-an-exposure](way-back-to-3-advises-giving-up-an-exposure.md)
- [where-with-nested-in-stops-node](where-with-nested-in-stops-node.md)
- [whole-night-collapse](whole-night-collapse.md)
- [wide-curve-paged-without-a-turn](wide-curve-paged-without-a-turn.md)
- [wide-page-of-objects-ends-the-node](wide-page-of-objects-ends-the-node.md)
- [withdrawn-pile-up-ends-the-node](withdrawn-pile-up-ends-the-node.md)
- [xml-answers-flood-the-collector](xml-answers-flood-the-collector.md)
- [highest-source-stops-replays](highest-source-stops-replays.md)
- [matches-of-wide-catalogues-stop-node](matches-of-wide-catalogues-stop-node.md)
- [null-rows-in-arrow-stop-node](null-rows-in-arrow-stop-node.md)
- [one-clients-filters-hold-up-all-streams](one-clients-filters-hold-up-all-streams.md)
- [resume-after-the-highest-id-repeats](resume-after-the-highest-id-repeats.md)
- [stream-from-the-upgrade-has-no-pin](stream-from-the-upgrade-has-no-pin.md)
- [stream-resumes-on-a-replaced-catalog](stream-resumes-on-a-replaced-catalog.md)

### Secrets and commands

- [admin-token-in-the-clear](admin-token-in-the-clear.md)
- [cluster-down-trusts-a-foreign-pid](cluster-down-trusts-a-foreign-pid.md)
- [copy-of-the-plan-cannot-reach-the-cluster](copy-of-the-plan-cannot-reach-the-cluster.md)
- [disk-error-at-start-exits-as-a-bug](disk-error-at-start-exits-as-a-bug.md)
- [failed-read-of-a-secret](failed-read-of-a-secret.md)
- [first-start-on-a-full-disk-exits-70](first-start-on-a-full-disk-exits-70.md)
- [killed-rekey-cannot-be-finished](killed-rekey-cannot-be-finished.md)
- [mixed-loopback-plans](mixed-loopback-plans.md)
- [option-without-effect](option-without-effect.md)
- [power-cut-undoes-a-finished-command](power-cut-undoes-a-finished-command.md)
- [refused-settings-exit-1](refused-settings-exit-1.md)
- [rekey-leaked-keeps-tokens](rekey-leaked-keeps-tokens.md)
- [rolling-restart-loop-hangs-on-a-standing-problem](rolling-restart-loop-hangs-on-a-standing-problem.md)
- [rotation-steps-cannot-be-repeated](rotation-steps-cannot-be-repeated.md)
- [token-copy-stops-ingest-silently](token-copy-stops-ingest-silently.md)
- [token-replaced-in-silence](token-replaced-in-silence.md)
- [two-cluster-up-stop-each-other](two-cluster-up-stop-each-other.md)
- [two-removals-leave-a-url](two-removals-leave-a-url.md)

### Tests and documents

- [guides-first-upload-loses-its-coverage](guides-first-upload-loses-its-coverage.md)
- [check-upgrade-had-rotted](check-upgrade-had-rotted.md)
- [documents-disagree](documents-disagree.md)
- [format-three-test-failed-once](format-three-test-failed-once.md)
- [manual-omits-where-the-rule-is-worse](manual-omits-where-the-rule-is-worse.md)
- [mirror-faults-test-failed-once](mirror-faults-test-failed-once.md)
- [purity-test-ran-out-of-time](purity-test-ran-out-of-time.md)
- [readme-understates](readme-understates.md)
- [rejoin-minute-without-alerts](rejoin-minute-without-alerts.md)
- [rejoin-test-fails-now-and-then](rejoin-test-fails-now-and-then.md)
- [slow-voter-test-chose-its-placement](slow-voter-test-chose-its-placement.md)
- [straggler-test-failed-once](straggler-test-failed-once.md)
- [tests-failed-on-a-starved-machine](tests-failed-on-a-starved-machine.md)
- [tests-that-check-less-than-they-say](tests-that-check-less-than-they-say.md)

### Upgrades

- [own-flux-flips-in-a-rolling-upgrade](own-flux-flips-in-a-rolling-upgrade.md)
- [compaction-forgets-upgraded-mirrors-alerts](compaction-forgets-upgraded-mirrors-alerts.md)
- [earlier-release-check-missing-on-a-refilled-node](earlier-release-check-missing-on-a-refilled-node.md)
- [format-1-shard-proved-by-counts](format-1-shard-proved-by-counts.md)
- [founding-of-release-1-unreadable](founding-of-release-1-unreadable.md)
- [migration-lists-all-pairs](migration-lists-all-pairs.md)
- [mixed-cluster-saves-but-503](mixed-cluster-saves-but-503.md)
- [old-clients-stop](old-clients-stop.md)
- [old-leader-refills-kafka-short](old-leader-refills-kafka-short.md)
- [one-wrong-folder-of-release-1-stops-five-nodes](one-wrong-folder-of-release-1-stops-five-nodes.md)
- [other-tile-order-passes](other-tile-order-passes.md)
- [release-3.0.0-opens-a-later-folder](release-3.0.0-opens-a-later-folder.md)
- [shards-never-move-to-a-node-of-3.0.0](shards-never-move-to-a-node-of-3.0.0.md)
- [two-wrong-release-1-folders](two-wrong-release-1-folders.md)
- [unstamped-shards-of-another-radius-are-served](unstamped-shards-of-another-radius-are-served.md)
- [upgrade-from-release-1-audits-for-quadratic-time](upgrade-from-release-1-audits-for-quadratic-time.md)

### The watcher and `ingest`

- [empty-coverage-counts-only-if-last](empty-coverage-counts-only-if-last.md)
- [foretold-coverage-is-not-awaited](foretold-coverage-is-not-awaited.md)
- [old-watcher-mixes-an-own-flux-within-an-exposure](old-watcher-mixes-an-own-flux-within-an-exposure.md)
- [sigterm-races-an-offer](sigterm-races-an-offer.md)
- [stopped-watcher-had-none-after-a-restore](stopped-watcher-had-none-after-a-restore.md)
- [cut-off-watcher-counts-as-dead](cut-off-watcher-counts-as-dead.md)
- [live-watcher-replaces-its-namesake](live-watcher-replaces-its-namesake.md)
- [one-extra-coverage-stops-every-later-exposure](one-extra-coverage-stops-every-later-exposure.md)
- [restarted-watcher-never-gets-its-receipt](restarted-watcher-never-gets-its-receipt.md)
- [share-record-lies-on-the-share](share-record-lies-on-the-share.md)
- [stopped-watcher-is-retired-with-its-chips](stopped-watcher-is-retired-with-its-chips.md)
- [watcher-dies-when-its-exposure-is-saved-meanwhile](watcher-dies-when-its-exposure-is-saved-meanwhile.md)
- [watcher-judges-coverage-by-its-own-chips](watcher-judges-coverage-by-its-own-chips.md)
- [watchers-chips-keep-earlier-units](watchers-chips-keep-earlier-units.md)
- [watcher-started-without-its-share](watcher-started-without-its-share.md)
- [dead-writers-stop-the-survey-unseen](dead-writers-stop-the-survey-unseen.md)
- [band-in-name-holds-whole-exposure](band-in-name-holds-whole-exposure.md)
- [chip-deadline-drops-a-sealed-chip](chip-deadline-drops-a-sealed-chip.md)
- [chip-repeated-before-its-decision-refused](chip-repeated-before-its-decision-refused.md)
- [chip-of-several-sealed-files](chip-of-several-sealed-files.md)
- [chips-any-gives-limits-on-a-missing-chip](chips-any-gives-limits-on-a-missing-chip.md)
- [chips-any-sends-loose-chips-early](chips-any-sends-loose-chips-early.md)
- [chips-unchecked-in-one-fits-file](chips-unchecked-in-one-fits-file.md)
- [deadline-drops-sealed-chip-that-folder-seal-omits](deadline-drops-sealed-chip-that-folder-seal-omits.md)
- [ecsv-chips-refused](ecsv-chips-refused.md)
- [empty-file-turns-an-exposure-into-a-chip](empty-file-turns-an-exposure-into-a-chip.md)
- [extensions-without-chips-wait](extensions-without-chips-wait.md)
- [far-seal-refuses-whole-files-under-any](far-seal-refuses-whole-files-under-any.md)
- [far-seal-takes-absent-parts-for-other-exposures](far-seal-takes-absent-parts-for-other-exposures.md)
- [fields-leap-holds-a-count-of-visits](fields-leap-holds-a-count-of-visits.md)
- [file-saved-twice-after-its-long-time-key-is-read](file-saved-twice-after-its-long-time-key-is-read.md)
- [first-exposure-lacks-chips-unseen](first-exposure-lacks-chips-unseen.md)
- [first-piece-saved-unless-its-number-is-the-id](first-piece-saved-unless-its-number-is-the-id.md)
- [four-digit-chip-passes-as-exposure](four-digit-chip-passes-as-exposure.md)
- [half-tidied-entry-with-a-late-chip-holds](half-tidied-entry-with-a-late-chip-holds.md)
- [ingest-of-nested-files-ignores-the-seal](ingest-of-nested-files-ignores-the-seal.md)
- [ingest-refuses-a-lost-exposure-with-a-late-chip](ingest-refuses-a-lost-exposure-with-a-late-chip.md)
- [ingest-saves-a-lone-part-file](ingest-saves-a-lone-part-file.md)
- [ingest-saves-one-chip-of-many-despite-chips](ingest-saves-one-chip-of-many-despite-chips.md)
- [ingest-takes-a-proxys-200-for-saved](ingest-takes-a-proxys-200-for-saved.md)
- [ingest-takes-one-chips-seal-for-the-exposures](ingest-takes-one-chips-seal-for-the-exposures.md)
- [ingest-waits-for-a-shard-that-is-away](ingest-waits-for-a-shard-that-is-away.md)
- [killed-watcher-leaves-a-copy](killed-watcher-leaves-a-copy.md)
- [late-chip-saves-a-visit-twice](late-chip-saves-a-visit-twice.md)
- [late-entry-overtaken-at-a-hidden-gap](late-entry-overtaken-at-a-hidden-gap.md)
- [late-sealed-parts-dropped](late-sealed-parts-dropped.md)
- [lone-chip-file-gives-false-limits](lone-chip-file-gives-false-limits.md)
- [lone-chip-file-passes-chips](lone-chip-file-passes-chips.md)
- [lone-part-without-ids-saved-short](lone-part-without-ids-saved-short.md)
- [missing-chip-raises-no-alarm](missing-chip-raises-no-alarm.md)
- [missing-chip-with-a-header-gives-limits](missing-chip-with-a-header-gives-limits.md)
- [missing-chips-saved-by-default](missing-chips-saved-by-default.md)
- [missing-raft-gives-false-limits](missing-raft-gives-false-limits.md)
- [named-exposures-merge](named-exposures-merge.md)
- [new-exposure-taken-for-a-resend](new-exposure-taken-for-a-resend.md)
- [numbered-part-passes-chips](numbered-part-passes-chips.md)
- [old-listing-saves-a-sealed-entry-short](old-listing-saves-a-sealed-entry-short.md)
- [other-exposure-passed-as-thinned](other-exposure-passed-as-thinned.md)
- [piece-counted-in-a-folder-or-after-a-chip-is-saved](piece-counted-in-a-folder-or-after-a-chip-is-saved.md)
- [precedent-passes-one-unsealed-part](precedent-passes-one-unsealed-part.md)
- [proxys-retry-after-date-stops-the-watcher](proxys-retry-after-date-stops-the-watcher.md)
- [quiet-chip-in-its-own-folder-gives-no-limits](quiet-chip-in-its-own-folder-gives-no-limits.md)
- [quiet-chip-table-holds-whole-sealed-exposure](quiet-chip-table-holds-whole-sealed-exposure.md)
- [r1-entry-with-named-rafts-stops](r1-entry-with-named-rafts-stops.md)
- [r1-in-an-entrys-name-makes-all-its-files-one-raft](r1-in-an-entrys-name-makes-all-its-files-one-raft.md)
- [raft-folders-are-not-counted](raft-folders-are-not-counted.md)
- [raft-with-a-numbered-file-passes-as-whole](raft-with-a-numbered-file-passes-as-whole.md)
- [rafts-folders-of-sealed-chips-wait-for-ever](rafts-folders-of-sealed-chips-wait-for-ever.md)
- [release-2-file-saved-twice](release-2-file-saved-twice.md)
- [resend-meets-a-twin-without-columns](resend-meets-a-twin-without-columns.md)
- [resend-refuses-an-unsure-marker](resend-refuses-an-unsure-marker.md)
- [resend-says-200-and-writes-nothing](resend-says-200-and-writes-nothing.md)
- [rsync-doubted-e9-waits-for-e90](rsync-doubted-e9-waits-for-e90.md)
- [rsync-interrupted-first-entry-out-of-turn](rsync-interrupted-first-entry-out-of-turn.md)
- [rsync-interrupted-saves-a-partial-subfolder](rsync-interrupted-saves-a-partial-subfolder.md)
- [rsync-link-delay-hides-a-stale-chip](rsync-link-delay-hides-a-stale-chip.md)
- [rsync-marker-vouches-for-a-stale-chip](rsync-marker-vouches-for-a-stale-chip.md)
- [rsync-same-second-keeps-a-stale-chip](rsync-same-second-keeps-a-stale-chip.md)
- [rsync-skipped-file-saves-short](rsync-skipped-file-saves-short.md)
- [rsync-stopped-once-saves-a-stale-chip](rsync-stopped-once-saves-a-stale-chip.md)
- [seal-above-misses-an-absent-half](seal-above-misses-an-absent-half.md)
- [seal-omits-crashed-chip](seal-omits-crashed-chip.md)
- [seal-omits-crashed-half](seal-omits-crashed-half.md)
- [seal-omits-small-raft](seal-omits-small-raft.md)
- [seal-passes-a-table-unread-or-unchecked](seal-passes-a-table-unread-or-unchecked.md)
- [sealed-link-holds-the-queue](sealed-link-holds-the-queue.md)
- [sealed-top-half-passes-as-whole](sealed-top-half-passes-as-whole.md)
- [second-rsync-vouches-for-the-first](second-rsync-vouches-for-the-first.md)
- [skip-file-of-a-chip-gives-up-an-exposure](skip-file-of-a-chip-gives-up-an-exposure.md)
- [spark-temporary-folder-is-read](spark-temporary-folder-is-read.md)
- [standby-watcher-has-no-precedents](standby-watcher-has-no-precedents.md)
- [thin-chips-stall-alerts](thin-chips-stall-alerts.md)
- [tidied-night-with-serial-names-refused](tidied-night-with-serial-names-refused.md)
- [unlisted-empty-table-stands-for-a-lost-chip](unlisted-empty-table-stands-for-a-lost-chip.md)
- [upgraded-watcher-stops-under-clouds](upgraded-watcher-stops-under-clouds.md)
- [visit-counter-gap-newly-hidden](visit-counter-gap-newly-hidden.md)
- [visit-outranks-the-true-counter](visit-outranks-the-true-counter.md)
- [visit-saved-twice-when-its-time-moves-later](visit-saved-twice-when-its-time-moves-later.md)
- [watcher-appended-parquet](watcher-appended-parquet.md)
- [watcher-blind-to-renames-after-folder-is-replaced](watcher-blind-to-renames-after-folder-is-replaced.md)
- [watcher-checks-chips-by-name-only](watcher-checks-chips-by-name-only.md)
- [watcher-checksum-files](watcher-checksum-files.md)
- [watcher-drops-an-exchanged-file](watcher-drops-an-exchanged-file.md)
- [watcher-ends-on-parquet-without-a-usable-tmp](watcher-ends-on-parquet-without-a-usable-tmp.md)
- [watcher-folder-of-parquet](watcher-folder-of-parquet.md)
- [watcher-forgets-folder-whose-coverage-came-first](watcher-forgets-folder-whose-coverage-came-first.md)
- [watcher-gaps-waits-for-a-field-number](watcher-gaps-waits-for-a-field-number.md)
- [watcher-hangs-on-a-deleted-file](watcher-hangs-on-a-deleted-file.md)
- [watcher-holds-at-a-half-tidied-entry](watcher-holds-at-a-half-tidied-entry.md)
- [watcher-holds-for-what-is-settled](watcher-holds-for-what-is-settled.md)
- [watcher-holds-what-it-could-resend](watcher-holds-what-it-could-resend.md)
- [watcher-ignores-counter-after-a-time-in-the-name](watcher-ignores-counter-after-a-time-in-the-name.md)
- [watcher-ignores-gaps-in-long-ids](watcher-ignores-gaps-in-long-ids.md)
- [watcher-ignores-missing-chip-of-one-file](watcher-ignores-missing-chip-of-one-file.md)
- [watcher-misreports-why-it-waits](watcher-misreports-why-it-waits.md)
- [watcher-misses-change-inside-a-sent-subfolder](watcher-misses-change-inside-a-sent-subfolder.md)
- [watcher-names-the-wrong-cause](watcher-names-the-wrong-cause.md)
- [watcher-overtakes-part-file-when-names-start-again](watcher-overtakes-part-file-when-names-start-again.md)
- [watcher-resends-other-content-after-a-restore](watcher-resends-other-content-after-a-restore.md)
- [watcher-saves-a-loose-part-short](watcher-saves-a-loose-part-short.md)
- [watcher-saves-one-sealed-chip-file-as-the-exposure](watcher-saves-one-sealed-chip-file-as-the-exposure.md)
- [watcher-sends-part-of-what-is-vouched-for](watcher-sends-part-of-what-is-vouched-for.md)
- [watcher-sorts-a-counter-after-a-dot-as-text](watcher-sorts-a-counter-after-a-dot-as-text.md)
- [watcher-stops-at-what-is-no-file](watcher-stops-at-what-is-no-file.md)
- [watcher-takes-a-leftover-for-a-chip](watcher-takes-a-leftover-for-a-chip.md)
- [watcher-takes-a-times-fraction-for-a-counter](watcher-takes-a-times-fraction-for-a-counter.md)
- [watcher-trusts-a-file-that-it-saw-grow](watcher-trusts-a-file-that-it-saw-grow.md)
- [watcher-waits-for-coverage-after-a-restore](watcher-waits-for-coverage-after-a-restore.md)
- [way-back-to-4.0-holds-the-watcher](way-back-to-4.0-holds-the-watcher.md)
- [whole-exposure-held-as-numbered-part](whole-exposure-held-as-numbered-part.md)
- [whole-exposure-taken-for-a-chip](whole-exposure-taken-for-a-chip.md)
- [whole-sealed-folder-held-as-a-piece](whole-sealed-folder-held-as-a-piece.md)
- [whole-sealed-rafts-held-by-quiet-chips](whole-sealed-rafts-held-by-quiet-chips.md)
- [bad-own-column-holds-the-survey](bad-own-column-holds-the-survey.md)
- [cancelled-skip-still-gives-the-exposure-up](cancelled-skip-still-gives-the-exposure-up.md)
- [chip-called-missing-is-saved](chip-called-missing-is-saved.md)
- [chip-without-a-table-counts-as-quiet](chip-without-a-table-counts-as-quiet.md)
- [chips-manifest-takes-what-is-sound](chips-manifest-takes-what-is-sound.md)
- [chips-of-5.0-logs-miss-earlier-units](chips-of-5.0-logs-miss-earlier-units.md)
- [chips-resent-under-a-later-camera-wait-for-ever](chips-resent-under-a-later-camera-wait-for-ever.md)
- [chips-saved-in-a-rolling-upgrade-cannot-come-back](chips-saved-in-a-rolling-upgrade-cannot-come-back.md)
- [given-up-exposure-displaces-lost-ones](given-up-exposure-displaces-lost-ones.md)
- [idle-watcher-frozen-counts-as-dead](idle-watcher-frozen-counts-as-dead.md)
- [ingest-exits-0-without-a-chip](ingest-exits-0-without-a-chip.md)
- [ingest-exits-0-without-a-coverage](ingest-exits-0-without-a-coverage.md)
- [ingest-misses-units-that-another-file-cannot-have](ingest-misses-units-that-another-file-cannot-have.md)
- [ingest-of-a-folder-stops-at-a-saved-file](ingest-of-a-folder-stops-at-a-saved-file.md)
- [killed-watcher-saves-short](killed-watcher-saves-short.md)
- [late-chip-beyond-the-camera-blocks-the-resend](late-chip-beyond-the-camera-blocks-the-resend.md)
- [late-coverage-is-acknowledged](late-coverage-is-acknowledged.md)
- [late-coverage-of-a-second-watcher-blocks-the-resend](late-coverage-of-a-second-watcher-blocks-the-resend.md)
- [missing-line-holds-the-deadline](missing-line-holds-the-deadline.md)
- [new-exposure-under-a-lost-id-skips-checks](new-exposure-under-a-lost-id-skips-checks.md)
- [new-leader-forgets-watchers](new-leader-forgets-watchers.md)
- [one-faulty-file-loses-sound-chips](one-faulty-file-loses-sound-chips.md)
- [own-flux-of-5.0-by-two-watchers-cannot-come-back](own-flux-of-5.0-by-two-watchers-cannot-come-back.md)
- [paused-node-saves-short](paused-node-saves-short.md)
- [resend-misses-an-earlier-time-scale](resend-misses-an-earlier-time-scale.md)
- [resend-refused-under-a-later-camera-and-column](resend-refused-under-a-later-camera-and-column.md)
- [resent-chips-fail-under-a-later-camera](resent-chips-fail-under-a-later-camera.md)
- [resent-chips-miss-a-repeated-camera](resent-chips-miss-a-repeated-camera.md)
- [rewritten-table-holds-a-chip-already-sent](rewritten-table-holds-a-chip-already-sent.md)
- [rsync-deletes-the-receipts](rsync-deletes-the-receipts.md)
- [seal-misses-the-id-of-a-table-in-counts](seal-misses-the-id-of-a-table-in-counts.md)
- [seal-mjd-is-no-longer-tai](seal-mjd-is-no-longer-tai.md)
- [seal-passes-a-part-file-beside-loose-chips](seal-passes-a-part-file-beside-loose-chips.md)
- [skip-leaves-the-watcher-waiting](skip-leaves-the-watcher-waiting.md)
- [skipped-row-keeps-its-limit](skipped-row-keeps-its-limit.md)
- [skipped-row-stops-a-camera-with-coverage](skipped-row-stops-a-camera-with-coverage.md)
- [spaced-table-of-5.0-cannot-come-back](spaced-table-of-5.0-cannot-come-back.md)
- [survey-in-utc-makes-a-rival](survey-in-utc-makes-a-rival.md)
- [two-coverages-miss-earlier-units](two-coverages-miss-earlier-units.md)
- [two-watchers-blow-up-the-log](two-watchers-blow-up-the-log.md)
- [unlisted-file-gets-the-wrong-advice](unlisted-file-gets-the-wrong-advice.md)
- [vanished-share-counts-as-silence](vanished-share-counts-as-silence.md)
- [vanished-subfolder-counts-as-silence](vanished-subfolder-counts-as-silence.md)
- [watcher-blind-to-a-link-made-early](watcher-blind-to-a-link-made-early.md)
- [watcher-blind-to-a-reused-inode](watcher-blind-to-a-reused-inode.md)
- [watcher-finds-a-folder-past-the-deadline](watcher-finds-a-folder-past-the-deadline.md)
- [watchers-lone-coverage-is-lost](watchers-lone-coverage-is-lost.md)
- [wrong-chip-takes-a-sound-one](wrong-chip-takes-a-sound-one.md)
- [wrong-first-chip-refuses-the-rest](wrong-first-chip-refuses-the-rest.md)
- [wrong-time-at-one-watcher-stops-the-survey](wrong-time-at-one-watcher-stops-the-survey.md)

### The web page

- [page-hidden-tab-never-warns](page-hidden-tab-never-warns.md)
- [page-keeps-a-replaced-cluster](page-keeps-a-replaced-cluster.md)
- [page-mirror-never-gets-waits](page-mirror-never-gets-waits.md)
- [page-mirror-says-promise-kept](page-mirror-says-promise-kept.md)
- [page-object-is-stale](page-object-is-stale.md)
- [page-on-a-mirror-misleads](page-on-a-mirror-misleads.md)
- [page-raw-failures](page-raw-failures.md)
- [page-misses-withdrawals](page-misses-withdrawals.md)
- [page-search-swaps-labels](page-search-swaps-labels.md)
- [page-search-takes-a-name-for-degrees](page-search-takes-a-name-for-degrees.md)
- [page-small-faults](page-small-faults.md)
- [page-summary-of-a-twin](page-summary-of-a-twin.md)
- [page-verdict-of-another-night](page-verdict-of-another-night.md)
- [page-download-lacks-a-new-withdrawal](page-download-lacks-a-new-withdrawal.md)
- [page-keeps-a-lost-withdrawal](page-keeps-a-lost-withdrawal.md)
- [page-tables-are-cut](page-tables-are-cut.md)
