# restore-forgets-a-watcher-that-is-away

**Found by** an independent test of [the fix for absent watchers](cut-off-watcher-counts-as-dead.md). One of two watchers stayed down through a restore and `reopen`. The next exposure was saved without its chips after 4 s. They were never acknowledged.

**Cause.** Only the voters' folders had the list of watchers. No backup or mirror did.

| option | why not, or why |
| --- | --- |
| After a fork, hold the first exposure that lacks a chip of the one before | A dead writer would stop a survey that has no watcher at all |
| Let the running watchers bring the list | All may have been restarted |
| A file and a route of its own | It would repeat all that carries Kafka's commits to backups, mirrors and founders |
| **Carry the list with those commits** | Chosen. It is one optional field in a file that no release has yet |

**Fix.** A restored or promoted node starts with that list as its copy of the roster. The feed is public, so a mirror gets a hash of each folder's name, which a watcher's first word resolves.
Exposures that are sent again before `reopen` no longer count as showing that the survey does without a watcher.

**Cost.** A restored cluster, a trial too, holds a deadline for a watcher that has since gone for good, until an exposure lacks no chip or `skip --watcher` is run. Anybody can count the watchers, see their chips, and test a guess of a name.

**Not covered.** A watcher that first ran after the backup, or any if the backup is of 5.0.0. Under `restore --reopen`, an exposure that other senders bring back whole still gives up a watcher that is away.

**Test.** `ChipManifestsEndToEndTest.aRestoredClusterKnowsOfAWatcherThatIsAway`, for a restore and a promotion.
