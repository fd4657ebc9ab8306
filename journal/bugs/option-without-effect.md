# option-without-effect

**Found by** an audit of the commands. `--markers` without `--watch`, `--kafka-from` without `--kafka`, the first of two `--set` for one key, and `--unit mjd=UTC` beside `--mjd` were passed over. The last saved a time 37 s early.

**Cause.** Each command checked only the pairs that someone had thought of.

**Fix.** [`OptionCheck`](../unclear-input.md), and a check in `Binding` for the time.

**Test.** `OptionCheckTest` and `MeaningTest.aScaleThatWouldNotBeAppliedIsRefused`.
