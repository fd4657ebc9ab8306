# one-extra-coverage-stops-every-later-exposure

**Found by** an independent test of [the wait for a second coverage](second-coverage-is-not-awaited.md), which brought it in. Once an exposure had had two coverages, each later one that left a chip out waited for an operator.

**Cause.** The coverage with no rows that ends such a wait was itself counted, so the number never fell. A watcher also took a whole exposure's manifest for a coverage, and went by its folder's last exposure however old that was.

**Fix.** Only coverages with rows, of the last saved exposure, foretell any. One with no rows ends the wait, however many are lacking.

**Cost.** At such a roll call the watcher reads the last exposure's manifests without chips once more. Those whose files are deleted foretell nothing.

**Tests.** In `ChipManifestsEndToEndTest`, the ends of `withoutADeadlineAWatchersCoverageIsAwaitedHoweverLateItIs` and of the test after it.
