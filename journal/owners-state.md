# Owners keep a running state

## The problem

In 3.1.0 every stream server built every alert from its whole history, also to filter it or to send it light. A light alert cost ten times as much at a history of 3,000 as at 60,
and a stare at 1,000 stars, 30 times a second, fell behind within a minute. Recipes 1 and 2 must keep their bytes, so the formulas could not simply be restated.

Three things in them do not fold. The baseline sums newest first. The rises look at windows that slide. And `outburst` holds up to 90 days of rows against three pasts, with a rule that depends on the new flux.

## The options

Only the last was built. The figures for the others are arithmetic, or come from a prototype.

| option | why not |
| --- | --- |
| A recipe 3 with decaying means | It needs a refit of `outburst`, and does nothing for recipe 2 during an upgrade |
| Keep the rows of the last 180 days | In a stare that is every row. 60,000 stars with 1,700 visits take 580 MB a node at 17 B a row, in a heap of 2 GB, and grow by 1 MB every three seconds |
| Keep the three pasts too | Each formula would be written twice, with cursors. The prototype gained 1.2 µs an alert at a history of 1,000, and still needed the rows |
| A cursor at each edge, refilled from the store | Up to six more reads of the store for each object, and a second way of reading |
| **A state that may say "I cannot tell"** | |

The state has to be exact only when it answers. Whenever it cannot, the plain walk runs and leaves a fresh state, so refills, withdrawals, late exposures and rising stars are all one case.

- The sum is taken forwards, with a proof that the order cannot show: either no partial sum is rounded, or the bound on the error spans only one float.
- Between the edges of the windows only each band's first and last flux can matter. A sixteenth of the history is kept in full after each edge, so refills add about 16 walked rows to an alert, at any length.
  The amount varies by object, or a whole field would be walked in the same exposure.
- `outburst` is never computed from the state, only proved to be 0. Three detections must be above the past for a score, and the past only grows, so an old bound stays sound.

## What it gains

`OwnerBench`, one thread on a busy machine, a cached store, in core-µs an alert. The walk is the cost without this change.

| history, and the gap between visits | the walk | from the state | share that was walked | a state, KB | a walk that makes a state | a walk when there is no room |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 0.95 | | all | | | 0.95 |
| 60, a second | 3.6 | 1.8 | 0 | 1.4 | 7.0 | 4.0 |
| 60, a day | 3.5 | 3.3 | 14% | 1.8 | 6.6 | 3.8 |
| 3,000, a second | 51 | 2.2 | 0 | 4.2 | 105 | 51 |
| 3,000 in 27 days | 45 | 3.1 | 0 | 5.1 | 101 | 46 |
| 3,000 in 180 days | 44 | 4.8 | 0.3% | 8.3 | 98 | 45 |
| 3,000, a day | 47 | 4.1 | 0.2% | 3.9 | 99 | 48 |

At the same cadence 3,000 costs 1.2 times what 60 does. The worst pair of cadences gives 2.6. Listing adds 0.5 to 1.1 µs to each.

Those stars are steady. On the simulated sky, with its variables and outbursts, over the last third of each survey:

| cadence | mean history | alerts that were walked | rows walked an alert | of those, for scores above 0 |
| --- | --- | --- | --- | --- |
| every 3 days for 10 years | 596 | 0.4% | 1.5 | 0.1 |
| 100 a night for 30 nights | 1,499 | 0.2% | 0.8 | 0 |
| 20 a night for 150 nights | 1,441 | 2.9% | 40 | 26 |

So kept pasts could save about 1 µs at most. A field in which every star rises, or in which exposures share their times under recipe 3, is walked for every alert. A walk that finds a score makes no state, which would double its cost.

## Wild fluxes, and stars that rise in a stare

Those figures hid a case. The benchmark's fluxes have a heavy tail, and after a past of 60 detections a fifth of them lie above it. The bound gave up whenever any flux of the last 90 days was wild,
since the score leaves one such out. In a stare there soon always is one, so those alerts were walked, and the walk grew with the stare.

The cells are core-seconds for heads, in each five seconds of `bench paced --filtered 0 --light --detections 5000 --per-second 10 --mean-history 60`. They are single runs on a busy machine, whose load fell from run to run.

| each change, on top of those above | | | | |
| --- | --- | --- | --- | --- |
| before | 2.8 | 3.0 | 3.3 | 4.1 |
| `RunningOutburst` keeps a rising star's three pasts and rises | 2.5 | 3.4 | 3.4 | 4.1 |
| the bound heeds only a wild flux on which a night's start hangs | 2.2 | 1.6 | 1.6 | 1.7 |

**We guessed wrong first:** we took those stars for risers, and built the second row, which a wild flux defeats too. It stays for true risers, of whose scores `ObjectStateTest` has over four fifths come from the state, where none did.
It reuses `Past` and `Rise`, so no formula is written twice. It is made only if no cut will pass a detection for six more visits. Its gain in a cluster was not measured.

Its first version forgot to clear a `Past`. The usual 60 seeds passed, and the 73rd did not, so a test now has that case. The final code passed 3,000 seeds.

## What went wrong

- **Making a state costs as much as the walk.** We had guessed a third. A survey's usual field does not return for days, so it would have paid double for nothing.
  Past a quarter of the budget, an object now gets a state only when it comes back. The first table for that had one place for each hash, and two objects that shared one shut each other out for ever.
- **The seeded test passed 3,000 seeds at once, which said little.** Of eleven faults planted in the state, its usual 60 seeds missed two: a tie at the end of a thinned night, and a wild flux at the start of one. Each now has a test of its own.

## Not built: checkpoints on disk

A cold head costs 15 core-ns and about 20 stored bytes an entry, and a state about 1.5 KB in a survey. At a history of 1,000 a checkpoint would spare nine tenths of a filter's reading, for 7% more space.
It spares the disks nothing while anybody takes that field's whole alerts, as Kafka and brokers do. Written with each alert it would be 60 times the detection's own bytes, so it belongs in merges, which today decode nothing and know no coverage.
A new owner does not need it: a third of 12,000 stars with 1,700 visits is 0.25 core-seconds. So a filter on a cold field still reads the field's histories.
