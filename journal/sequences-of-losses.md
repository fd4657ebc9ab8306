# Simulating sequences of losses

## The problem

The simulation of [editions](editions-and-receipts.md) had one loss, and then a faithful resend. The bugs that 4.0 shipped with needed more: a second loss, a resend without receipts, or more orders than one receipt holds.

## The choice

`LossSimulation` draws 30 steps on the real nodes' code: uploads, declarations, withdrawals, go-ons to an earlier copy of all disks, cuts, and resends with the receipt of any history that fits. Leaders lose power under the requests.
A model keeps what the cluster must have, and every exposure that was ever acknowledged. Labels are made long, so that a few dozen withdrawals overflow a receipt.

Driving the ledger alone would be far quicker, but would miss the leader's own checks, the retries and the streams. Here a seed costs about four core-seconds, and the suite runs 24. At first only 3 of those reached a cut, so rows now always lie in files.

## What it showed

It found one bug in the new code, in [the bound on waiting orders](bugs/withdrawals-lapse-after-loss.md). After that 150 seeds passed. Four bugs were then planted.

| planted | how it showed |
| --- | --- |
| A new exposure takes only the withdrawals that fit | An order was not heeded |
| No check of lost ids | One got other bytes in silence |
| A resume ignores the mark of a replacement | A reader was not told |
| A snapshot drops the rows that were cut off | Not in the suite's seeds. `EditionsTest` catches it |

It compares receipts and rows, and reads no alert. Restores and promotions are not among its steps.
