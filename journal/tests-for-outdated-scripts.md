# Tests and copies for the scripts that no longer reach their bugs

## The problem

The scripts that first showed these bugs write no seals, lack `--without`, or rely on how release 3.1 stored and locked. On 4.0.0 they stop before their fault. Each bug's entry names a test, but two of those had been deleted since.

## The check on release 4

Many of these tests went with release 5; [the last section](#the-check-on-release-5) has today's. Reading a test does not show that it still reaches its bug. So each fault was put back into a copy of the code, or its nearest form where that code is gone. Every test below then failed. The faults went in two batches, so a failure was matched to its fault by where it failed.

| bug | test | the fault that was put back |
| --- | --- | --- |
| [watcher-checksum-files](bugs/watcher-checksum-files.md) | `WatcherRegressionTest.theChecksumFileOfOneEntryDoesNotHoldUpTheNext` | A `.crc` file is no litter |
| [watcher-appended-parquet](bugs/watcher-appended-parquet.md) | `SealTest.noRenameMarkerOrFormatIsASeal` | A Parquet file needs no seal |
| [watcher-folder-of-parquet](bugs/watcher-folder-of-parquet.md) | `WatcherRegressionTest.finishedPartsDoNotShowThatTheirFolderIsWhole` | Finished files vouch for their folder |
| [ingest-saves-one-chip-of-many-despite-chips](bugs/ingest-saves-one-chip-of-many-despite-chips.md) | `FilesTest.oneChipsFileIsNoWholeExposure` | A lone file is not held to `--chips` |
| [watcher-forgets-folder-whose-coverage-came-first](bugs/watcher-forgets-folder-whose-coverage-came-first.md) | `WatcherTest.aSubfolderWhoseCoverageComesFirstKeepsItsPlace` | An entry with no detections is retired |
| [missing-chips-saved-by-default](bugs/missing-chips-saved-by-default.md) | `FilesTest.unaskedEachExposureNeedsEveryChipThatTheOthersHave` | A tenth of the chips may be absent |
| [watcher-blind-to-renames-after-folder-is-replaced](bugs/watcher-blind-to-renames-after-folder-is-replaced.md) | `WatcherTest.renamesIntoAFolderThatWasReplacedAreSeen` | A folder with another inode is not listed |
| [rsync-marker-vouches-for-a-stale-chip](bugs/rsync-marker-vouches-for-a-stale-chip.md) | `RsyncTest.aMarkerThatCameWithItsTimeWaitsWhateverRsyncDoesNext` | A copied marker counts |
| [watcher-overtakes-part-file-when-names-start-again](bugs/watcher-overtakes-part-file-when-names-start-again.md) | `WatcherTest.anUnfinishedFileIsNotOvertakenWhenNamesStartAgain` | An earlier name is always of the past |
| [watcher-resends-other-content-after-a-restore](bugs/watcher-resends-other-content-after-a-restore.md) | `WatcherTest.afterARestoreALateCoverageIsStillLeftOut`, `afterARestoreNothingElseTakesALostId` | The log's hash is not compared |
| [watcher-waits-for-coverage-after-a-restore](bugs/watcher-waits-for-coverage-after-a-restore.md) | `WatcherTest.afterARestoreNoEntryWaitsForACoverageThatItNeverHad` | A lost entry waits for coverage if the last that was sent had one |
| [two-go-ons-share-a-term](bugs/two-go-ons-share-a-term.md) | `RivalHistoriesTest.aVoterFromAnEarlierGoOnNeverWinsAgainstThoseOfTheLast` | A `go-on` has a fixed term and no id |
| [lost-exposures-still-streamed](bugs/lost-exposures-still-streamed.md) | `LostHistoryEndToEndTest.afterGoingOnWithALossAnIdThatIsUsedAgainNeverGivesItsOldAlerts`, `aReaderOfWhatWasGivenUpIsToldSoThoughItSendsNoDigest` | `go-on` does not wait, and `after=` needs no digest |
| [kafka-spare-id-escapes-the-fence](bugs/kafka-spare-id-escapes-the-fence.md) | `TakeOverTest.aPublisherOfRelease3IsStoppedUnderAnyOfItsIds` | Only the first id is fenced |
| [damaged-mirror-cannot-be-rewound](bugs/damaged-mirror-cannot-be-rewound.md) | `RewindTest.aDamagedShardIsFetchedAgainAfterARewind` | A damaged shard ends the rewind |
| [copy-stays-with-trickling-upstream](bugs/copy-stays-with-trickling-upstream.md) | `HttpUpstreamTest.aCopyLeavesAnUpstreamThatTricklesOrLacksTheData` | No request is ever late |
| [interrupted-restore-starts-empty](bugs/interrupted-restore-starts-empty.md) | `FolderStatesTest.noNodeStartsAfterAnInputThatCouldNotBeRead` | The backup is opened before the nodes are barred |
| [shard-moves-fill-the-disks](bugs/shard-moves-fill-the-disks.md) | `NodeReportsTest.aDeadNodesShardsMoveOnlyAsFarAsTheDisksHaveRoom`, `StoreCostTest.aCopyStopsAtTheReserve` | Neither the leader nor the copy looks at the room |
| [leader-cut-from-brokers-stops-kafka](bugs/leader-cut-from-brokers-stops-kafka.md) | `HandOverEndToEndTest.aLeaderThatCannotReachTheBrokersGivesWayToANodeThatCan` | A stopped publisher is never tried |
| [deleted-topic-is-remade-and-written-to](bugs/deleted-topic-is-remade-and-written-to.md) | `TopicWatchTest.aDeletionEndsASendAndATopicThatTheBrokersRemakeIsRefused` | A topic that the brokers made is taken |

## What it showed

`WatcherTest.aChecksumFileHoldsNothingUp` read as sound, and passed with its fault put back: it has no later entry for the file to hold up. And nothing tested a folder of finished parts. `WatcherRegressionTest` has both.
The wait for coverage came back only once four separate guards were taken out.

## The copies for release 5

Release 5 outdated more scripts, and 55 in all no longer ask their question. Here is what we changed in a copy of each, so that it does. [The run](shared-bugs-on-release-5.md) has the verdicts. No fault was put back to check these copies.
Kafka's consumer is librdkafka, with the manual's two timeouts. Where there is no publisher to break, a copy breaks the node that now serves the consumer, and most also count repeats.

| script | the change |
| --- | --- |
| `clients/rsync-interrupted-saves-a-partial-subfolder`, `clients/rsync-marker-vouches-for-a-stale-chip`, `clients/watcher-blind-to-renames-after-folder-is-replaced`, `clients/watcher-forgets-folder-whose-coverage-came-first`, `clients/watcher-ignores-counter-after-a-time-in-the-name`, `clients/watcher-overtakes-part-file-when-names-start-again`, `clients/watcher-waits-for-coverage-after-a-restore`, `files/watcher-appended-parquet`, `files/watcher-checksum-files`, `files/watcher-folder-of-parquet`, `peers/rsync-skipped-file-saves-short` | Each entry gets a manifest, in place of a marker or a rename |
| `clients/ingest-saves-one-chip-of-many-despite-chips` | A folder of many chips is sent with `--whole`. The lone chip is tried with `--whole --chips`, and with no option |
| `clients/watcher-drops-an-exchanged-file` | Each entry gets a manifest, in place of a marker or a rename. The mended file's comes before the exchange |
| `clients/watcher-hangs-on-a-deleted-file` | Each entry gets a manifest, in place of a marker or a rename. `previous 1` replaces the `.skip` file |
| `clients/watcher-misses-change-inside-a-sent-subfolder` | Each entry gets a manifest, in place of a marker or a rename, which is written again after the change. A change under an unchanged manifest was not tried |
| `clients/watcher-resends-other-content-after-a-restore` | Each entry gets a manifest, in place of a marker or a rename. The late coverage has its own |
| `feeding/chip-deadline-drops-a-sealed-chip` | Chips' manifests, and a camera with the same deadline |
| `feeding/late-chip-saves-a-visit-twice` | `seal` numbers the chips, and a camera's deadline replaces the `.missing` file |
| `peers/rsync-same-second-keeps-a-stale-chip` | Each entry gets a manifest, in place of a marker or a rename. If the watcher waits, `rsync -c` must release it |
| `suspects/missing-chips-saved-by-default` | The whole folders are sent with `--whole`, and the short one still with no option |
| `uploads/damaged-gzip-saved-short` | `--same-time` |
| `caches/rewind-cuts-a-mirror-whose-upstream-is-only-behind` | `restore --reopen` |
| `keeping/last-lost-ends-incremental-backups` | `reopen` |
| `keeping/resend-jumps-past-the-earlier-release-check` | That is left out, and the resend is refused until `reopen` |
| `recovery/two-go-ons-share-a-term` | `--without` and `--reopen` |
| `suspects/lost-exposures-still-streamed` | `without=2`, and `reopen` |
| `caches/damaged-mirror-cannot-be-rewound` | It flips the bit in one of those |
| `mirrors/copy-stays-with-trickling-upstream` | It counts those too |
| `operating/interrupted-restore-starts-empty` | It stops the restore at any open file of the backup |
| `voters/votes-stay-in-one-zone` | It waits only for the shards to move |
| `clients/mirror-planned-stop-repeats-kafka-alerts` | A consumer reads the mirror through ten planned stops, and another reads it afterwards |
| `faults/kafka-cure-kills-every-leader` | A consumer with raised limits asks for the alert of 155 MB. It gets `MESSAGE_TOO_LARGE`, and no node ends |
| `faults/one-large-alert-halts-all-topics` | A consumer's progress replaces `completeThrough` |
| `feeding/kafka-held-topic-never-retried-beside-an-undeclared-column` | `alerts` must flow beside a topic whose column is undeclared, and that topic once it is declared |
| `feeding/kafka-standby-stays-halted-after-the-column-is-declared` | The same on a mirror, which must be ready |
| `kafka/broker-cut-from-controller-stops-and-repeats` | A follower is cut off from the other nodes, and not from the consumer |
| `kafka/broker-power-cut-skips-alerts` | The node loses power, and an old and a new consumer must have every alert |
| `kafka/cut-off-leader-keeps-fencing-its-successor` | Six leaders in turn are cut off from the other nodes, and not from the consumer |
| `kafka/deleted-topic-is-remade-and-written-to` | A topic is removed under a consumer that may create topics, and is then made again |
| `kafka/leader-cut-from-brokers-stops-kafka` | One healthy node loses only its route to the consumer |
| `kafka/remove-node-of-the-leader-repeats-kafka-alerts` | Two consumers read the nodes through both removals, and count repeats |
| `kafka/restore-before-kafka-from-halts-kafka` | A consumer reads the restored node, after `--reopen` |
| `operating/restore-moves-kafka-port` | It tries the embedded port itself |
| `peers/kafka-restored-brokers-loss-unseen` | A node returns on an old copy of its folder, and a consumer starts there |
| `publishing/leader-that-is-behind-stops-kafka` | The consumer reads the nodes |
| `readers/kafka-consumer-skips-alerts-while-registry-node-is-down` | It waits for `lastPublished`, and replaces the page's three addresses |
| `recovery/release-1-topic-refused-after-restore` | A consumer reads the restored node, after `--reopen`, and with `kafka-handover` if that is asked for |
| `reports/kafka-guide-consumer-skips-an-alert` | It waits for `lastPublished` |
| `suspects/kafka-lagging-broker-taken-for-a-deletion` | A node that was cut off before a topic was made must not deny it |
| `suspects/kafka-settings-checked-only-at-take-over` | A stock client tries to make `alerts` compacted, allow unclean elections, delete it, and produce a record and a tombstone. All are refused, and the topic is whole |

Five have no copy, since they break `skytile-positions`, a second publisher or a broker's elections: `kafka/deleted-positions-topic-comes-back-unreplicated`, `kafka/two-surveys-share-a-topic`, `peers/kafka-tombstone-stops-the-publisher`, `publishing/kafka-spare-id-escapes-the-fence`, `suspects/kafka-unclean-election-under-a-running-publisher`. The table's last row shows that no client can write to a topic or change it.

## The check on release 5

Each fault below was put back by itself, on 4c126521 or eed2f34d. Release 5 removed most of the code that had these bugs, so most faults are the nearest form that today's code allows, and one often stands for several scripts.
Each test failed with its fault, and passes without it. The scripts' copies were not run against the faults.

| scripts | test | the fault |
| --- | --- | --- |
| `rsync-marker-vouches-for-a-stale-chip`, `rsync-same-second-keeps-a-stale-chip`, `watcher-appended-parquet` | `ManifestModelTest` | A file's hash is not compared |
| `rsync-interrupted-saves-a-partial-subfolder`, `rsync-skipped-file-saves-short`, `watcher-folder-of-parquet` | `ManifestTest.anAbsentHalfRefusesTheOtherWhateverItsName`, `ManifestModelTest` | A listed file that is absent is left out |
| `missing-chips-saved-by-default` | `FilesTest.soDoesAnExposureInSeveralFiles` | Several files need no manifest |
| `ingest-saves-one-chip-of-many-despite-chips` | `FilesTest.oneChipsFileNeedsAManifestOrTheUsersWord`; `chipFilesAreHeldToTheChipsThatAreGivenAndSoIsOneTable` | One chip's file needs no manifest; `--chips` is not checked |
| `ingest-takes-one-chips-seal-for-the-exposures`, `watcher-saves-one-sealed-chip-file-as-the-exposure` | `ChipManifestsEndToEndTest.eachWorkerMayIngestItsOwnChip`, `withoutADeadlineNoOrderOfChipsSavesAnExposureShort`; `SealerTest.oneChipsFileIsNeverSealedAsTheWholeUnasked` | A chip's manifest is sent as the whole; `seal` takes a chip's file for it |
| `skip-file-of-a-chip-gives-up-an-exposure` | `FilesTest.aChipOrAnAttemptThatIsSetAsideGivesUpNoExposure` | Any `.skip` gives up its number |
| `watcher-ignores-counter-after-a-time-in-the-name`, `rsync-interrupted-first-entry-out-of-turn` | `WatcherTest.aLateExposureIsNotOvertakenWhateverTheNames` | `previous` is ignored |
| `watcher-overtakes-part-file-when-names-start-again` | `WatcherTest.aCountThatBeginsAgainOvertakesNothing` | What follows a rival of a saved id is sent |
| `watcher-blind-to-renames-after-folder-is-replaced` | `ManifestIndexTest.aWholeLookFindsWhatANewWatcherWould` | An inbox with another inode is not read again |
| `watcher-drops-an-exchanged-file` | **New:** `WatcherRegressionTest.filesThatAreReplacedByOthersOfTheirSizeAndTimeAreReadAgain` | A manifest with another inode is not read again |
| `watcher-forgets-folder-whose-coverage-came-first` | **New:** `WatcherRegressionTest.anExposureWhoseCoverageComesFirstKeepsItAndItsPlace` | A manifest of only a coverage is forgotten |
| `watcher-hangs-on-a-deleted-file` | `WatcherTest.aPreviousGivesUpWhatCannotGo` | Nothing passes a manifest that cannot go |
| `watcher-misses-change-inside-a-sent-subfolder` | `WatcherTest.otherRowsForASavedIdAreReportedAndHoldNothingUp` | Other rows for a saved id are not reported |
| `watcher-resends-other-content-after-a-restore` | `ResendingTest.changedFilesDoNotTakeALostId`, `aChipOrACoverageThatCameLateIsStillLeftOut` | The log's hash is not compared |
| `watcher-waits-for-coverage-after-a-restore` | **New:** `WatcherRegressionTest.aLostExposureWaitsForNoCoverageThatItNeverHad` | A lost exposure gets a new one's checks |
| `watcher-checksum-files` | `FilesTest.whatAJobHasNotCommittedRefusesItsFolder` | A `.crc` file is no litter, and any hidden file is unfinished. The first alone does no harm |
| `chip-deadline-drops-a-sealed-chip` | `ChipManifestsEndToEndTest.aChipThatIsBeingCopiedHoldsOffTheDeadlineThatEarlierChipsBegan` | The watcher lets the deadline pass while it has more |
| `late-chip-saves-a-visit-twice` | `NumberingTest.aVisitIsTheSameOneThoughItsEarliestChipCameOrWent` | A visit's time must be equal |
| `damaged-gzip-saved-short` | `TextRowsTest.aGzipFileOfSeveralMembersIsReadWholeOrRefused` | The JDK's reader |
| `rewind-cuts-a-mirror-whose-upstream-is-only-behind` | `RewindTest.anUpstreamThatIsCatchingUpAtAnyPaceCostsNothing` | The next id is asked for again, and any digest is another history |
| `damaged-mirror-cannot-be-rewound` | `RewindTest.aDamagedShardIsFetchedAgainAfterARewind` | A damaged shard ends the rewind |
| `copy-stays-with-trickling-upstream` | `HttpUpstreamTest.aCopyLeavesAnUpstreamThatTricklesOrLacksTheData` | No request is ever late |
| `last-lost-ends-incremental-backups` | `BackupWriterTest.aBackupFollowsItsSurveyThroughForksButNotOntoAnotherBranch` | Timelines are compared by equality |
| `resend-jumps-past-the-earlier-release-check` | `RecipeRestoreEndToEndTest.soItIsAfterAGoOn` | A lost id is taken without a receipt or `reopen` |
| `two-go-ons-share-a-term` | `RivalHistoriesTest.aVoterFromAnEarlierGoOnNeverWinsAgainstThoseOfTheLast` | A `go-on` has a fixed term, and no voters are rivals |
| `lost-exposures-still-streamed` | `LostHistoryEndToEndTest.afterGoingOnWithALossAnIdThatIsUsedAgainNeverGivesItsOldAlerts`; `aReaderOfWhatWasGivenUpIsToldSoThoughItSendsNoDigest` | `go-on` does not wait; a position past a fork is served |
| `interrupted-restore-starts-empty` | `FolderStatesTest.noNodeStartsAfterAnInputThatCouldNotBeRead` | The nodes are not barred first |
| `restore-moves-kafka-port` | `FolderStatesTest.aRestoreKeepsThePortOfEmbeddedKafka` | The port is not written down |
| `release-1-topic-refused-after-restore` | `FolderStatesTest.anEarlierReleasesBackupIsRestoredBehindEmbeddedKafkaOnlyWithAHandover` | A restore asks for no handover |
| `votes-stay-in-one-zone` | `PlacementTest.aZoneThatReturnsGetsItsVotesAndReplicasBack` | Present voters outrank emptier zones, and nothing spreads them afterwards |
| `kafka-cure-kills-every-leader`, `one-large-alert-halts-all-topics` | `KafkaServerTest.anAlertThatNoAnswerCanHoldIsAnErrorAndIsNotSkipped` | Such an alert is skipped. That other topics go on was not checked |
| `broker-power-cut-skips-alerts` | `KafkaConsumersTest.aConsumerWhoseOffsetWasNeverGivenOutSkipsNothing`; `aLiveConsumerGetsAllOfAHistoryThatWasLostTwice` | A fetch past the end just waits; a fork's offsets do not jump |
| `kafka-restored-brokers-loss-unseen` | `KafkaConsumersTest.aConsumerThatIsAheadOfTheNodeWaits` | A node that is behind takes its own end for the survey's |
| `deleted-topic-is-remade-and-written-to` | `TopicOffsetsModelTest.offsetsAreTheSameEverywhereDenseNeverReusedAndResumeAtTheFork` | A topic that is made again has the old one's offsets |
| `kafka-lagging-broker-taken-for-a-deletion` | `NewTopicTest.aTopicIsCalledUnknownOnlyIfItIsNotDeclared` | A node calls a topic unknown without asking |
| `kafka-settings-checked-only-at-take-over` | `KafkaConsumersTest.aProducerIsRefusedAndMakesNoTopic` | A producer is not refused |
| `broker-cut-from-controller-stops-and-repeats`, `leader-that-is-behind-stops-kafka` | **New:** `PartitionErrorsTest` | A node that cannot serve a partition calls the offset out of range |
| `kafka-guide-consumer-skips-an-alert`, `kafka-consumer-skips-alerts-while-registry-node-is-down` | `test_recipes.py`, the guide's consumer | The page lets librdkafka store the offsets. The test then waits for the lost alert, and we stopped it after 200 s |

**Where a test is new,** the quick tests of that code had passed with the fault. We did not run the whole suite against any fault, so a slower one may have caught it, as `ResendModelEndToEndTest` did with the lost exposure's checks.
No Java test named the error with which a node gives up a partition. A consumer that resets to the earliest offset loses nothing by the wrong one, but a stock one would skip.

**Not reached.** These guarded repeats or delays of the publisher, and no fault was put back for them: `mirror-planned-stop-repeats-kafka-alerts`, `cut-off-leader-keeps-fencing-its-successor`, `remove-node-of-the-leader-repeats-kafka-alerts`, `leader-cut-from-brokers-stops-kafka`, `restore-before-kafka-from-halts-kafka`, `kafka-held-topic-never-retried-beside-an-undeclared-column` and `kafka-standby-stays-halted-after-the-column-is-declared`. The five with no copy have no subject left.
