# The schema's text gives the old riseRate

`schema-text-gives-the-old-rise-rate`. **Found by** a comparison of the manual with the product. **It is not fixed.**

Recipes 3 and 4 share one schema, whose remark on `riseRate` says "in any band". That is true of recipe 3 alone. No value is wrong, and [the reference](../../docs/reference/alerts.md#recipes) says so.

The remark is in the header of every Avro stream, and the same request must give the same bytes on every node, also while releases are mixed. A text for recipe 4 alone would break that for alerts that are already out, and would give one schema id two texts. It can change with the next recipe that changes the schema.

**What else was weighed.** The fix is to drop three words from `alert-3.avsc`, and no id or alert would change.

| option | why not |
| --- | --- |
| drop them now | Every Avro answer of every survey then differs between 5.0.0 and 5.1, which the reference rules out |
| drop them once all members are upgraded | A replay still differs from the copy that a subscriber made, and so does a mirror that is older or has not yet heard |
| drop them for surveys founded under 5.1 | It mends no survey that exists, and every header would depend on the survey's founding |
| a fifth recipe for the text alone | Each mirror would have to be upgraded before it could follow, for a remark |

**Test**, expected to fail: `AlertSchemaTest.theNewestRecipesSchemaDoesNotDescribeAnOlderRiseRate`.
