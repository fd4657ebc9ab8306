# The daily backup dropped the only copy of a catalogue

`backup-drops-a-declaration-its-source-lacks`. **Found by** an independent test of the operator's tools.

**How it showed.** A catalogue was added and backed up while the mirror was away, and that mirror was then promoted. After any one declaration in the new cluster, `backup` into the same folder exited 0, and the folder restored without the catalogue.

**Cause.** It compared the numbers of the two last declarations, and a fork uses those again. So did the check of a second restore into one node, and a restored node that hands its orders to the cluster. Withdrawals were compared by label, which names an id and not its content.

**Fix.** All three ask `Divergence`, which compares by content. [The design](../numbers-after-a-fork.md) has its rules. A declaration that was repeated under another number now counts as kept, where 5.0.0 might refuse.

**Cost.** If a survey has forked under 5.0.0 since the last backup, and has made so many declarations that it has forgotten the folder's last one, the backup may be refused though nothing was lost.

**Tests.** `DivergenceTest`, and `BackupWriterTest.aDeclarationWhoseNumberAForkHasUsedAgainIsNotOverwritten`.
