# restore-forgets-a-watcher-that-is-away

**Open.** **Found by** an independent test of [the fix for absent watchers](cut-off-watcher-counts-as-dead.md). One of two watchers stayed down through a restore and `reopen`. The next exposure was saved without its chips after 4 s. They were never acknowledged.

**Cause.** Only the voters' folders have the list of watchers. No backup or mirror does.

| option, none of them built | why not yet |
| --- | --- |
| Carry the list in backups and to mirrors, as Kafka's commits are | The likely fix, for which there was no time. A trial restore would then wait for watchers that never come |
| After a fork, hold the first exposure that lacks a chip of the one before | A dead writer would stop a survey that has no watcher at all |
| Let the running watchers bring the list | All may have been restarted |

**Test.** `ChipManifestsEndToEndTest.aRestoredClusterKnowsOfAWatcherThatIsAway` is expected to fail.
