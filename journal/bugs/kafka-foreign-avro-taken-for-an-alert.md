# Another program's Avro record halted the publisher

**Found by** reading how a partition's records are told from alerts. Release 3.1 never read them, so it did not mind.

**Cause.** Any record with a key of 8 bytes and Confluent's frame passed for an alert, and its first field for the id. A time in that field reads as an alert of a far later exposure, so every alert before it seemed lost.

**Fix.** An alert's second field must be its key. The schema's id would not do, since a real registry gives out 1 and 2 too.

**Test.** `ResumptionTest.anotherProgramsAvroRecordIsNotTakenForALaterAlert`.
