# unit-in-free-prose-passed-over

**Found by** an independent reading of the journal, which had called this a limit. Under `# Hours: RA`, or `# multiply RA by 15 to get degrees`, a bare `ra` was saved as degrees.

**Cause.** [A remark raised a doubt](../unclear-input.md) only if a unit followed its column in a clause.

**First fix.** A unit that heads its column raises one too, and so does arithmetic that is left to the reader. `# RA en heures` and `# log flux` still passed.

**Second fix,** as a second reader proposed. `Mentions` inverts the rule: beside the name of a column with no unit, each word must be known to give none. The default unit ends the search.
A value, or a word such as "from" or "of", lets any names follow, until "in", "as" or a bracket may bring a unit again. A unit in the column's name, or `--unit`, settles the doubt.

**Options that lost.** Allowing only a value or the default unit would refuse `# sorted by RA` and `# RA and Dec from Gaia DR3`. Refusing every bare column under any comment would refuse most catalogues as people save them.

**Third fix.** That rule refused most remarks that people write about a column, also in watchlists and uploads, and still passed over `# les angles sont en heures`.
An unknown word now counts only where a unit would stand: after "in", "is" or "unit", in brackets, as a heading, or outside English prose. Each quantity has its own words that count anywhere in the clause, such as `instrumental` or `UTC`.
`UnnamedUnits` finds a known unit that names no column, with hours and radians in nine languages, unless the clause is about something else, such as the sky or a duration.

The fixer wrote sets of remarks, and tried each before tuning the words to it. The last had 20 of each kind:

| wrong | second fix | third fix, before tuning |
| --- | --- | --- |
| harmless remarks refused | 14 | 3 |
| doubtful remarks passed over | 4 | 5 |

Four of those five were then mended. **A wrong guess** was that any word may pass if English follows it. That let 11 of 24 through, such as `flux is really a magnitude`.

**Fourth fix.** A review before the release found two short forms that still passed. A watchlist under `# Units: rad` or `# all values in rad` was read as degrees, since `UnnamedUnits` knew only the whole word. It now knows `rad`, unless that begins another unit, such as `rad/m2`.
A table under `# flux calibrated e-/s` was read as nJy, since `Mentions` split the unit into letters. It now takes `e-` and `e/s` for electrons, unless they follow a number or come before "to nJy".
An independent test found four sound remarks that this refused, such as `# PSF orientation in rad`, and they pass again. One on the gain is [still refused](remark-on-the-gain-refused.md).

**Cost.** A harmless word in a unit's place, as in `# RA drifts`, is still refused, with the word and the remedy.

**What has no fix.** Prose can redefine a column in words that no list holds, as `# dec measured from the pole` does, or in an unknown language. The only refusal that catches all of it is of every comment above a bare column, which most catalogues have. The manual says to declare such units.

**Release 5** removed all four fixes. [One list of words is looked for in all of a file's text](../stated-units.md), so a known word can no longer be hidden by its place, its sentence or its neighbours. Wordings that the list lacks still pass.

**Release 5.1** [reverses the rule for exposures](../claims-and-plain-remarks.md): a remark that names a column with only its default must be plain. `# flux * 1000` and `# dec measured from the pole` are refused.
Text that names no column, and that of watchlists and catalogues, still has only the list.

**Tests.** `DefaultsTest` puts doubtful and harmless words into every place where a format has text. `SurveyUnitsTest` has the evasive and the plain remarks.
