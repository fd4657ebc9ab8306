# A stock consumer skipped alerts after a restore or a promotion

**Found by** an independent fault record, as `recorded/stock-consumer-skips-after-a-restore`.

**How it showed.** A consumer committed and stopped, and the survey was backed up and restored. It then got 600 of its 1,800 alerts, with no error. Under `earliest`, groups read their whole topic again.

**Cause.** The commits were only in the log, which neither a backup nor a mirror holds. The group was new, and the stock default starts at the end.

**Fix.** Backups and mirrors copy the commits, and the founding entry carries them. A group that the copy lacks starts at the beginning. [The design](../commits-at-a-fork.md) has the options, and what remains.

**Cost.** A new file `commits` in a mirror, one for each day in a backup, two routes, a request among nodes, and a field in the founding entry. A mirror asks twice a second. For [some time](forgotten-group-still-skips.md) after a fork, a new group under `latest` gets the whole topic.

**Test.** `CommitsAtForksEndToEndTest`, `RestoredGroupsTest`, the seeded `CommitCopyTest`, and `ForgottenGroupsTest` for a go-on.
