# Matching while the log commits

## The problem

With timestamps in each stage, a crowded exposure on an idle 32-core machine looked like this, in milliseconds after
it was parsed (one of nine traces):

| stage | ends at |
| --- | --- |
| hashed, and with the leader | 26 |
| cells covered, tiles asked, rule applied | 106 |
| committed, and so acknowledged | 95 |
| decision committed | 131 |
| slices cut and appended, alerts listed | 195 |
| last window of alerts built | 793 |

That trace already has the change. Before it, the 80 ms of matching began only at the commit, while the processors had
spent the commit waiting for disks.

## The choice

The leader starts to resolve an exposure as it appends it, if nothing else waits. The result is used only if that very
content is the next to be saved; otherwise it is dropped. Nothing is recorded before the exposure is, so the argument for
safety is unchanged.

Against `first-end-to-end`, alternately, three runs each (the candidate also had the tracing, and seven minutes of
other work), the crowded wait's median went from 1.12, 1.01, 0.91 s to 0.78, 0.83, 0.82 s. The upload went from 0.19,
0.12, 0.12 s to 0.16, 0.17, 0.16 s, so about 40 ms of the gain only moved in front of the acknowledgment.

We did not append the decision right behind the exposure, without waiting for the commit. The log is serial, so it would
save at most the 20 ms of one commit. The trace showed that three quarters of the time lay after the listing, and the
work went there instead.
