# An upgraded mirror's `next` fails at a node of release 3

**Found by** paging a cone across a cluster of 3.1.0 and a mirror of each release. The second page was a 400 whenever the first came from the new mirror.

**Cause.** A node gives an id as `next` until all members have release 4. A mirror is the only member of its own map, so it gave the opaque text at once. Yet mirrors are upgraded first.

**Fix.** A mirror gives an id for a plain cone until its cluster has the new recipe. A mirror that is still of release 3 by then refuses the text with a 400. It also stops at the next exposure, so the same upgrade step covers both.

**Test.** `MirrorAloneEndToEndTest.itsConesGoOnFromAnIdSinceTheClustersNodesMayKnowNoOtherWay`.
