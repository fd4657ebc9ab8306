# wide-page-of-objects-ends-the-node

**Found by** an independent test of the owners. With 128 columns whose names have 64 letters, one `GET /v1/objects?limit=10000` ended a node of 512 MiB.

**Cause.** The page, 104 MB of JSON, was built whole. It was charged 64 bytes a cell whatever the names, and a charge past the whole share is admitted alone.

**Fix.** A page's length is bounded from its names. If it may pass a sixth of the share, it is sent as it is made, and otherwise it is charged twice its bound. A shorter page would have been simpler, but lowers a stated limit.

The same mistake was read in three more places:

| where | what grew | now |
| --- | --- | --- |
| `/v1/scs` | eight tables of 100,000 rows at once | one large table at a time for each 512 MiB |
| `/v1/alerts/{id}` as JSON | a history of nulls is small in Avro, and so took no turn for its 7 MB of text | the names count too |
| any answer in Parquet | the footer's notes, for every column of every batch | all but the last 256 KiB wait in a file |

**Cost.** A page that is sent as it is made comes in chunks, needs HTTP/1.1, closes its connection, and is cut by a failure. At the default size, no page without declared columns or long names is one.

**Tests.** `LimitsTogetherEndToEndTest.eachKindIsServedAlone` and `manyOfOneKindAreServedOrRefused`; `ParquetTableWriterTest`.
