# mirror-faults-test-failed-once

**Found by** a full run of the tests. No promise was broken, but the mirror's log lacked the words "is copied".

**Cause.** The test means to show that an absence is filled from pages. Those words are logged only for a whole copy, which happened at the first start, and only if the cluster had already deleted exposure 1. This time the mirror got that one from the feed.

**Fix.** The test asks for a copy of either kind after the restart, which it had never checked. An independent reading accepted that, and noted that the words also match a copy that is only intended.
