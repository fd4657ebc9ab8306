# withdrawals-lapse-after-loss

**Found by** an audit of the journal against the promises. If a loss left more withdrawals waiting than a receipt can spell out, each new exposure took back only about 600. The alerts in between counted withdrawn detections, for good.

**Cause.** [An earlier fix](orders-after-a-loss-overflow-a-receipt.md) kept receipts short at the cost of the alerts.

**Fix.** From feature level 3 on, a new exposure takes every order that is due. Its receipt spells out the columns and the newest withdrawals, which a second loss is likeliest to take. It names the older ones by their count and a sum of their hashes.
A resend looks for a run of waiting orders with that sum, so they may be given again in any order. Beside a node of 4.0 the ledger must apply the old rule, so a leader of this release refuses the exposure until all are upgraded.

| option | why not |
| --- | --- |
| Send receipts in a header or the body | Every sender that puts `previousReceipt` in the URL would stop at the first long one, and headers have a limit too |
| Compress the labels | It only moves the limit |
| A hash of the ordered list | The operator would have to repeat thousands of orders in their old order |

**A wrong guess.** Giving that many orders again needs the bound on waiting orders lifted. At first it was lifted only until the first new exposure after a loss. The simulation then sent one exposure again without its receipt, and could not give the orders of the next. It is now lifted for a survey that has had any loss.

**Cost.** If a second loss takes one of the older withdrawals, the refusal cannot say which. If an unrelated withdrawal is given among them, the resend is refused for good. Neither gives wrong bytes. A leader of 4.0 still has the bug.

**Tests.** `LossSimulationTest`, and `EditionsTest.besideRelease40PiledUpOrdersApplyInTurnButThisLeaderLogsNoSuchExposure`.
