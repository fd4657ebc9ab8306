# A filter waits for a stranger's whole stream

**Fixed. Found by** an independent test of [the fix for overload](overload-lowers-the-rate.md). No release had it.

**How it showed.** A node could not keep a whole stream on time. A filter that took 0.4% of the alerts waited 64 to 68 s, against 24 s on 4.0.0, while a stream without histories ran far ahead. With a slow link between nodes it waited 54 s, against 9.

**Cause.** `Pacing` counted a wait as free while any later heads were being worked out. We had assumed that those were the filter's next. But the light stream kept loading heads far ahead, so the wait had no bound.
Nor had we asked whether the wait bought anything: so few rows cost the whole stream next to nothing.

**Fix.**

- A wait is free only if the filters' sheet is among the last five that were loaded.
- Filters that together take under an eighth of a sheet do not wait.
- Filters that were keeping up by themselves never wait past a lag of 30 s.

In both of the tester's cases the filter's worst wait is now that of the light stream: 10 s over the slow link, and 18 s on the slow disk, where a build without any pacing had 19 s beside it.
Two earlier runs of the latter on fewer, busier cores gave 47 and 58 s for both streams.

We did not end every wait at a lag of 30 s. Filters that were as late as the whole streams, and are right behind the heads, miss the minute anyway, and to release them brings the collapse back.

**Tests.** `CatchingUpTest.aFilterKeepsTheMinuteBesideASlowWholeStreamAndALightOneThatRunsAhead`, and `PacingTest`.
