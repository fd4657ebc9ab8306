# unit-in-free-prose-passed-over

**Found by** an independent reading of the journal, which had called this a limit. Under `# Hours: RA`, or `# multiply RA by 15 to get degrees`, a bare `ra` was saved as degrees.

**Cause.** [A remark raised a doubt](../unclear-input.md) only if a unit followed its column in a clause.

**Fix.** A unit that heads its column raises one too, and so does arithmetic that is left to the reader: to multiply, divide or scale a column, or anything by 15. A unit in the column's name, or `--unit`, settles it.

**What stays.** A remark can change a column's meaning in any words and any language. A rule that is never wrong must refuse every bare column under any comment, which is most catalogues as people save them.
Refusing every comment that names a column would hold back exposures for `# RA 150.1 Dec 2.2`.

**Test.** `UnitLinesTest.aUnitBeforeItsColumnOrAConversionThatIsLeftToTheReaderRaisesADoubt`. It replaces `whateverARemarkImpliesOnlyAStatedUnitIsApplied`, which asserted the fault.

**A second reader** found that more can be refused, so this stays open: let any remark that names a bare column raise a doubt, unless only a value or the default unit follows. It is not built. For remarks that name no column, the reader found no fix.
