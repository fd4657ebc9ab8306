# After a snapshot from the middle of an upgrade, a filtered topic lacked alerts that it had had

**Found by** an independent test of the rolling upgrade, before 4.1.0's release. The topic was `mag > 24`, with fluxes of 0. The brokers' snapshot was from exposure 4, and the upgrade ended at 8. After the restore the topic came back without 176 of its 806 alerts, and was called complete.

**Cause.** The snapshot took back the position's `earlierThrough`, up to which a loss is filled [by either reading](old-leader-halts-kafka-in-upgrade.md). The nodes' copy had the later value, but [gave its past](kafka-snapshot-forgets-a-change-of-filter.md) only if its filters differed. So exposures 5 to 8 were sent again by today's reading.

**Fix.** A take-over keeps the greater `earlierThrough` of the position and the copy, whichever gives the filters.

The same loss had a second way. A standby's copy may be a position of 4.0.0, which has no such field. All that it covers now counts as sent by either reading, and as reached, also where the snapshot's position is of 4.0.0 too.

The other fields that a snapshot takes back:

| Field | Why the snapshot's value will do |
| --- | --- |
| `filters`, `furthest` | The copy already gave them |
| `inheritedThrough` | It is fixed when the filters' history begins, and comes with that |
| `unchecked`, `completeFrom`, `hasGap` | They describe records, which went back too. The check is made again |
| `isHeld` | The brokers refuse the alert once more |

**Cost.** Where only a standby's copy tells what 4.0.0 sent, the resend may add alerts that only today's reading selects.

**Tests.** In `PastTest`: `soIsAllOfAnUpgradeThatASnapshotCutsShort` and `andWhatAStandbySawRelease4SendAfterTheSnapshot`.
