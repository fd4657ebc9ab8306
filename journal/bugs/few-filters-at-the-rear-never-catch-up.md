# A few filters at the rear kept a node late for good

**Found by** [a second reading](../second-readings.md#the-test-of-recovery) of `RecoveryTest`, before the rear's release. It showed only in the simulation; [three nights on real nodes](../nights-with-the-rear.md) had recovered without the fix.

**How it showed.** With histories of 20 and a load of 0.7, the lag after a shortage grew from 18 exposures to 68, and each alert was built 1.9 times.

**Cause.** Six filters stood a few exposures behind all other streams. The spool takes it that so few filters would rather read their own rows, and so dropped the blocks that they still needed. But they had each block built again, which kept them behind, and as the rear they held everybody.

**Fix.** A stream that others may wait for counts as wanting all that is ahead of it, so those blocks go to a file.

**Not changed.** The blocks left memory because they weighed about ten times what the rear's window had reckoned. By reading, a slab counts for each block that shares it, and the simulation's blocks are far smaller than a slab. We did not measure that on real nodes.

**Test.** `RecoveryTest.soItIsWithLongerHistoriesAndARoomySpool`, with three sizes of the spool. The case of 24 MiB was seen to fail without the fix.
