# comment-header-misread-in-silence

**Found by** an independent test of [the fix for repeated headers](repeated-header-drops-rows.md), with hand-made files. A later header with units, a prefix or another separator was taken for a remark, so its rows were misread. And an upper comment with two more known names beat the real header.

**Cause.** Only a comment of just the header's width could contradict it, and only one with nearly as many known names was a rival.

**Fix.** A comment that has all the known names, in another order or with new units in brackets, is refused unless it is prose. Four known names make a rival.

**What it left.** Capitals and round brackets, which [a later fix](later-header-in-capitals-misread.md) mends.

**Test.** `WholeOrRefusedTest.aLaterHeaderInAnotherFormIsNotPassedOver`.
