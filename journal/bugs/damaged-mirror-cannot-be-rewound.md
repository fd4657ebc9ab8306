# One flipped bit kept a mirror from being rewound

**Found by** an independent test of mirrors.

**How it showed.** `--rewind` ended with a failed checksum, and a plain start stopped at the other history before it mended anything.

**Cause.** A rewind copies each shard from its own files, and had no other way.

**Fix.** A shard whose runs fail twice is dropped. The upstream has all that was to stay, so the usual repair fetches it. A list or manifest that fails to be read still ends the rewind, which can be run again.

**Cost.** The whole shard is copied, and the mirror answers nothing until it has been. [A damaged page of the register](damaged-register-page-stops-a-rewind.md) was mended later.

**Test.** `RewindTest.aDamagedShardIsFetchedAgainAfterARewind`.
