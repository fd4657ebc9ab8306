# The tests that guard twenty bugs whose scripts no longer reach them

## The problem

The scripts that first showed these bugs write no seals, lack `--without`, or rely on how release 3.1 stored and locked. On 4.0.0 they stop before their fault. Each bug's entry names a test, but two of those had been deleted since.

## The check

Reading a test does not show that it still reaches its bug. So each fault was put back into a copy of the code, or its nearest form where that code is gone. Every test below then failed. The faults went in two batches, so a failure was matched to its fault by where it failed.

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
