# A second restore of one backup did not know of the first

**Fixed** in release 5 by [timelines](../timelines.md). **Found by** an independent test of the operator's tools.

**How it showed.** A backup ends at exposure 3. After a restore, another exposure takes the lost id 4, and a reader gets some of its alerts. The same backup is restored again, and the first exposure 4 is sent with its receipt. The reader resumed with `after=` and no `digest`, and got a 200.

**Cause.** A receipt vouches for the last loss (`Editions.doubtsOfResend`). A backup knows of no later restore, go-on or promotion, so the new cluster counted one loss where there were two.

**A first fix,** in 4.1. Once a new exposure follows a loss, each voter names that loss in an empty file beside its pid (`LossRecord`), which outlives the data folder. `restore` adds those that the backup lacks. A trial elsewhere, or a restore that only got resends, adds none.
A machine that is lost gets its folder from the plan again, so `replan` leaves such a file there too.

**Cost.** A plan cannot see what became of a restore. So on a new machine every earlier `replan` counts, and a reader without a digest may get a 409 that it did not need.

**What that left.** A cluster in a new folder or plan has no record. Nor is one heeded if [every machine that has it is down at the founding](restore-founder-drops-others-loss-records.md). There, a reader must send its `digest`, or the backup must be from after the first loss.

**A second reader** tried the first proof, which said that only something outside the backup and the uploads could tell. That holds, but it had dropped the plan and the machines for not covering every case. For the rest:

| option, all on paper | why not |
| --- | --- |
| Doubt every resend after a restore into a new folder | That is the ordinary restore, after which the manual promises that a reader goes on |
| Refuse a restore until the operator says whether it is the first | It breaks every script that follows the manual of 4.0 |
| Note each restore in the backup's folder | It may be read-only or one of several copies, and the manual asks for trial restores |
| Keep the record for the whole machine, by port | Unrelated clusters that reuse a port would doubt each other's exposures |
| Put the cluster's id in the backup | It misses a go-on, and a new plan has no former id to hold it against |

**Fix.** The cluster no longer tries to remember what it forgot. Each restore draws a random timeline, so the reader's is unknown to the second one, and a reader that names none is refused anywhere past the fork. We had rejected that as "doubt every resend". What makes it bearable is that a reader can now prove its side with one header. The files and `LossRecord` are gone.

**Tests.** `TimelinesEndToEndTest.aSecondRestoreOfOneBackupTellsTheReadersOfTheFirst`, `TimelineModelTest` and `LossSimulationTest`.
