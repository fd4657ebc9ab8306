# Pipelined decisions

## The problem

Only the rule for one exposure needs the exposure before it. But in 3.1.0 a batch was stored only once the batch before it had committed, and only one batch was worked out ahead.
So three syncs and two round trips lay between any two batches. With sites 150 ms apart and ten small exposures a second, alerts came 955 ms after the acknowledgment, against 37 ms with no delay.

## The design

The resolver keeps a list of batches. Each is matched, stored and appended as soon as it can be, and only the rulings wait for each other. Three rules make that safe.

- **An entry names the digest of the history that it was worked out on,** and the ledger voids it after any other. The leader can compute that digest before the predecessor commits.
  A voter of release 3 would skip the field, so below the new feature level entries are appended one at a time, and no ledger checks it. Matching and storing go ahead even then.
- **Whatever fails, or is committed without effect, takes all later batches with it.** So does a change of term, or a cut. Nothing is repaired in place.
- **Tiles still follow only the log,** so nothing is appended or shown early.

The depth is bounded by rows, and not by a count: twenty small exposures a second keep about ten batches open across an ocean. Only a few batches are being *matched* at once,
and exposures that come meanwhile gather into the next. That is what keeps a flood of tiny exposures from paying a commit each.

## What each part gains

`PipelineTest` sends 40 small exposures, 20 a second, to three simulated nodes. Each file and each commit takes 150 ms. Cells are the median wait from the acknowledgment to the alerts, in simulated ms, for one seed.

| | decisions as files | decisions inside their entries |
| --- | --- | --- |
| no delay | 21 | 15 |
| several entries in the log at once | 325 | 174 |
| and matching begins while the rows are being saved, behind other batches too | **176** | 177 |
| all that, but one entry at a time | 2,232 | 2,265 |

The first design had only the second row. It adds exactly two round trips, which is the limit that we had set, with nothing to spare for TCP. [Early resolution](early-resolution.md) hid the decision's file, but only when the resolver was idle,
which at this pace it never is. Merely letting it join the end of the list would not last: rows arrive six exposures before they are saved, so after one miss the next arrival never follows the list's end again.
So arriving rows are kept as *offers*, and the next id is taken from those. Only the very next id is guessed at, because files overtake each other and a wrong guess wastes a whole ruling.
Rows that fit in an entry are not guessed at behind a batch: the right column shows that they gain nothing.

## The cost during an upgrade

The table's last row was meant as a control, and showed a fault. Below the feature level, small batches that each wait for a commit of their own carry under seven exposures a second, and fall behind without bound. 3.1.0 let them gather.
So there the list holds only two batches, as it did then. Our first test had checked only that all were published within a minute.

## Planted bugs

Each was planted by hand, and failed `PipelineTest`.

| bug | caught by |
| --- | --- |
| the ledger does not check the digest | an entry from a history with another first exposure is committed, and the referee rejects the alerts |
| foreseen rows count, whichever were saved under that id | the runs with two rival senders |
| a batch sees only the first of the rulings that are pending | the runs with faults |
| entries are pipelined below the feature level | the run with a voter that never reports the level |

The runs with faults do **not** catch the first. Decisions are a function of the saved rows, so within one log a rival leader's decisions are the same, and the old check of the exposure's id is enough.
The digest guards against an entry that outlives its history, and against a release whose rule differs.

## Not built

- **Asking the tiles as of the last published exposure,** which they have applied for sure, instead of the last committed one. Each batch would merge more pending rulings, and the wait for the tiles is what slows the resolver when they fall behind.
- **A cache of decoded rows,** shared by matching and cutting. Decoding fell to 12 ns a row, so 50 MB of heap would have saved under 1% of a row's cost.
