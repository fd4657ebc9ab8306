# second-rsync-vouches-for-the-first

**Found by** reading [what a copied marker proves](../copied-markers.md). One rsync brings `e1.done`, and stalls before a chip of `e1` that has grown. Another brings `e2`. The watcher takes that for a sign that rsync has been through `e1`, and saves it short.

**No rule can tell.** In another history that chip was already whole, and a single rsync passed over it and brought `e2`. The receiver has the same names, bytes and times in both, and files do not say which process wrote them.

**What lost.** Dropping the sign leaves each such exposure waiting for a person, also with one rsync, which 3.0.0's manual called safe. The guide's loop needs no sign.

**Fix.** The sign is gone. A copied marker waits for a `touch`, and a [seal](../seals.md) needs no sign.

**Test.** `RsyncTest`.
