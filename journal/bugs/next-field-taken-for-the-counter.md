# next-field-taken-for-the-counter

**Found by** an independent test of the watcher. With no ids, `…T031700_f0124_0009` went after `…T031500_f0123_0007`, and number 8 could never be saved.

**Cause.** The counter was guessed from each pair of names, as the number that rose by 1. So a gap made the true one lose.

**Fix.** `CounterPlaces` chooses without that step: by which numbers rose in the last nine names, then by their words, then by their width. Among equals, a gap in any waits. In names with no time, a later number that has counted is checked as well as the first that differs.

**Wrong guess.** That the number which has most often risen by 1 is the counter. The seeded test found a field's number winning after two skipped exposures.

**Cost.** If two bare numbers have both counted and one then leaps, the queue waits for skips or `--gaps`.

**Tests.** `CountersTest.theFourthWaitsUntilTheThirdIsGivenUp` and `whateverTheFieldsNumberDoesAGapInTheCounterShows`.
