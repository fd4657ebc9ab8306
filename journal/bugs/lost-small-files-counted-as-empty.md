# Other small files that counted as empty when lost

**Found by** an audit of the stored files, after [the mirror's outlook](promote-passes-a-damaged-outlook.md). It read the code that decodes them, and ran only the cases that it changed.

| file | when missing, damaged or unreadable | verdict |
| --- | --- | --- |
| a node's `shards/contents` | A missing one founded an empty survey. The node then stopped for good, even with the file back. Shown on 4.0.0 | Fixed: a node that holds exposures founds nothing without it |
| `log/members` | An unreadable one made a lone voter wait, but a damaged one named no witness | Fixed: both wait. Deleting it stays the operator's way out |
| a mirror's `tail`, in a promotion | It counted as empty | [Fixed](promote-passes-a-damaged-outlook.md) |
| a backup's `goal` files | Their charters were not compared | [Fixed](other-tile-order-passes.md) |
| `log/voter`, `descent`, the term and the high-water mark | The voter claims less, and the guard judges it as after a wipe or a reboot | Sound |
| the register's pages and `tail`, on a running node or mirror | They are fetched again, and no shard is served past the register | Sound |
| manifests, flush lists and runs | The shard fails to open, or is behind. A backup demands every shard's position | Sound |
| a mirror's `charter` and `before-lost-tail` | It serves nothing, or vouches for nothing | Sound |
| a backup's `contents` and rows | It is refused | Sound |
| `.sky`, `.gaps`, `.copy`, the tables of objects, and a mirror's `nodes` | They are derived or hints, and are made again | Sound |

The manual said that a restore counts each exposure's detections. Only release 1's backups are proved by their content. Later ones are proved by digests and checksums, which `BackupWriterTest` tries on every file, so the sentence was corrected.

**Cost.** A lone voter with a damaged `log/members` waits for an operator.

**Tests.** `UnlikeLoadsEndToEndTest.aLoadThatHasLostItsContentsFoundsNothingUntilTheyAreBackAndIsThenLabelled`, and `RivalHistoriesTest.aLoneVoterWaitsWhileItCannotReadWhoElseMayVote`.
