# A night's seal refuses a whole exposure once an earlier one is deleted

**Open.** **Found by** an independent test of [the check of seals above](ingest-of-nested-files-ignores-the-seal.md), which caused it. 4.0.0 saves the exposure.

**How it shows.** `n.done` seals `n/out/cat_00004.csv` to `cat_00011.csv`, four to an exposure. The first exposure is sent and deleted. `ingest` then refuses the second, since `cat_00004.csv` "is not there". Nothing is lost.

**Cause.** `SealAbove` takes an absent table for a part if its name differs only where the given names do. A serial number for each file makes every file of the night such a table.

**Why the check stays.** Without it a cut or half-copied exposure is saved short for good. To try: leave absent tables to a list of chips, where one is given.

**Test.** `SealsAboveTest.anotherExposuresSerialNamesNeedNotBeKept` is expected to fail.
