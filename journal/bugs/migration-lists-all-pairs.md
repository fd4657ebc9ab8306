# migration-lists-all-pairs

**Found by** reading, and shown on a folder of release 1 with two exposures of 230,400 detections, 0.7 arcsec apart, and a radius of 10 arcsec. Release 1 took them at its default memory, and a node of this release ran out of heap on the folder.

**Cause.** `FirstRule` listed and sorted every pair of a detection and an object within the radius, which are 640 for each detection there. Release 1 never listed them, so its limits do not bound them.

**Fix.** A queue holds only each object's nearest pair that is still possible, and the object's next one is searched for when that leaves.

**Test.** `FirstRuleTest`: the rule allocated 102,000 bytes a detection in such a crowd, and must stay under 1,000.
