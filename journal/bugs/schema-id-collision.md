# schema-id-collision

**Found by** an independent reading of the journal. A schema's id is 30 bits of a hash. Had a new column given the id of an earlier schema, the registry would have answered with the earlier one, and Kafka's consumers would have misread every later alert.
The design said that such a declaration should be refused, and no code did so.

**Fix.** `columns add` and `--declare` refuse it, and ask for another name. The node checks before it logs the order, so the ledger applies entries as it always did.
Two different declarations at the same instant are not checked against each other, which leaves a chance of about one in a billion for such a pair.

**Test.** `FixedAnswersEndToEndTest.aColumnWhoseSchemaWouldTakeAnothersIdIsRefused`. The hash is a CRC, so the test works out a name that collides.
