# unit-in-free-prose-passed-over

**A limit.** Under `# multiply RA by 15 to get degrees`, or `# Hours: RA`, a bare `ra` is read as degrees.

**Cause.** [A remark raises a doubt](../unclear-input.md) if it has a unit of janskys, or another unit in a clause with its column. Some remarks name no unit at all, or put it elsewhere.

**Why no rule ends it.** A bare column has a default unit, and a file may have comments. A remark can change a column's meaning without naming the column or a unit, in any language: `# multiply the first column by 15`.
So a rule that is never wrong must refuse every bare column under any comment, which is most catalogues as people save them. Refusing every comment that names a column would catch the two remarks above, but not that one, and
would hold back exposures for `# RA 150.1 Dec 2.2`. A unit in the column's name is always heeded.

**Test.** `UnitLinesTest.whateverARemarkImpliesOnlyAStatedUnitIsApplied`.
