# The densest field waited for more memory, where release 4.1 decided it

**Found by** the script of [dense-field-kills-every-leader](dense-field-kills-every-leader.md), on 7930d3a8. At `memory-mib=512` it sends 189,225 detections over a grid of 4.7 million objects that are 2 arcsec apart.

**How it shows.** The exposure gets a 201, and then it and all later ones wait. `status` says that the detections "lie near over 1426640 objects, which is more than memory-mib=512 can decide". Release 4.1 published it after 5 s. Once the nodes were started again with 640, so did this release.

**Cause.** Recipe 4 reads each object's last exposure. That takes 8 bytes in `KnownObjects` and 8 in `Catalog`, so `NearbyObjects.Room` counts 124 bytes for an object where it counted 108. The rule reads up to eight objects for each detection, which is 1.51 million here.

| objects that fit beside the largest exposure | 4.1 | 5.0 |
| --- | --- | --- |
| at 512 | 1.6 million, or 8.4 a detection | 1.4 million, or 7.3 |
| at the default | 12 million, or 6.1 | 10.6 million, or 5.3 |

A field's first piece was also kept without thinning, which added up to 150,000 objects here.

**Fix.** `Catalog` no longer copies the counts and the last exposures, and reads them from the columns that it was given. That frees 16 bytes, so an object again counts as 108. What was kept whole is thinned before a field is called too dense.

| option | verdict |
| --- | --- |
| Count fewer bytes without freeing any | It could bring back the leaders that ran out of heap |
| Keep the count and the last exposure in one value | It frees only 8 bytes, and gives a count a bound |
| Release `KnownObjects` once the catalogue is made | It frees most, but the matcher's futures and guesses hold those columns |
| Share the two columns | Chosen |

**Cost.** None that we could measure. On a busy machine, deciding a crowded exposure took 3.2 and 2.8 times as long as preparing it before, and 3.0 and 2.9 times after (`AssociationBenchmark fields`).

**The limit of 4.1 stays.** At the default memory, an exposure with over 12 million objects within reach of its detections waits for more. That takes 1.5 million detections or more.

**Tests.** `NearbyObjectsTest.theLeastMemoryDecidesItsLargestExposureOverAnyField`, which was expected to fail, and `whatWasKeptWholeIsThinnedBeforeAFieldIsCalledTooDense`.
