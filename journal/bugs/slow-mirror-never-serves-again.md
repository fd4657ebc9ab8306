# A slow mirror never served again

**Found by** [a full test run on a starved machine](tests-failed-on-a-starved-machine.md), in `MirrorFaultsEndToEndTest`.

**How it showed.** A restarted mirror that took files more slowly than the telescope sent them never became ready. In a simulation of that it stayed at exposure 39 while the cluster went on to 501.

**Cause.** Four rules each assumed that a mirror outruns the telescope. Putting any one back fails a test.

| rule | what went wrong | fix |
| --- | --- | --- |
| Shards are copied only once the register has the cluster's newest exposure | It never had, so no copy began | It is enough to have all that the cluster had 15 s ago |
| After files that are gone, the feed goes on with the oldest that are kept | Those went next, for ever | The second time, it skips to the newest exposure |
| A shard fills one gap at a time | Gaps opened faster than they were filled | A shard that meets a gap straight after a copy fills all that it has |
| A mirror is ready only once all shards are current at the same moment | Some shard was always being copied | Only what they hold counts, which is what ready promises. A damaged or unproved shard still keeps it from being ready |

A mirror with a manifest that cannot be read waited for the newest exposure in the same way before it opened its shards, and has the same fix.

**What failed.** We expected the third fix to be enough, but the simulated mirror never got as far as a copy. The fourth seemed needless until the simulation lost files every few exposures, as the starved machine's log had shown.

**Cost.** A mirror that skips takes as pages some exposures whose files its upstream still had, and has no files of them for its own followers. A mirror that cannot come within 15 s of the cluster even by pages is still not ready.

**Test.** `MirrorSimulationTest.aMirrorThatIsSlowerThanTheFeedServesAgain` and `gapsThatHavePiledUpAreFilledTogether`.
