# A node that could not read its shards acknowledged an id that they had used

**Found by** a review of the promises, and then shown by an independent test.

**How it showed.** A single voter had an old `log` folder, and reads under `shards` failed. After about 40 s it acknowledged other rows under a used id.

**Cause.** After 30 s a register whose tail fails to read counts as loaded, so that a bad sector can be mended from the peers. Its end, which was then
too early, was allowed to speak for the manifests that could not be read.

**Fix.** On a lone voter such a register has no known end, so the history check waits. With other voters it passes as before: the guard vouches for their
log, and a leader that waited there would hold up a sound cluster. A first version put a stage before the handler of the failure, which then saw it wrapped, and never
mended a bad sector. `RegisterTest` caught that.

**Cost.** A single node that can read neither a manifest nor the register's tail takes no uploads until it can.

**Test.** `LostEntriesTest.aLoneVoterAcknowledgesNothingWhileItCannotReadWhatItsDiskHolds`.
