# Second readings before release 5.1

A reader who had written none of this judged it. [An earlier file](second-reading-of-tests.md) has other such readings.

## The test of recovery

`RecoveryTest.afterAShortageOfAnyLength…` had its ranges narrowed and its time widened while it was written. **Its bound is fair, but its ranges hid a failure.**

A node at load L gains 1/L − 1 exposures for each that comes. The test allows that time with rows 5% dearer, which is what the work's own bound allows. It has no slack for the last exposure's delivery, so it is too strict after a short shortage.

We ran 20 more cases, with loads of 0.3 to 0.9, shortages of 3 to 90 exposures and up to eight whole streams, on 85 fields. Seventeen recovered, at no more than 1.02 times the calm work. Four of those, with shortages of 3 or 8, took 2 to 10 exposures longer than the formula.
The other three had loads of 0.85 or 0.9 and shortages of 40 or more. They never recovered, but the calm load grows with the histories: in a control with no shortage it was a tenth higher at a length of 10, and no longer fitted at 16. They reached that length, so we count them neither way.

The test has only histories of a few detections, and a spool of 3 MiB. These runs have histories of 20, two whole streams, 24 filters, free disk, and a load of 0.7 of a calm rate that is taken over 20 exposures. They are of 4c126521.

| spool, MiB | lag after a shortage of 20 | lag 100 exposures later | with no shortage |
| --- | --- | --- | --- |
| 3 | 17 | 0 | 0 |
| 8 | 18 | 0 | not run |
| 12 | 18 | 30 | 0 |
| 24 | 18 | 44, and 68 after 80 more | 0 |

In the last row each alert was built 1.9 times. The six densest filters stood two or three exposures behind all other streams. Fewer than eight filters make only a slight demand, so the spool pushed out the blocks that they needed, and wrote no file.
They then had each block built again, which kept them behind, and as the rear they held everybody. A block weighed ten times its alerts' bytes, which may be peculiar to the simulation. This was not tried on real nodes. [It is fixed.](bugs/few-filters-at-the-rear-never-catch-up.md)

**A wrong guess:** that the filters ran ahead because their histories were kept by object. They were behind.

## The fault record's checker

Both changes came after failed runs. We read the checker and the runs' verdicts; the records themselves were not kept.

**The minute's clock stands during the 503 "has not reached".** That is right by [the manual](../docs/reference/streams.md#positions), and the brief's minute is about publishing. It is narrow: the reader's position must be from before a fork, and the record must show that the survey was short of it.
But it excuses a real cost. If the lost exposures are given up, a reader with a digest gets no new alert until the survey has passed its old id, and only then a 409. In that run 121 were lost, which is an hour at the survey's pace. Nothing is skipped, but the manual's reason to wait, that the telescope will send them again, is then untrue.

**A `reboot` timeline is not taken for the promotion.** That is right: the promoted node was the only voter, it lost power, and [the manual](../docs/reference/timelines.md#a-single-node-that-reboots) says that it then begins one. The promotion's own fork was at 193, as its command had printed.
A loss at the reboot would still break the rule that what is acknowledged is saved. The change does pass over a `reboot` timeline in a cluster of several voters, which would be a bug. The checker should allow one only for a lone voter.

## The watchers' four tests

They changed with [the fix](bugs/cut-off-watcher-counts-as-dead.md) of a watcher that was given up for its silence. **All four changes are right.** What went asserted the bug, which the contract's correction forbids.

| test | verdict |
| --- | --- |
| `aWatcherHoldsTheDeadlineOfOtherSendersUntilItAnswers` | It lost only the half in which time gives the watcher up. The next test asserts the opposite for 600 s, and fails if one is given up when it is away, or after 135 s |
| `aNewLeaderWaitsForTheWatchersOfTheLast` | Stricter: it waits 60 s where it waited 19. It fails if the new leader inherits no watcher, and if a skip does nothing |
| `anIdleWatcherWhoseConnectionIsOpenGetsTwoMinutesMore`, removed | It went with its mechanism. The 600 s cover its 135 |
| `aSilentWatcherHoldsTheDeadlineWhileItsConnectionIsOpen`, replaced | Stricter: the same 17 s with the connection closed. It fails if the watcher is given up when it is away |

## The tests that were loosened for release 5.0

| test | today |
| --- | --- |
| `RivalHistoriesTest` | Settled: [the bug is fixed](bugs/rolled-back-voter-leads-again.md), and the order that was left out is back |
| `TopicsEndToEndTest` | Settled: [the bug is fixed](bugs/group-remove-denies-its-group.md), and it names all nodes again |
| `TileAudit.notePresence` | [Read again](second-reading-of-tests.md#tileaudit-read-again), and found justified. No test pins it |
| The fault record | Read now. [Fewer restarts](promises-of-release-5.md#changes-to-the-test) were a lighter load, so that record shows less than its count of faults suggests. The longer last wait loosens nothing, since the minute is judged for each alert. **Not settled:** that record was never repeated with its first mix, and its programs are gone. Later records have other programs, which are not in the repository either |
| `ConsumersUnderFaultsEndToEndTest` | **Half settled:** it [allows 15 s](bugs/stock-consumer-waits-for-a-frozen-node.md). The 5 s after a kill are held only with `-Dskytile.quiet=true`, which CI does not give |
| Kafka's read after the upgrade | Settled: [repeated on quiet cores](kafka-leading-consumers-away.md#the-read-after-the-upgrade), within the first limit |
| `SharedMatchingTest`'s stutter | Settled: it [runs on ten sites](second-reading-of-tests.md#tests-that-changed-with-the-rear), with the same bound |
| 50 copies of older scripts | **Mostly settled:** [the project's tests](tests-for-outdated-scripts.md#the-check-on-release-5) were seen to fail for 43, and for the four that passed without reaching their case. Seven were not reached, and no copy was seen to fail |
| `RecipeRestoreEndToEndTest` | Settled: it again sees `resend` fail once its patience is over |
| `test_own_columns` | Settled now. It had got back only the log's warning, and now also reads `alerts` while the other topic waits. That was not seen to fail |

## Changed after this reading

`LossSimulationTest.norDoesOneThatAlsoFoundsNewLogsOnBackups` failed once other fixes had shifted the simulation's draws. No promise broke: none of its eight seeds ordered a bundle again, which it demands of some seed, and which 2 of 24 do. It now runs those eight and forty more. Nobody else has read that change.
