# unit-in-free-prose-passed-over

**Open.** Under `# multiply RA by 15 to get degrees`, or `# Hours: RA`, a bare `ra` is read as degrees.

**Cause.** [A remark raises a doubt](../unclear-input.md) if it has a unit of janskys, or another unit in a clause with its column. Some remarks name no unit at all, or put it elsewhere.

**Why it stays.** The contract gives bare columns a default unit and allows comments. Refusing every comment that names a column would hold back exposures for `# RA 150.1 Dec 2.2`. A unit in the column's name is always heeded.

**Test.** `UnitLinesTest.aUnitThatOnlyTheSenseOfARemarkGivesIsRefused`.
