# Claims and plain remarks

**The problem.** [One list of words](stated-units.md) guarded a default, and the survey's statement switched it off. So `flux_unit = uJy` [was saved as nJy](bugs/survey-units-silence-the-guards.md) once the operator had followed a refusal's advice. And no list holds `# flux * 1000`.

The list cannot simply stay on. It refuses `# depth 5 uJy`, and the statement is the way in for such files.

**The decision.** Text still never gives a unit. An exposure's file now meets three tests:

| test | applies to | refuses |
| --- | --- | --- |
| the list of words, anywhere | a default | `# depth 5 uJy` |
| `Claims`: what a clause says of the quantity itself | a default, and the survey's statement | `# flux in uJy` or `MAGZP = 26.4` under nJy, and `# flux * 1000` |
| `PlainWords`: every word beside a column's name must be known | a default | `# flux has been squared` |

A clause is about a quantity if it names it, is in that column's own description, or has no other subject, as `# in uJy`. Zero points and equinoxes always are.
A claim is a number, such as the unit in nJy. So `zp = 23.9` agrees with `flux=uJy`, and only the least and the greatest of each kind need be kept.

## Numbers

Each remark stood above bare columns of an exposure, with values that settle nothing.

| wrong | first vocabulary | after tuning |
| --- | --- | --- |
| 103 harmless remarks of release 4, refused under the default | 21 | 12 |
| the same, refused under the survey's statement | 0 | 0 |
| 113 doubtful remarks, passed over under the default | 0 | 0 |
| the same, passed over under the survey's statement | 17 | 9 |
| 40 new evasive remarks, passed over under the default | at least 2 | 0 |

The first vocabulary was written with the harmless remarks in view, and the evasive ones by the same hand, so all these figures flatter it. Five of the 12 are not English. Each such refusal names the word, and one `skytile units` ends them all.

## Options

| option | verdict |
| --- | --- |
| Keep the whole list on under the statement | No. The refusal's own advice would then never work |
| Refuse every remark that names a column, but for titles and lists | No. Nearly all of the harmless remarks name one, as do the ordinary ones in `UnitLinesTest` |
| Hold unknown words against the statement too | No. They contradict nothing, and the statement must end some doubt |
| The reverse rule for watchlists too | No. [That was tried](bugs/unit-in-free-prose-passed-over.md), and refused most lists as people keep them. A watchlist is not saved for good |

A second set of 84 headers and remarks was then tried. Under the default, 3 of its 17 ordinary ones were refused, and one evasive one passed: `FLUX SQUARE`, since a word with a capital counts as a name. Under the statement, 5 of 53 contradictions passed. Those were then mended, but for `FLUX SQUARE`. The statement still refuses the sound `flux in nJy, converted from ADU with zp 25`.

**Wrong guesses.** `added` and `second` looked plain, until `100 added to flux` and `flux per second`. Descriptions were first to be scanned with all other text, but then another column's `flux in ADU` contradicts the survey.

## A blind test

An independent tester then wrote remarks without seeing the vocabulary.

| wrong, of 40 | 5.0.0 | as tested | after [the next fixes](bugs/plain-contradictions-still-pass.md) |
| --- | --- | --- | --- |
| harmless, refused under the default | 0 | 9 | 9 |
| harmless, refused under a statement | 0 | 0 | 0 |
| evasive, passed over under the default | 17 | 6 | 3 |
| evasive, passed over under a statement | 40 | 18 | 13 |

Those fixes were made with the remarks in view, so the last column is not blind.

## Definitions

Under a statement, even `flux in Crab` and `mjd in seconds` still passed, since only known units made claims. Unknown words cannot all be refused there, but the harmless ones nearly all say where values come from: they follow `from`, `by` or `with`. A unit follows a bare `in`, and another meaning follows `is the` or `holds the`.
So `Definition` goes by the form of the sentence. In those places a word must be known to agree with that column, and elsewhere it is free.

| wrong under a statement | before | after |
| --- | --- | --- |
| 40 earlier evasive remarks, passed over | 25 | 1 |
| 60 new ones, written before the rule | 56 | 3 |
| 36 more, written after its first version, which passed 23 | 31 | 6 |
| 103 harmless and 76 new ordinary remarks, refused | 0 | 0 |
| 767 lines that name a quantity, from the test files of Astropy and pyvo and from our own, refused | 41 | 46 |

The new remarks and the rule have one author, a model, and the rule was tuned on all five sets. The 23 of 36 is the only figure that was blind to it. Of the five more real lines, three give a `BUNIT` that is no flux.

**Wrong guesses.** The first version took whatever followed `units of` for a unit, and so refused `CUNIT1 = 'deg' / Units of coordinate increment and value`, which most FITS images have. The second took SExtractor's `FLUX_ISO` for a flux in `iso`. Only the real files showed either.

## Resends

New refusals do not apply to a resend, as before. But four fixes change values: own columns of flux, a manifest's time, our own CSV, and blank FITS integers.
So `SurveyUnits` has a mark for the reading of release 5.0, and `UnitsHistory` offers each statement once more with it, after all others. Senders and servers already try each statement, and accept only the saved content.

It costs a second reading of a repeated chip, and twice the readings before a 409. Nothing that a cluster stores has changed.
