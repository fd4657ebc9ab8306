# backup-of-release-1-gives-a-stack-trace

**Found by** an independent test of the operator's commands. `backup` and `export` ended with a stack trace against a running cluster of release 1.

**Cause.** That release answers in format 1, of which only the stored records can still be read.

**Fix.** The first answer's format is checked, and the refusal says to use that release's `backup`, as the guide to upgrading does.

**Test.** `OperatorMistakesTest.aClusterOfRelease1IsNotReadForABackup`.
