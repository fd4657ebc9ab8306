# A mirror that had lost its tail could not be rewound

**Found by** a reading of the code, when a start was taught to do without the tail.

**How it showed.** It stopped at the other history, `--rewind` said that nothing differed, and it stopped again.

**Cause.** A rewind compared only the register. Without a tail, that ends before the histories part, or a plain start has filled it from the upstream. Only the shards are then of the other history.

**Fix.** A shard's own digest is evidence too. The shards go back to where the register ended when the tail was lost, which `LostTail` writes down before the upstream's rows are added.
If nothing vouches for any of them, they are moved aside and not deleted, since the upstream may be another survey. Finding the exact fork by comparing visits with the upstream lost on paper: it is a second kind of copy, to save under a page of exposures.

**Cost.** Up to a page of shared exposures is fetched again. A mirror whose register 3.0.0 has already refilled has no note, and copies the whole survey.

**Test.** `RewindTest.aMirrorWithoutItsTailIsRewoundToItsLastPage`, with and without a full page and a start in between.
