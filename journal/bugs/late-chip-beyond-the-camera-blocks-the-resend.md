# late-chip-beyond-the-camera-blocks-the-resend

**Found by** an independent test of [resends](../resend-by-receipt.md). A chip that the camera of its time lacked came late. After a restore, the watcher sent it with the others, and got a 409 for ever.

**Cause.** Only `missingChips` were left out, and such a chip is not among them.

**Fix.** The watcher also tries just the manifests that its log has as acknowledged (`LostManifests`).

**Cost.** Such an exposure is read twice, or more often if the watcher has only some chips. Plain `ingest` does not do this, so set the late manifest aside for that.

**Test.** `LostManifestsTest`.
