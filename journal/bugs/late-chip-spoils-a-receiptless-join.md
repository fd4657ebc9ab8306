# late-chip-spoils-a-receiptless-join

**Open. Found by** an independent test of [the fix for a watcher with no receipt](restarted-watcher-never-gets-its-receipt.md). An exposure was saved without one chip, which came late, and the sender of another never got its receipt. After a restore all senders got a 409.

**Cause.** `ResentChips` tries all requests without a receipt, or none. The late chip fills the camera, which allows the refusal.

**Untried,** for want of time. Try each subset of the few requests that have no receipt.

**Test.** `ChipManifestsEndToEndTest.theyDoSoBesideAChipThatCameTooLate` is expected to fail.
