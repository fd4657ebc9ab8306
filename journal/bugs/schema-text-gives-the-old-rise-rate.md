# The schema's text gives the old riseRate

`schema-text-gives-the-old-rise-rate`. **Found by** a comparison of the manual with the product. **It is not fixed.**

Recipes 3 and 4 share one schema, whose remark on `riseRate` says "in any band". That is true of recipe 3 alone. No value is wrong, and [the reference](../../docs/reference/alerts.md#recipes) says so.

The remark is in the header of every Avro stream, and the same request must give the same bytes on every node, also while releases are mixed. A text for recipe 4 alone would break that for alerts that are already out, and would give one schema id two texts. It can change with the next recipe that changes the schema.

**Test**, expected to fail: `AlertSchemaTest.theNewestRecipesSchemaDoesNotDescribeAnOlderRiseRate`.
