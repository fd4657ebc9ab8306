# The bugs' scripts on release 5

## The problem

Testers of earlier releases left 209 scripts, each of which shows one bug on the product's own programs. A script ends as `kept`, as `BROKEN`, or as `NOT TRIED` if it could not set up its case.
Release 5 removed much that they use, so a script that is not kept may show a fault or only its own age. We ran them all, and settled which for each.

## The first run

It was of 7930d3a8, three to ten scripts at a time, on a machine of 32 cores whose load was mostly between 100 and 500. Each ran once, and without its control. Some bugs are races, so one `kept` proves little.

| verdict | scripts |
| --- | --- |
| kept | 151, among them all 16 of the bugs that were open in 4.1 |
| BROKEN | 6 |
| NOT TRIED | 52 |

Of those 58, one shows a fault, one depends on the machine, one is unexplained, and 55 are outdated. We [changed copies](tests-for-outdated-scripts.md#the-copies-for-release-5) of 50 of the outdated ones, and 49 were kept. The other five have nothing left to break.

| script | verdict | reason | then |
| --- | --- | --- | --- |
| `faults/dense-field-kills-every-leader` | BROKEN | [An open bug](bugs/densest-field-waits-for-more-memory.md): the exposure waits for more memory. No node ends | Kept on 4.1, and at 640 MiB |
| `mirrors/far-mirror-falls-behind` | BROKEN | An exposure waited 136 s on the busy machine, where 60 s are allowed | Kept in four of five runs on 4 cores of its own: see below |
| `streams/returning-readers-stop-node` | NOT TRIED | Unknown: see below | Kept on 4 cores of its own |
| `clients/ingest-saves-one-chip-of-many-despite-chips` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/rsync-interrupted-saves-a-partial-subfolder` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/rsync-marker-vouches-for-a-stale-chip` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/watcher-blind-to-renames-after-folder-is-replaced` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/watcher-drops-an-exchanged-file` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/watcher-forgets-folder-whose-coverage-came-first` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/watcher-hangs-on-a-deleted-file` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/watcher-ignores-counter-after-a-time-in-the-name` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/watcher-misses-change-inside-a-sent-subfolder` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/watcher-overtakes-part-file-when-names-start-again` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/watcher-resends-other-content-after-a-restore` | NOT TRIED | It writes no manifest | Copy: kept |
| `clients/watcher-waits-for-coverage-after-a-restore` | NOT TRIED | It writes no manifest | Copy: kept |
| `feeding/chip-deadline-drops-a-sealed-chip` | NOT TRIED | It writes no manifest | Copy: kept |
| `feeding/late-chip-saves-a-visit-twice` | NOT TRIED | It writes no manifest | Copy: kept |
| `files/watcher-appended-parquet` | BROKEN | It writes no manifest | Copy: kept |
| `files/watcher-checksum-files` | BROKEN | It writes no manifest | Copy: kept |
| `files/watcher-folder-of-parquet` | BROKEN | It writes no manifest | Copy: kept |
| `peers/rsync-same-second-keeps-a-stale-chip` | NOT TRIED | It writes no manifest | Copy: kept |
| `peers/rsync-skipped-file-saves-short` | NOT TRIED | It writes no manifest | Copy: kept |
| `suspects/missing-chips-saved-by-default` | NOT TRIED | It writes no manifest | Copy: kept |
| `uploads/damaged-gzip-saved-short` | NOT TRIED | It gives one time two ids | Copy: kept |
| `caches/rewind-cuts-a-mirror-whose-upstream-is-only-behind` | NOT TRIED | It uploads after a restore, without receipts or `reopen` | Copy: NOT TRIED on 2 shared cores, where the mirror took over 20 s to start; kept on 2 of its own |
| `keeping/last-lost-ends-incremental-backups` | NOT TRIED | It uses `last-lost` | Copy: kept |
| `keeping/resend-jumps-past-the-earlier-release-check` | NOT TRIED | It uses `--last-lost` | Copy: kept |
| `recovery/two-go-ons-share-a-term` | NOT TRIED | Its `go-on` lacks `--without`, as since 4.0 | Copy: kept |
| `suspects/lost-exposures-still-streamed` | NOT TRIED | Its `go-on` lacks `without=`, as since 4.0 | Copy: kept |
| `caches/damaged-mirror-cannot-be-rewound` | NOT TRIED | It looks for a `.run` file, and a mirror's copy is in `.runs` files | Copy: kept |
| `mirrors/copy-stays-with-trickling-upstream` | NOT TRIED | It counts requests for pages, and a copy asks for runs | Copy: kept |
| `operating/interrupted-restore-starts-empty` | NOT TRIED | It waits for the restore to open a `.run` file | Copy: kept |
| `voters/votes-stay-in-one-zone` | NOT TRIED | It waits for a vote to move that now stays. It ends the same way on 4.1 | Copy: kept |
| `clients/mirror-planned-stop-repeats-kafka-alerts` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `faults/kafka-cure-kills-every-leader` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `faults/one-large-alert-halts-all-topics` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `feeding/kafka-held-topic-never-retried-beside-an-undeclared-column` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `feeding/kafka-standby-stays-halted-after-the-column-is-declared` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `kafka/broker-cut-from-controller-stops-and-repeats` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `kafka/broker-power-cut-skips-alerts` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `kafka/cut-off-leader-keeps-fencing-its-successor` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `kafka/deleted-topic-is-remade-and-written-to` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `kafka/leader-cut-from-brokers-stops-kafka` | NOT TRIED | It needs the publisher or its brokers | Copy: BROKEN, as a stated limit |
| `kafka/remove-node-of-the-leader-repeats-kafka-alerts` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `kafka/restore-before-kafka-from-halts-kafka` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `operating/restore-moves-kafka-port` | BROKEN | It takes `kafka` in `cluster.json` for one address | Copy: kept |
| `peers/kafka-restored-brokers-loss-unseen` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `publishing/leader-that-is-behind-stops-kafka` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `readers/kafka-consumer-skips-alerts-while-registry-node-is-down` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `recovery/release-1-topic-refused-after-restore` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `reports/kafka-guide-consumer-skips-an-alert` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `suspects/kafka-lagging-broker-taken-for-a-deletion` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `suspects/kafka-settings-checked-only-at-take-over` | NOT TRIED | It needs the publisher or its brokers | Copy: kept |
| `kafka/deleted-positions-topic-comes-back-unreplicated` | NOT TRIED | It needs the publisher or its brokers | No copy: what it breaks has gone |
| `kafka/two-surveys-share-a-topic` | NOT TRIED | It needs the publisher or its brokers | No copy: what it breaks has gone |
| `peers/kafka-tombstone-stops-the-publisher` | NOT TRIED | It needs the publisher or its brokers | No copy: what it breaks has gone |
| `publishing/kafka-spare-id-escapes-the-fence` | NOT TRIED | It needs the publisher or its brokers | No copy: what it breaks has gone |
| `suspects/kafka-unclean-election-under-a-running-publisher` | NOT TRIED | It needs the publisher or its brokers | No copy: what it breaks has gone |

## What it found

- [The densest field now waits for more memory](bugs/densest-field-waits-for-more-memory.md). That is open.
- [A restore passed the Kafka handover](bugs/restore-passes-the-kafka-handover.md), so a consumer could skip alerts. No script failed for it: it showed in a script's output. It is fixed.
- [JSON keys came in another order](bugs/json-keys-in-another-order.md) in each process. `keeping/mirror-without-outlook-drops-columns` had been BROKEN for that before this run, and was kept in it by chance. It is fixed.
- A consumer that cannot reach one healthy node waits for that node's partitions, as it would for a broker's. It had 1,241 of an exposure's 2,000 alerts after 100 s. With the route back it had all within a second, and repeated those that it had not been able to commit. The manual's "cut off" could be read as covering this, and now says otherwise.

**One failure is unexplained.** In the set-up of `streams/returning-readers-stop-node`, a lone node with 1,024 MiB did not save the 76th of 100 exposures of 400,000 detections within 120 s. The script keeps neither the answers nor the node's log, so we cannot say whether the node had ended.
A copy that keeps both then filled such a node 25 times on the same commit and the same shared machine, and never failed.

**Four scripts were kept for a poor reason,** since release 5 refused their seals or folders before their case began: `clients/rsync-interrupted-first-entry-out-of-turn`, `feeding/ingest-takes-one-chips-seal-for-the-exposures`, `feeding/watcher-saves-one-sealed-chip-file-as-the-exposure` and `kafka/skip-file-of-a-chip-gives-up-an-exposure`.
Their copies, with manifests or `--whole`, were kept too. We found them by searching the output for release 5's refusals and by reading the watcher's scripts, so there may be others.

## The second run

After the fixes we ran 169 of the scripts again, with the copy in place of each outdated one: 143 on 93c04b2a, and 26 on 0a959c33. That took in all that had not been kept, but for the five with no copy and the far mirrors below. There was no time for the rest.

160 were kept. The dense field and the consumer without a route to one node were BROKEN again.
Seven more failed while the machine's load rose to over 500, and each was then kept on 0a959c33, four at a time on 8 cores of their own.

| script | on the busy machine |
| --- | --- |
| `answers/interleaved-times-stall-long-histories` | BROKEN: 48 alerts had not come after 46 s. On its own cores they took 13 s |
| `files/watcher-appended-parquet` | BROKEN: nothing was saved in the 5 s that it waits |
| `answers/watchlist-table-not-as-of-one-exposure`, `copies/power-cut-undoes-a-finished-promotion`, `delivery/quoted-least-long-dropped-from-in`, `keeping/ready-mirror-lacks-a-withdrawal`, `suspects/lost-exposures-still-streamed` | NOT TRIED: the set-up was too slow |

**The far mirrors pass, but not always.** These are the longest waits of `mirrors/far-mirror-falls-behind`, each on 4 cores of its own and a disk that others shared.

| build | longest wait, in each run |
| --- | --- |
| 7930d3a8 | 36 s |
| 93c04b2a | **118 s**, and then beside 4.1: 15 s, 18 s, 37 s |
| 4.1.0 | 19 s, 16 s, 17 s |

As [the bug's file](bugs/far-mirror-falls-behind.md) says, a gap can miss one of the short times in which both mirrors are up, and each miss costs a round. Release 5 seems to have missed in three of five runs, and 4.1 in none of three. Only the last three of each ran side by side, so that may be the machine's load, or a slower start of release 5's mirror. We did not find out which.

## On release 5.1

Before its last fixes we ran 207 scripts once each on 98f8d918, six at a time on seven cores: all but the 55 outdated ones and those on Kafka's consumers and on tables. **All were kept.** Five need the builds of earlier releases, and ran a few commits later.
The 17 on tables were kept too. Of the 16 on Kafka's consumers 14 were, and the other two in their changed copies: [MirrorMaker's](bugs/mirrormaker-stops-at-a-large-alert.md) has the old guide's settings, and [the wrong clock's](bugs/wrong-clock-expires-commits.md) expects offsets from 0.
