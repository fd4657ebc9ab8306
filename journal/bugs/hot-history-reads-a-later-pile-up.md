# A hot history read a later pile-up into memory

**What happened.** For a stream that lags, a hot history is filled up to 64 exposures past the one that is wanted. Nothing bounded that in bytes, and the cache
weighs a history only after it has grown. On a node of 512 MiB with 128 `:history` columns, a star was hot, and 62 later exposures each piled 3,100 detections on it.
One alert from before them then took all 192 MiB outside the heap, and its first build failed with an `OutOfMemoryError`. Connections need that memory too.
A smaller pile-up only pushed the other hot histories out. No release had this.

**The fix.** `Histories` reads ahead only if the whole tail is within 64 KiB. What the alert itself needs is bounded, since a very long history is sent in pages.

A hot history now reads nothing, and learns only from heads, of which it keeps at most 64 waiting. A later pile-up enters it only as the history of an alert that is short enough to be held.

**The test** is `HotHistoriesTest.aStreamThatLagsDoesNotReadALaterPileUpIntoMemory`.
