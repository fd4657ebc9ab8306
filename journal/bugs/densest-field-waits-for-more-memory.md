# The densest field waits for more memory, where release 4.1 decided it

**Open.** Nothing is lost, and no node ends.

**Found by** the script of [dense-field-kills-every-leader](dense-field-kills-every-leader.md), on 7930d3a8. At `memory-mib=512` it sends 189,225 detections over a grid of 4.7 million objects that are 2 arcsec apart.

**How it shows.** The exposure gets a 201, and then it and all later ones wait. `status` says that the detections "lie near over 1426640 objects, which is more than memory-mib=512 can decide". Release 4.1 published it after 5 s. Once the nodes were started again with 640, so did this release.

**Cause.** Recipe 4 reads each object's last exposure. That takes 8 bytes in `KnownObjects` and 8 in `Catalog`, so `NearbyObjects.Room` counts 124 bytes for an object where it counted 108. The rule reads up to eight objects for each detection, which is 1.51 million here.

| objects that fit beside the largest exposure | 4.1 | 5 |
| --- | --- | --- |
| at 512 | 1.6 million, or 8.4 a detection | 1.4 million, or 7.3 |
| at the default | 12 million, or 6.1 | 10.6 million, or 5.3 |

So the limit is old, but it has moved, and nobody had changed its figures in the manual. By the code, a field's first piece is now also kept without thinning, which adds up to 150,000 objects here.

**What was weighed, and not tried.**

- Counting fewer bytes without freeing any could bring back the leaders that ran out of heap, which is worse than a wait.
- `Catalog` could keep the count and the last exposure in one value. With the first piece thinned, this case would then fit by under 1%, and a count would get a bound.
- `Catalog` copies the counts and the last exposures, and needs the sums only once. Releasing `KnownObjects` after that would save about a fifth. That is the fix, but the matcher's futures hold those columns, and so do its guesses.

**Test.** `NearbyObjectsTest.theLeastMemoryDecidesItsLargestExposureOverAnyField` is expected to fail. It checks the room, and reads no such field.
