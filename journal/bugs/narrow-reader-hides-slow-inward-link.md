# A reader on a narrow line hid its node's slow inward link

**Found by** an independent test of [the fix for inward links](slow-inward-link-starves-plain-readers.md). Beside one subscriber with 2 Mbit/s, the other was never cut, and was over 80 s late.

**Cause.** The node tried its inward link only if no reader gave it cause to try the outward one.

**Fix.** Each way has its own trials and its own rest.

**Test.** `BothWaysTest`.
