# old-watcher-mixes-an-own-flux-within-an-exposure

**Found by** an independent test of [the fix for whole uploads](own-flux-flips-in-a-rolling-upgrade.md). With all nodes upgraded, a watcher of 5.0.0 sent one chip and a worker sent another over HTTP. Their `tFlux[uJy]` = 7 was saved as 7 and 7000.

**Cause.** A watcher converts its files itself, and that of 5.0.0 leaves a survey's own columns as they are. Its request no longer shows their units, so no node can mend them.

| option | why not, or why |
| --- | --- |
| Refuse a sender of 5.0.0 whenever the survey has columns of its own | It stops every such survey between two steps of the upgrade, and a deadline would save the other chips alone |
| Read the others' chips as 5.0 did | A watcher of 5.1 has converted its own already, and the known wrong value would be saved |
| **Hold an exposure that has both kinds** | Chosen. Nothing is lost, and surveys without such a mix go on |

**Fix.** `skytile` now names its release in `User-Agent`. Each chip comes to the leader marked as converted, as left unconverted by an earlier `skytile`, or as neither. An exposure with both marks is not saved, whatever its deadline. The earlier sender gets a 503 with the cause, `status` says the same, and the upgraded sender's chips replace its own.

**Cost.** The table of a `skytile` shows no units. So watchers of 5.0.0 and 5.1 that share an exposure wait if both have own values and any own column is a `float` or a `double`, though it may be no flux.

**Not covered.** Whole exposures of an earlier sender keep its numbers, as they did before the upgrade. A watcher that is upgraded before the nodes converts while they do not.

**Test.** `EarlierSenderEndToEndTest.chipsOfRelease50WaitForItsUpgradeOnlyBesideOwnFluxesThatAreConverted`. The tester's script waited for the worker's answer, which is now withheld. Its copy sends beside the watcher, upgrades that, and asks for one value.
