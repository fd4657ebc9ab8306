# only-the-coverage-has-the-receipt

**Open. Found by** an independent test of [the fix for a watcher with no receipt](restarted-watcher-never-gets-its-receipt.md). The chips' watcher was killed while it waited, so only the coverage's watcher got the receipt. After a restore the exposure did not come back until `reopen`.

**Cause.** A watcher offers a lone coverage only to chips that wait, whose time and band it needs. Chips without a receipt may join only a request that waits with one. So each waits for the other.

**Untried,** for want of time. The watcher's log has the time, but not the band. The leader could name the chips that it has refused for lack of a receipt, as it names those that wait.

**Test.** `ChipManifestsEndToEndTest.theyAlsoJoinAWatchersCoverageThatHasIt` is expected to fail.
