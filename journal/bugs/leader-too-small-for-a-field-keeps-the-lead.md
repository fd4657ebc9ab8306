# leader-too-small-for-a-field-keeps-the-lead

**Found by** a reading of [the fix for dense fields](dense-field-kills-every-leader.md), and shown in the simulation. It was not run on real processes, where it takes millions of objects and, in practice, a `memory-mib` that was lowered during a backlog.

**How it showed.** A leader without room for the objects near an exposure tried again for ever, beside a voter that had the room. `problems` gave only the length of the wait.

**Cause.** The duty to decide looked only at the count of detections, which is known beforehand. That a field is too dense shows only in the try.

**Fix.** `Resolver` remembers that failure for as long as the same exposure is next, and the duty counts it. The leader hands over only to a voter that reports more memory than its own. A voter cannot try a field out beforehand, so equals would pass the lead round.

**Cost.** None on the usual path.

**Test.** `DenseFieldTest`, for which a simulated node's memory became a setting.
