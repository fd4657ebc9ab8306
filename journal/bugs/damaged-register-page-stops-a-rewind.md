# A damaged page of the register kept a mirror from being rewound

**Found by** a reading of the code, during [the fix for damaged shards](damaged-mirror-cannot-be-rewound.md).

**Cause.** The search for the last shared exposure read the register's pages. A page of a history that was given up can be fetched from nobody.

**Fix.** A page's name holds the digests at both its ends. Where a page twice fails to be read, the search compares those, and the mirror goes back to the page before the one in which the histories part.

**Cost.** Up to a page of shared exposures is fetched again. If a shard's own position lies in such a page, nothing vouches for it, so the shards are set aside and the survey is copied anew.
A difference inside the page shows only once the upstream has reached the page's end.

**Test.** `RewindTest.aMirrorWithDamagedOrMissingPagesIsRewound`.
