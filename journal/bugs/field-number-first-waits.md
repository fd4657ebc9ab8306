# A field's number before the counter was taken for a gap

**Found by** an independent test of the clients. After `f0123_0007`, the sound `f0130_0008` waited for `f124`, though the manual says that such a mark prevents it.

**Cause.** The first number that differed was always held to count.

**Fix.** It yields to a likelier counter that has risen, if it is marked as another thing's, or has stood still while that one only rose. With no such counter it still counts, so `f9` waits after `f7`.

**Cost.** Where `v0007` means a visit, this [hid gaps](visit-counter-gap-newly-hidden.md) and [stopped sound names](marked-counter-yields-to-a-field.md), until it was narrowed.

**Tests.** In `CountersTest`, the seeded `oneCounterWaitsAtEachGapAndNowhereElse`, and `theMissingNumberIsNamed`.
