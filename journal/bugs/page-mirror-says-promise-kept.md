# page-mirror-says-promise-kept

**Found by** an independent test of the page in a real browser. With two exposures held up for over a minute, a mirror's page said "Promise kept" and "Backlog 0".

**Cause.** A mirror's marks describe the mirror, and it lists only decided exposures. That it is behind shows only in its node's `waitingFor`, which the page put in a tooltip.

**Fix.** A mirror that is not ready gives "Promise not known" and no backlog, and says why in every view. It also no longer times a waiting exposure, since it does not know when that was acknowledged.
The same mistake was in a list that could not be read again: its old verdict stood under a newer status. That now lapses after 5 s.

With a tile's only replica frozen for 65 s, a real mirror's page said "not known", and then "Promise broken". That run also showed an empty night: a mirror that is behind refuses a range of time whose end it has not passed. So the page gives no end when it asks for the latest night.

**Cost.** Such a mirror has no verdict on past nights either, since what it lacks may be back-dated.

**Tests.** In `WebPageClaimsTest`: `aMirrorThatIsBehindGivesNoVerdictAndNoBacklog`, `aVerdictLapsesWhileNewExposuresCannotBeRead`.
