# foretold-coverage-is-not-awaited

**Found by** an independent test of the fixes for absent watchers and late coverage. An exposure's two coverages were sent and deleted, or could be read only under the survey's units. The next exposure did not wait for its second, which was then refused.

**Cause.** The watcher counted by reading the last exposure's files again, without the survey's units, and took any failure for no coverage.

**Fix.** It counts under those units as soon as an exposure is sent, and remembers the count. After a restart it reads again, and a manifest whose table is gone counts as a coverage with rows.

**Cost.** Each coverage with a manifest of its own is read once more. A watcher that is restarted after the manifests too are deleted has nothing to go by, as in [the open bug](second-coverage-is-not-awaited.md).

**Test.** `ChipManifestsEndToEndTest.aCoverageThatWasSentAndDeletedStillForetellsTheNext`.
