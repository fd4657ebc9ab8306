# watcher-trusts-a-file-that-it-saw-grow

**Found by** an independent comparison of the promises of 3.1 and 4.0. Under `--trust-renames`, 3.1 held a file that it saw written in place. 4.0 saved it short at the writer's first pause of a second.

**Cause.** The check went when inotify did.

**Fix.** Each look notes a table's inode and size. One that changes size in place waits for a seal or a marker. Polling misses a file that is written between two looks, so the option is still a promise.

**Test.** `PromisesTest.aFileThatIsSeenToGrowInPlaceGetsNoTrustInRenames`.
