# survey-units-silence-the-guards

**Found by** an independent test of input files. After `skytile units flux=nJy`, a table whose column `flux_unit` said `uJy` was saved as nJy. So were `zp`, `MAGZP`, `BUNIT` and `# flux in uJy`.

**Cause.** A quantity that the survey stated counted as stated, and nothing was then scanned for it.

**Fix.** [`Claims`](../claims-and-plain-remarks.md) collects what text, keywords and cells say of that very quantity, and `Defaults` holds it against the statement. A refusal advises `skytile units` only where that would let the file in.

**Cost.** A survey whose calibrated tables keep an image's `MAGZP` must state the unit in the header, or with `--unit`.

**Test.** `SurveyUnitsTest`. `DefaultsTest` expected a bare `# ADU, TT` to pass under the survey's units, which the corrected contract forbids. Its remark now has other subjects: `# sky in ADU, written 03:15 TT`.
