# dense-field-kills-every-leader

**Found by** an independent fault test. At 512 MiB, 189,000 detections over 4.7 million objects got a 201, and then ran each leader out of heap, again after every restart.

**Cause.** The leader held every object of the search area at once, about 20 for each detection there. Only detections were counted.

**Fix.** A replica gives at most a set number of objects, those with the lowest ids, and stops reading there. If no shard reaches that number, all is as before. Otherwise `NearbyObjects` asks on from each shard's last id, and thins every piece
to what the rule could read: each detection's eight nearest anchors, and the object with its own id.

The decision keeps its bytes. The rule sees known objects in no other way, ties go by id, and the eight nearest of a union are among the eight nearest of its parts. An object that was thinned away may come back with partial sums, from the batch before. It can never be a candidate, so those are never read.

An older replica skips the limit, and gives all. The leader then asks once more and gets nothing, so no feature level is needed.

**What was rejected.** Splitting the detections, since calibration takes medians over chips and over the exposure. Reading in windows of sky, since a window that is safe in a dense field is needlessly small in every other.
Refusing by density at admission, since the backlog still changes it.

**What is left.** If even the thinned objects would take over four fifths of the heap, the exposure waits, and says which setting to raise. That takes about two million detections with over six distinct neighbours each.

**Cost.** None on the usual path. The case above is published after 10 s, on busy cores.

**Tests.** `NearbyObjectsTest` compares pieces with the whole, at the poles and in batches. `ModelShard` checks the limit in every kind of layer.
