# A second reading of release 5's changed tests

A test that is wrong, or whose mechanism has gone, must have a successor that is as strict for every promise that stays. This reading was made apart from the changes, by a reader who wrote none of them.
It covers the tests in the table, and not the publisher's other deleted tests. Each figure is from one run of one test method. A verdict without a figure comes from reading alone.

## Seed 10641

[Homes for a backlog's files](homes-for-files.md) says that this seed fails the audit of the tiles. It fails at the commit "Record what the voters and the leader still do more than other nodes".
It passes at three later ones, the newest among them. `TileAudit` and `TileQuorum` are as they were in 4.1.0, so those passes show only that the seed now takes another course.

No data was lost, and none could have been within the promise. At 26.4 s the leader raised the watermark to 30, with node 0 given up. Shard 4 was on nodes 1, 5 and 0, and node 4 was its newcomer.

That file is wrong to say that all three earlier replicas had synced it. Nodes 1 and 5 had, and node 0 had synced only 26. The audit listed node 0 because it was damaged, and a damaged node counts as having its copy.
So exposures 27 to 30 of that shard were left on two disks. Losing both would be damage to all three replicas, which no promise covers.

The audit does misjudge. No acting leader had heard node 0 since about 17.8 s, and a leader's clock had since jumped by over half an hour, which the simulation counts as time that has passed.
The audit noted node 0 as present at 23 s, when the leader was paused. That leader heard it once on waking, but another had taken over.

The mend is to add `site.machines.get(leader).life.isRunning()` to the condition in `TileAudit.notePresence`. With it the seed runs to its end at the failing commit, and every other check holds.
It excuses only a node that no running leader could have heard.

## The tests

| test | verdict | why, and the smallest change that restores a guard |
| --- | --- | --- |
| `CatchingUpTest`, the scattered crowd | **weaker** | The cost model was changed after a failure. See below |
| `ManyStreamsTest`, the stalled reader | **weaker** | Its cache of sheets went from 16 KiB to 1 MiB. With the old one, 26,400 heads are fetched, where the old test allowed 13,200. So a stalled filter whose hits have left the cache fetches every head again. Keep the old budget as a second case, which is an open bug until it passes |
| `PromotedPublisherEndToEndTest` | **weaker** | Halting went with the publisher. But no test reads Kafka across a promotion, where no offset may name two alerts and `Promotion` moves the mirror's counts. Add a fork by `promote` to `ConsumersAtForksEndToEndTest`, with one topic of the mirror's own |
| `StockTest`, now `ChunkQueueTest` | **weaker** | The random readers no longer check that a chunk is still unfreed when it is read, since `alertId` reads only its keys. Add `first.bytes().alerts().retain().release()` before that loop. All 30 seeds pass with it. Fair shares are now in `ReadQueueTest`, and differing listings in `OutlineTest`. Merging orders, lending and revoking went |
| `test_own_columns` | **weaker**, slightly | It showed that `alerts` went on while another topic waited for its column. Now it shows only that `alerts` is listed. Read the first two exposures from it before the column is declared |
| `RecipeRestoreEndToEndTest` | **weaker**, slightly | It still shows that `resend` waits and says why, and now also that nothing is saved. Nothing shows that it fails once its patience is over. Test that with a short patience |
| `CatchingUpTest`, late streams stay live | went with its mechanism | None of the 15 is live now. Their sharing of work is still bounded, and several bounds on heads are tighter. But 4.1.0's manual promised this to subscribers, so the changelog should say that it has ended |
| `AlertStreamTest`, a filter's stripes | went with its mechanism | A filter no longer borrows a whole stream's chunks. Eight stripes cost 0.49 of that stream, and the filter passes 0.49 of it. So 0.6 holds them to one making of each alert |
| `ManyStreamsTest`, `walks` and `measuredLists` | went with their mechanisms | Streams send heads with their orders for histories, and neither case made a walk. No code of this release asks for measured lists. The counts of heads and histories are as tight or tighter |
| `ColdReadsTest` | as strict | It needs longer histories to reach the same choice of replica, and short ones have a new case |
| `LateReplicasTest` | as strict | It counts the call that replaced the listing |
| `HeadLogTest` | as strict | A page with refused rows now fails whole, which is the case that stays |
| `HeadLogSimulationTest` | as strict | Files are shared, so it counts the heads that were worked out. Giving way to queries has a case of its own |
| `SplitTest`, now `RandomSurveysTest` | as strict | It holds as many surveys against the plain rule, bit for bit. The seam's size went with the seam |
| `SharedMatchingTest`, another history | went with its mechanism | A matcher holds no history of its own. It reads only proved shards, which `ShardHistoryTest` guards |
| `SharedMatchingTest`, a late call | went with its mechanism | There are no chains of owners. A new case shows that a question about an unknown batch is refused within a second |
| `SharedMatchingTest`, the stutter | as strict | Its stops and limits are unchanged. The fix was in `Matchers` |
| `MergePolicyTest` | went with its mechanism | Its bounds were relative to an eager policy, and are now absolute. They allow a mean depth of 8, where the shards have 6.5 to 7.3. That is about twice the old depth, which is [a stated trade](aged-fields.md#merges). It also bounds the busiest day |
| `PointingsTest` | as strict | A node reads half as much, so the bounds are halved. The old bounds remain for an absent peer |
| `FileAudit` | as strict | The voters' rule is unchanged, and a home needs all of its replicas |
| `SliceWindowTest` | went with its mechanism | Only release 3 gave overlapping answers, and it is no longer served |
| `SliceTurnsTest`, `LargeBacklogTest` | as strict | Their limits are unchanged, and they now see both calls for slices |
| `KafkaWitness` | went with its mechanism | A record's timestamp is its exposure's time, and comes from no clock. `KafkaConsumersTest` checks it |
| `EarlierReadingTest` | went with its mechanism | Only the publisher used the earlier reading. `ExtremeValuesTest` and `PlainWhere` guard today's |
| `SurveyDeclarationsTest` | as strict | The limit on all declarations grew fourfold, and so did the documents that fill it |
| `ChipsEndToEndTest` | as strict | The bug is fixed. `test_sending.py` sends other rows after a restore, with and without a receipt, and `ExtrasSimulationTest` reads every exposure back |
| `TokensTest` | as strict for what stays | Mode 0440 and a closed folder are now taken, as the changelog says. Five open arrangements are refused, where one was tested |

## The scattered crowd's cost

The first model charged 16 for any row whose neighbour was not in the same call. That overcharges a sheet that is read with small holes, so there was reason to replace it.
But the second charges nothing extra for any call of 100 rows, however scattered. It is too lenient to notice the very fault that was mended beside it.

We tried a third, in which a row costs its distance from the previous row of its call, and at most 16. To put the fault back, we let a client's own turn buy its sheet again.

| readings, with exposures 3 s apart and a limit of 3 | today's code | with the fault |
| --- | --- | --- |
| the first model | 3.16, fails | not run |
| the second, which the test has | 2.26, passes | 2.69, **passes** |
| by distance | 2.53, passes | 3.21, fails |

So the model by distance should replace `costOf`, with the limit left at 3.

## What was mended

The audit, the cost model and the check for a freed chunk are now as proposed above. The stalled reader's old budget is back, as [an open bug](bugs/stalled-filter-fetches-every-head-again.md), and the changelog has its line.
Kafka across a promotion, `test_own_columns` and the end of a resend's patience still lack their guards. The changes to the spool's tests, `OpenBlockTest` and `StoreOnFilesTest` have had no second reading.

## `TileAudit`, read again

A second reader, who changed neither the audit nor the product, found the change of `notePresence` looser but justified. While the leader is paused, sound nodes also age towards being given up, and the check of a majority is unchanged. No test pins the change, since seed 10641 now takes another course.

## After a lost node's readers were spread

A reader who had written none of it read these changes of the commit "Spread a lost node's readers over the near ones".

| test | verdict | why |
| --- | --- | --- |
| `ClientTest`, the resume after cuts | as strict | The nodes take their parts in the order in which they are reached. The last query is still exact, and each node is now asked just once |
| `ClientTest.afterAFailureItLeavesSooner` | as strict | The same parts and the same bound |
| `LostNodeTest.itsReadersSpreadOverTheOthers` | as strict as the expected failure, and too weak for its name | 58 of 60 readers on one node would pass, and only `NodeOrder` by itself was held to an even spread. No node may now take over 45 |
| `LostNodeTest.aNodeThatSaysNoOrNothingIsOvertaken` | sound | It lets 7 of 20 go astray, for starved machines. By calculation, a client that overtakes nobody passes once in 5,000 runs, and one that takes a no for a yes once in 8 |

## Tests that changed with the rear

Another reader judged these, after release 5.0.

| test | verdict | why, and what was mended |
| --- | --- | --- |
| `ColdReadsTest`, short histories | as strict, with a gap | The design was reversed, and the test pins the new one as exactly. But nothing showed any more that short histories which are cold are read only once. A new case does |
| `OwnerTest`, and the deleted `WalkedAlertsTest` | as strict | All that went checked the cache of walked alerts, which went too. Every row's joined bytes are still compared with the walk's |
| `SpeculationTest` | as strict | The wait for the function moved from `Speculation` to its caller, and the test does the same. All orders of events are still tried. `DenseFieldTest` has the caller's new branch |
| `BlockSpoolTest.onlyWhatALaterReaderWillWantIsWritten` | **weaker**, slightly | It let 10 of 120 passed blocks stay, where their share of the memory holds under two. It now lets two |
| `BlockSpoolTest`, the stopped reader | **weaker** | Its check of `hasJustRefused` was turned from true to false, and no test was left that sees it true. A new case does |
| `SharedMatchingTest`, the stutter | **weaker** than its claim | It ran on one site, and one of ten others was past its bound. It now runs on ten, with the same bound. The worst takes 1.66 times a frozen owner's time |
