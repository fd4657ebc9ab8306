# A mirror's outlook is data, and not a cache

## The problem

The outlook holds the withdrawals and columns that await an exposure, and the record of losses. A mirror treated its copy as a hint that the next news would renew. Once the cluster is gone, it is the last copy. Four bugs came of that: it was [empty when damaged](bugs/promote-passes-a-damaged-outlook.md), [answers lacked its columns](bugs/mirror-without-outlook-drops-columns.md), [readiness ignored it](bugs/ready-mirror-lacks-a-withdrawal.md), and [any upstream could write it](bugs/mirror-takes-another-historys-orders.md).

## The choice

It now gets what an exposure gets: it is checked against the history, synced before anyone sees it, and counted in readiness.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| A damaged file | Two copies. The spare is written first and read last, so a fallback is never older | One copy and a refusal would let one bad sector stop the last copy of a survey |
| A missing file, which is right for release 3 | The charter's format says that the folder keeps an outlook, and is written after it. An older folder is judged by its last row's recipe and columns | The folder's label changes before the outlook can be written. A marker file would go with the same `rm` |
| Whose outlook it is | The digests in the news must continue the register's end. A mirror follows them ahead of the files | Holding each outlook until the register reaches it would leave a first copy without one for hours |
| How new it is | The news gives its age, which grows along a chain | The quorum read of the last exposure could carry it, but mirrors are upgraded first, and 4.0 would never send it. From 4.0 the age is estimated from the poll and the word |

None of the others was built or measured.

## What stays

A folder of 4.0 whose outlook file was deleted, and which has no exposure of recipe 3 yet, cannot be told from one of release 3. That ends with its first contact under this release.

An upstream that has only the start of the mirror's rows may be the real cluster after a restore, or a trial. Its losses are taken, since a loss too many only asks a reader for its digest.
