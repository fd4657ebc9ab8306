# export-reloaded-loses-coverage

**Found by** an independent test of the operator's commands. Loading an export kept 60 of 240 upper limits, and exited 0.

**Cause.** A chip without a file of its own gives no limits. Any table whose rows were all of one chip passed for that chip's file. In a survey sent without a `chip` column, that was every shard's file.

**Fix.** Two tables of several exposures that both state the same chip are divided by something else, such as place. That does not settle an export of one exposure, or a small one whose files each happen to have another chip. So a file with an export's name is never a chip's.

Taking any repeated chip as evidence would have given false limits where one exposure's chip comes in two files and another chip is missing.

**Test.** `ArchiveEndToEndTest.anExportOfTablesWithoutChipsLoadsWithAllItsCoverage`.
