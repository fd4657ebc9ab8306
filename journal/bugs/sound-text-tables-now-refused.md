# sound-text-tables-now-refused

**Found by** an independent test of [the fix for lines of units](line-of-units-ignored.md), which caused it. A line that spelt the default units as `(deg.)`, `decimal degrees` or `nanoJansky` refused a table that 3.0.0 had saved rightly.

**Cause.** The line had been passed over. Once it was read, each of its cells had to be a known spelling.

**Fix.** Those spellings are known, and so are dots or dashes of any length for no unit. `jansky` in full may have any letter case, since its prefix is then a word.

**What stays.** The test also found that a single row such as `7,10.5,20.5,3,4,` under five names is refused, as are such rows that count from 1. [R writes the same bytes](r-row-names-shift-the-columns.md) with another meaning, so the refusal is right. The changelog now has the step.

**Test.** `UnitLinesTest.theUsualUnitsAreReadInOtherSpellings`.
