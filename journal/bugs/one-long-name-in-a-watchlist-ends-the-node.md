# one-long-name-in-a-watchlist-ends-the-node

**Found by** an independent test of queries. A watchlist of one cone, whose name had a million characters, ended a node of the default size through `/v1/objects`.

**Cause.** Every row repeats its cone's name, which was charged once. Batches of objects were cut by cells, and a light curve counted as long by its detections alone.

**Fix.** Both are cut by bytes, and each batch is sent as soon as it is full. A query is charged for its longest name. Finding an object's nearest cone no longer decodes any name.
An upper limit's row now counts its nulls at the length that Arrow gives them. A lower limit on names would have been simpler, but refuses lists that are valid today.

**Cost.** A light curve of over about 40,000 detections is sent by itself, without reading ahead.

**Test.** `LimitsTogetherEndToEndTest.eachKindIsServedAlone`.
