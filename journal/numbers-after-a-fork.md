# After a fork, a number proves nothing

## The problem

A fork uses the ids of exposures, and the numbers of declarations, again. Three bugs came of code that took an equal number or count for an equal thing: [in backups](bugs/backup-drops-a-declaration-its-source-lacks.md), [on mirrors](bugs/mirror-shows-a-lost-withdrawal-for-ever.md) and [on the page](bugs/page-keeps-a-lost-withdrawal.md). So we read every place that compares, caches, merges or resumes by such a number.

| place | goes by | now |
| --- | --- | --- |
| `BackupWriter`, `Preload.requireNoOther`: declarations | the last number | **was wrong**; `Divergence` |
| The same: waiting withdrawals | the label, which has only the id | **was wrong**; `Divergence`, with the exposure's content |
| `LoadedOrders`: declarations that the founder lacked | the last number | **was wrong**; `Divergence` |
| `MirrorOutlook`: waiting withdrawals | a union over all timelines | **was wrong**; `Divergence` and the notices |
| `MirrorOutlook`: declarations and notices | numbers within a timeline | **was wrong** after a row had taken it back a timeline; also by date |
| A stream's catalogues | their names | **was wrong**; their hashes are in the digest |
| The page: all that it has read | one exposure's content | **was wrong**; also the timeline of every answer |
| The page: recent orders | a count that only rose | **was wrong**; any change, within a timeline |
| `BackupWriter`, `CopyGoal`, `Increment`, `LoadCheck`: exposures | digests, or content hashes | sound |
| `LoadedOrders`, `Outlook.cutAfter`, `/v1/exposures`: a withdrawal's exposure | its content | sound |
| `CountBackups`, a topic's id | the timeline | sound |
| `CatalogBackups`, `CatalogKeeper`, a topic's catalogues | hashes | sound |
| `Outlook.mark`, which spares the feed and `HeardOutlook` the lists | a hash of the content and the timeline | sound |
| `Kinship`, `Fork`, `Rewind`, `MirrorRegister` | digests | sound |
| `KnownWithdrawals` | a hash of the riders | sound between nodes. One process names its own list by its length, which is safe while its register only grows |
| A notice's cursor | the timeline | sound |
| `ResumeCheck`, both clients' positions | the digest or the timeline | sound |
| `Declare.ifNumber` and `ifLast` | a number that was just read | only guards a race within one request |

Kafka's offsets and the senders' receipts have their own files.

## Comparing declarations

An outlook keeps all that stand, and only the newest half megabyte of the rest. So a change that the other copy lacks may have been lost, or made, replaced and forgotten.

`Divergence` walks the numbers that both have. Up to the last equal one the two share their history, and from the first unequal one they surely do not. What lies between is in doubt, unless both are of one timeline.
A backup is refused in doubt, since that loses nothing. A restored node hands on only what is sure, since it could otherwise bring back a group's revoked token.

| option that lost | why |
| --- | --- |
| Compare only what stands | Every daily backup after a removal would be refused |
| Give each declaration its timeline | Those that 5.0.0 stored have none, so content would be needed as well |

Neither was built. We also passed over noting in each timeline how many declarations it kept, since that changes the log. It came later, when [the doubt refused a sound backup](bugs/sound-backup-refused-after-topics-are-remade.md).

**What stays.** A fork is missed if the later survey has forgotten the first changes after it, and every number that both still have holds an equal change.

## A mirror's withdrawals

Our first idea was to replace the list whenever the timeline changes. But the upstream may be ahead, with an exposure that carries the order, and a folder of 5.0.0 has already passed its fork.
The second was to trust any outlook that is dated after the mirror heard of the order. But a sister that is behind has a fresh date, and has never seen an order that was given and carried while it was away.
The notices tell those cases apart, and every copy has them.
