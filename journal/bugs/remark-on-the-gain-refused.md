# A sound remark on the gain refuses a table

**Found by** an independent test of [the rule on electrons](unit-in-free-prose-passed-over.md), which caused it. 4.0.0 takes these tables. Nothing is lost.

**How it shows.** Under `# PSF flux from difference images, gain 1.6 e-/ADU`, a bare `flux` is refused until it states its unit. Of 90 such remarks, 55 are.

**Cause.** `e-/ADU` beside the flux may be its unit, and only the sense of the prose tells.

| attempt | why it lost |
| --- | --- |
| Drop `e-/ADU` wherever it follows "gain" | Of 200 doubtful remarks, 41 then passed where 5 had, such as `gain 1.6 e-/ADU not applied` |
| Pass over a clause that only states the gain, unless the flux is called raw | Only 2 sound remarks were refused. But an independent test got four doubtful ones through, such as `flux before calibration, gain 1.6 e-/ADU` |
| The same, with four more words of doubt | Another test got 30 of 94 through, such as `flux to be converted using gain 1.6 e-/ADU`. We undid it, since a flux in a wrong unit is worse than a refusal |

**Fix.** With [stated units](../stated-units.md), `e-/ADU` is on the list of harmless phrases, since no flux has that unit. The doubtful remarks are refused for their other words, such as `raw flux` and `be converted`, with or without a gain.
All 5 sound remarks of the old test are read, and all 12 doubtful ones are refused. A doubt in words that the list lacks now passes beside a gain, as it always did without one.

**Tests.** `DefaultsTest` has remarks of both kinds in every format.
