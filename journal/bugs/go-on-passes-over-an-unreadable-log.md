# go-on-passes-over-an-unreadable-log

**Found by** an independent test of [the fix for a starting voter](go-on-passes-over-a-starting-voter.md), with EIO on one voter's segments. All three nodes ran, `go-on` exited 0, and two acknowledged exposures were lost although the reads worked again later.

**Cause.** That fix assumed that a voter with a failing disk gives no report. It does give one, with the part of the log that it could read and a flag for the rest. The guard waited for such a log, but the order never looked at the flag.

**Fix.** The order is refused while a voter's reads fail, unless its mark proves that the best log covers all that it acknowledged, or the voters with whole logs are a majority. A first version lacked the last clause, and `RejoinTest` showed that it refused an order which loses nothing. Lost exposure files already had this rule.

**Cost.** With a bad sector that never reads again, the operator must first move that file away, or replace it with what still reads. The refusal says so.

**Test.** `GoOnTest.norOneWhoseReadsFail`, with a file that is mended and one that is given up.
