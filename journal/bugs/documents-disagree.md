# documents-disagree

**Found by** an independent reading of the requirements and the manual, which listed 17 places, D1 to D17.

| | the two statements | how it was settled |
| --- | --- | --- |
| D1 | the minute needs the tiles' majorities, or the log's | In the code: [placement](log-loses-majority-before-the-tiles.md) makes the first give the second. The architecture page names the two layouts where it cannot |
| D2 | loss takes all of a tile's replicas, or two | In the code: [the watermark](two-of-five-disks-lose-exposures.md) now keeps the stronger |
| D3 | an old folder is safe, or not always | In the code, [as far as any rule can](guard-cannot-see-an-old-log-after-reboots.md). The runbook names the rest |
| D4 | no alert changes, but a resend may | In the code: [such a resend is refused](old-recipe-resent-with-other-bytes.md) |
| D5 | a wait ends at publication, or at the subscriber | Both are measured. `oldestWaitSeconds` now runs until the alerts are built, and the monitoring page says where each ends |
| D6 | upgrades roll from release 2, but 3 stopped all | It cannot be undone. This release rolls from 3.0.0 |
| D7 | route by `/readyz`, though uploads go on while it fails | A slip. The guide now routes readers by `/readyz/streams`, and lets the telescope reach the nodes |
| D8 | 409 or 425 | A slip in the manual |
| D9 | coverage that misses most rows is always refused, or has an option | It is refused by default. The option stays, since released programs use it. The limit on rows holds at the default memory |
| D10 | 404 or 503 past the end | Both hold: it is 503 only with a `digest`. The table now says so |
| D11 | a `Progress` after each exposure, or fewer | A slip in the guide. A range of time ends only when all saved exposures in it are sent, which is no earlier than the contract's rule needs |
| D12 | a mirror's streams wait, or are cut; its answers are whole, or as of an exposure | Slips in the guides: the contract has the second of each |
| D13 | no token in the clear, but a mirror took one | In the code: [it no longer does](admin-token-in-the-clear.md) |
| D14 | other columns are ignored, or two other names are refused | The refusal stays: the table has no column of the field's own name, and a guess would be a wrong answer |
| D15 | a loaded export gives the same alerts; consumers repeat nothing | Slips in the list of tests. It is decided again, which gives the same alerts under one recipe |
| D16 | five failed elections, or six | A slip: six |
| D17 | tiles own their objects, but one resolver decides | In the code: [a dense field is decided in pieces](dense-field-kills-every-leader.md), so memory follows the detections |

No test can show that two sentences agree. The code's changes have their own tests.
