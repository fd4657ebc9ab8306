# watchers-lone-coverage-is-lost

**Found by** an independent test of the roll call. The coverage was sealed in a watched folder and the chips came over HTTP. The deadline saved them without it.

**Cause.** A coverage does not say when its exposure was taken, so the watcher could not send it, and answered that it had no more.

**Fix.** The leader's answer to a watcher names the time and band of each exposure whose chips wait. The watcher offers its coverage under those (`LoneCoverage`), and answers a roll call only once it has. It keeps the receipt and the units, and does the same under those when the chips come again after a loss.

**Cost.** A field in that answer. The coverage follows the first chip by about half a second.

**Test.** `ChipManifestsEndToEndTest.aCoverageWithoutChipsJoinsThoseOfOtherSendersAndDoesSoAgainAfterALoss`.
