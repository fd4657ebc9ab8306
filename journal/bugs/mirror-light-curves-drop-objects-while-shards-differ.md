# mirror-light-curves-drop-objects-while-shards-differ

**Found by** an independent recorded fault run, once in about 4,600 answers. A mirror that was catching up answered a table of light curves as of exposure 863, and left out eight objects that the cluster had founded since. It should have caught up or answered 503.

**Cause.** The check for unknown objects took a light curve's measured length of 0 for "no such object", as the method's comment promised. But the store's measure is only an upper bound in a shard that has later exposures. While one shard lags, the others have them, so a later object seemed known, and then gave no rows.

**Fix.** The ids are listed as of the answer's exposure, which is exact. A watchlist's objects already were. Nothing else takes a measure for existence.

**What did not show it.** Two scripts with a real mirror, one slow and one live, never caught a shard with both exposures in one layer while another lagged. The test below did at once, with the old check.

**Cost.** On a mirror, one look at the index for each shard and 4,096 ids.

**Test.** `UnknownObjectsTest`.
