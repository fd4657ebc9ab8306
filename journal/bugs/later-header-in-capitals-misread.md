# later-header-in-capitals-misread

**Found by** an independent test of [the fix for later headers](comment-header-misread-in-silence.md). Below rows with spaces, `# DEC,RA,FLUX,FLUXERR` passed as a remark, so ra and dec were swapped. So did units in round brackets.

**Cause.** Under the table's own separator a comment was read as a header is. Under any other, its words were compared letter for letter.

**Fix.** `CsvComments` reads every comment as columns, with the same keys and brackets as a header. It contradicts the header in two cases. It is a bare list of as many names, under any separator, that differs in a known one. Or a run of its words, between colons and little words, has the names in another order, or with another name or unit for a measurement. The second case also holds just below the header, where the first of two joined files had no rows.

**What no rule can tell.** `# x y a b` may be a header or a remark, and so may any comment with no name that suggests a position or a flux. It is a remark. In a sentence, two names in a row are a remark too, as in `# sorted by dec, ra`.

**Wrong guess.** The first rule let other words stand between two names. A comparison with 3.0.0 on 41 remarks showed that it refused `# observed Dec 5, RA drifted`. Fewer than four names must now be adjacent, or in a run no longer than the header.

**Cost.** Judging every comment took 17 s for 16 MB of them, where 3.0.0 took 1 s. Now only one with the stems of two names is judged, repeats are remembered, and the rest has a limit of 2 MiB.

**Tests.** `TextRowsTest.aLaterHeaderIsRefusedInAnyFormIfItsMeaningDiffers` is seeded over case, separators, labels and brackets, and also asserts that the same meaning in another form is read.
