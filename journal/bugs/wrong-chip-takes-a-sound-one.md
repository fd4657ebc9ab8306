# wrong-chip-takes-a-sound-one

**Found by** an independent test of the deadline. A second watcher had one sound chip and one of a wrong band. The exposure was saved without both.

**Cause.** The watcher sent the majority of its own chips, which may be the few of the whole camera, and then said that it had no more.

**Fix.** The leader tells the watchers the time, band and size of each exposure's largest group. A watcher that has chips of that group sends them, unless a group of its own is larger (`Ballot`). It changes sides before it answers a roll call. A resend takes the side that was saved.
Following the leader without the size was my first plan. But the largest group may be the watcher's own earlier offer, and one wrong first chip would then outvote all its others.

**Cost.** A change of sides starts the deadline again. A watcher offers one group at a time, so a majority that is split among several watchers, and is the smaller group at each, is never sent. With `--at-least` under half the camera, a wrong group was then saved. So a watcher now also says how many chips its next largest group has, and no deadline passes while those could outnumber the leading one. `status` says so, and the exposure waits until the wrong manifests are deleted.

**Test.** `ChipManifestsEndToEndTest.chipsOfAWrongBandTakeNoSoundChipWithThemThoughTheyAreMostOfAWatchers`, and `theFewOfAWrongBandAreNotSavedWhileWatchersKeepMoreBack`.
