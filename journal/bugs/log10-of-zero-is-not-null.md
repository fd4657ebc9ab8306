# log10-of-zero-is-not-null

**Found by** an independent test of filters. An alert with a flux of 0 passed `log10(flux) < 2` and `mag > 40`, though the manual says that these functions are null where there is no real number, and its light curve has no `mag`.

**Cause.** IEEE 754 gives an infinity for the logarithm of 0, and for 0 to a negative power. Only NaN counts as null. The tests' own evaluation called the same library functions, so it agreed.

**Fix.** Both are null, and so is the `mag` of no flux. `1 / 0` stays infinite, as the manual has always said.

**Tests.** `ExtremeValuesTest` and `WhereTest`, whose evaluation now has the rule of the manual.

**What it costs.** This and [least-long-is-null](least-long-is-null.md) let a few filters pass alerts that they did not. A Kafka topic with such a filter then lacks old alerts, and halts at its check until `kafka-from` is set.
By an independent reading, the halt is for good if a leader of 4.0 was killed just past such an alert, before its checkpoint. Neither was tried.
