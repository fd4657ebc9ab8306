# tests-that-check-less-than-they-say

**Found by** a reading of the tests against the promises.

**Cause.** The tests of the page, the metrics and the peer benchmark skipped themselves without their programs, and a skip fails nothing. `.ci/run` never installed Q3C, so there the peer test never ran.
`Soak` read a faulty mirror with a witness that had no deadline, since nothing told it when a fault lasted.

**Fix.** Each of those tests now fails, and names its program. `scripts/missing-packages` is the one list: `.ci/run` installs it, and `scripts/test` names what is missing and fails.
`scripts/test` installs nothing itself, since Debian would start the servers among those packages on the developer's machine.

`Soak` holds a faulty mirror to the minute, less the time for which the record's folder has a file `mirror-fault`. Recovery counts, and so does a fault that nobody declared.

**Cost.** The tests need Chromium and PostgreSQL with Q3C. The peer test takes 15 s.

**Tests.** `FaultyMinuteTest` tries the judge on both sides of the minute.

## Tests that this release's fixes changed

An independent reader went through sixteen classes that had lost lines since 4.0.0, without running them. Twelve are as strict or stricter. These four are not, and stay so.

| class | what it no longer checks |
| --- | --- |
| `OneWriterSimulationTest` | Its 2,000 seeds demanded a halt at a gap, and now only that the gap is found. The halt moved to `TopicWriter`, which only examples test |
| `FilesTest` | About 20 sound inputs that passed under a list of chips are now refused, by the changelog's upgrade step. No case shows [a dated name](whole-exposure-held-as-numbered-part.md) passing with no earlier full exposure |
| `StockTest` | By design, the rear's share fell from 80% to 75%, and its strict order went |
| `WatchEndToEndTest` | It asserts the same on easier input, with one chip where it had three |
