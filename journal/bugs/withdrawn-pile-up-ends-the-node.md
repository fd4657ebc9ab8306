# withdrawn-pile-up-ends-the-node

**Found by** an independent test of the owners. After 1.5 million detections of one object were withdrawn, its next alert ended a node of the default size that had 300 subscribers.

**Cause.** A long alert's history was paged, but `withdrawnIds` was part of its head, which every stream and look-up copied several times. The owner collected the same ids even for a light alert, and cached them as 512 bytes.

**Fix.** The head of a long alert has no ids, and `LongHistory` gives their count and length. The stream server reads the history's pages once more, and keeps the withdrawn ids of each. That serves Avro, JSON, Arrow, look-ups, Kafka and mirrors alike.
The owner keeps no more ids than a short history can have. The sections of a long alert, which with 128 columns take tens of KiB for each Arrow stream, are now dropped when the heap is short.

| option | why not |
| --- | --- |
| Share one copy of the head among the streams | One copy has no bound either, and each format needs its own |
| A request for pages of withdrawn ids | It would spare the second transfer, but only at a new feature level. A mirror of an older cluster would still end |

**Cost.** Such an alert reads its history twice, and asks a voter for the withdrawals. Its Avro bytes are the same. Under a codec, its stored blocks are cut elsewhere.
A node of 4.0.0 does not say that it pages the ids, and so still gets them in the head (`WholeLists`), with the old risk until it is upgraded.

**Tests.** `LimitsTogetherEndToEndTest.aCrowdTakesTheAlertOfAWithdrawnPileUp` and `everyFormatListsTheWithdrawnIdsOfALongHistory`; `WholeListsTest`.
