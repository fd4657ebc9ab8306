# The audit of release 4's tests

An independent reading listed the tests that release 4 had loosened or deleted, and those that failed now and then. Where we could, we put the bug back and looked whether today's test fails.

## Loosened

| test | the doubt | what we found and did |
| --- | --- | --- |
| `WarmUpTest` | A bound on processor time sees no waiting | It now adds the time in which the kernel shows all threads asleep, which a busy machine does not lengthen. That is 0 today, beside 46 core-seconds. A planted sleep fails it |
| `GivingWayTest` | A second's rest hid a moment of incomplete status | It now looks throughout that second, and the old leader is never shown as well |
| `BehindTest` | It gained four seconds | They follow the product, whose grace became the 10 s that the manual states. The time from the election to the hand-over is bounded as before |
| `SlowVoterTest` | Its faults and its grace were changed after it failed | The faults became surer: a delay that was drawn at random is now always long. The grace is the one second that the slow disk takes for a file already begun, and it is followed by twelve uploads where there were eight |
| `RewoundStreamsTest` | Its new seeds were not shown to catch the bug | With the first half of the fix taken out, two of the five seeds fail, on the digest. With both halves out, all do |
| `ObjectStateTest` | 60 seeds missed faults | CI runs 600 |
| `ClosingTest`, which is newer than the audit | After it had failed by a race, it was given a branch that skipped the fault, and 12 runs of 14 took that | It holds the close until the applying thread waits in its read, and has one path. It passed 20 times of 20, and fails without the fix |

## Never tested

Nothing catches the planted bug "the object with a row's own id is not lent". That object's anchor is the centre of the row's own cell, so it is among the nearest eight in any sky that we can make, and is lent as a candidate. The line stays, since the rule reads that object.
