# unit-after-using-passed-over

**Found by** an independent test of [the rule for remarks](unit-in-free-prose-passed-over.md). Under `# MJD using UTC`, `# RA using hours` or `# ZEROPT = 25`, the default unit was used, while `# flux may be zero` was refused.

**Cause.** After a word such as "using", only one short list of words counted, which served all quantities and lacked most units. A zero point had few spellings.

**Fix.** `RemarkWords` has a list for each quantity, with its units. A zero point may be spelt in more ways, or be part of a formula, and is the image's if the same remark says that the flux is in nJy. A time at the exposure's start is a doubt too.

**Cost.** Such tables need the unit in the column's name.

**Tests.** `RemarksTest`.
