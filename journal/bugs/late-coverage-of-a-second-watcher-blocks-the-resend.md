# late-coverage-of-a-second-watcher-blocks-the-resend

**Found by** an independent test of [resends](../resend-by-receipt.md). One of two watchers got its coverage after the deadline. After a restore, both got a 409 for ever.

**Cause.** A watcher with only some chips sent all the coverage that it had by then.

**Fix.** It offers the acknowledged manifests and all of them in turns, as [the design](../resend-by-receipt.md) explains.

**Cost.** Such an exposure may wait 15 s for each statement of units.

**Test.** `LostManifestsTest`.
