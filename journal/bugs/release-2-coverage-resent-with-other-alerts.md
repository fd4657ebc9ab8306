# release-2-coverage-resent-with-other-alerts

**Found by** an independent test of restores. Release 2 kept the coverage of a chip without a part, and release 3 drops it. Sent again after a restore, such an exposure changed a later alert's limit, with no warning, since the recipe is the same.

**Fix.** The same note and refusal as in [old-recipe-resent-with-other-bytes](old-recipe-resent-with-other-bytes.md). A backup is known as release 2's because its last exposure has no count of new objects. Only an upload whose coverage the two releases read differently is refused, and only if it was taken by the day of the restore.

Saving release 2's coverage for it would be wrong if release 3 had been the first to see it, and gives false limits anyway.

**Test.** `CoverageUploadTest.afterARestoreWhatVersion2WouldHaveReadOtherwiseNeedsJump`.
