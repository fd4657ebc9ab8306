# unit-in-free-prose-passed-over

**Found by** an independent reading of the journal, which had called this a limit. Under `# Hours: RA`, or `# multiply RA by 15 to get degrees`, a bare `ra` was saved as degrees.

**Cause.** [A remark raised a doubt](../unclear-input.md) only if a unit followed its column in a clause.

**First fix.** A unit that heads its column raises one too, and so does arithmetic that is left to the reader. `# RA en heures` and `# log flux` still passed.

**Fix,** as a second reader proposed. `Mentions` inverts the rule: beside the name of a column with no unit, each word must be known to give none. The default unit ends the search.
A value, or a word such as "from" or "of", lets any names follow, until "in", "as" or a bracket may bring a unit again. A unit in the column's name, or `--unit`, settles the doubt.

**Options that lost.** Allowing only a value or the default unit would refuse `# sorted by RA` and `# RA and Dec from Gaia DR3`. Refusing every bare column under any comment would refuse most catalogues as people save them.

**Cost.** A harmless remark in unusual words, such as `# RA drifts`, is refused, with the word and the remedy, also in uploads and watchlists. An independent test met that with `# PSF flux photometry` and `# Nov-Dec campaign`, so about 70 more words are known.

**What stays.** A remark that names no column, or that gives an unknown unit far from the name and without such a word, is passed over. The second reader found no fix for the first.

**Tests.** `UnitLinesTest.aRemarkOnABareColumnIsRefusedUnlessItIsUnderstood` puts random words into 16 forms, and `ordinaryRemarksOnColumnsAreUnderstood` guards the other side. Two remarks that earlier tests read, `RA drifts` and `ra in arcsec`, moved to the refused ones.
