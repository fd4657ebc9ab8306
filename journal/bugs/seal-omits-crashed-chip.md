# seal-omits-crashed-chip

**Found by** an independent reading of the journal. `sha256sum e7/*` after a chip's crash is a sound seal, and the exposure was saved without that chip, though `--chips` listed it. `missingChips` stayed empty.

**Cause.** It was a choice: a seal outranked the list, and [only an alarm told](missing-chip-raises-no-alarm.md).

**Fix.** The entry [is held to the list](../wholeness.md). It goes once the chip is marked `.missing`, or by `--chip-deadline`, which records it in `missingChips`.
Holding sealed folders to the default `0-199` lost: it would stop every smaller camera that states no list.

**Cost.** Without a deadline, a crashed chip holds the queue until someone marks it.

**Tests.** `SealTest.aSealThatOmitsOneOfTheListedChipsGoesOnlyByTheDeadline` replaces the test that asserted the fault. `anEntryGoesOnceJustItsFilesAreThereWithTheirBytes` relied on it, and now lists the two chips that it writes.
