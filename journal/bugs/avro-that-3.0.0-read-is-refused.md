# avro-that-3.0.0-read-is-refused

**Found by** an independent comparison of uploads with 3.0.0. A schema that spelt out one named type twice got a 400. So, with a 413, did 200 chips whose wide schemas differed, on a node with 1 GiB.

**Cause.** The parser of schemas that replaced Avro's refused any second definition, where Avro's takes one that is the same. It also kept each schema's JSON tree, and charged for it.

**Fix.** A second definition must have the same fields, types and units. A type keeps only the three properties that are read, so the tree is dropped, and only the largest is paid for.

**Cost.** One request's distinct schemas are parsed one at a time.

**Tests.** `HostileTablesTest.anAvroTypeMayBeSpeltOutAgainIfItIsTheSame` and `anAvroFieldKeepsAboutAKibibyteOfTheBudget`.
