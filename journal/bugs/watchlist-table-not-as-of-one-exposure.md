# watchlist-table-not-as-of-one-exposure

**Found by** an independent test of answers. During ingest, a quarter of the tables of a watchlist had a cone that was neither matched nor unmatched, or an object with limits and no detection.

**Cause.** The listing of objects named an exposure, but the store listed all that it had applied. The curves were then read as of that exposure.

**Fix.** `Layers.anchors` takes the exposure. It passes over later layers, and in one that straddles it reads each object's first block. Cone searches use the same listing, and are now exact too.

Reusing the resolver's read, which is already as of an exposure, would have listed a straddling layer's whole range before the first page, for any stranger.

**Cost.** One block for each object of a straddling layer.

**Test.** `ModelShard.checkSums` holds the listing, as of any exposure and with any limit, against the model, in `StoreModelTest` and `NodeFlushModelTest`.
