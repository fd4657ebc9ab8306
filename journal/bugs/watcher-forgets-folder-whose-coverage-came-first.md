# The watcher forgot a subfolder that held only its coverage

**Found** by an independent test of the watcher. In a new folder, `e2/coverage.csv` came three seconds before the chips. e2 was never sent,
and e3 took its id.

**Cause.** A coverage with no detections looks like a late one, and was retired from the index. A retired file comes back when another of
its exposure arrives. But the kernel reports nothing from inside a subfolder, and `e2.done` was not taken for a file of e2.

**Fix.** A subfolder is never retired unsent, and a marker reopens its entry. That alone still let e3 pass while e2 had only its coverage.
So a lone coverage now holds an entry that no number orders, unless it sorts no later than the last one sent and the entry sorts after that.

**Cost.** With no log and no ids, a coverage that was left behind by tidying holds the first entry until it is deleted.

**Test.** `WatcherTest.aSubfolderWhoseCoverageComesFirstKeepsItsPlace`, and `WatcherModelTest`.
