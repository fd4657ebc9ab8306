# Withdrawal

## The problem

After one bad exposure, 55% of the next visit's alerts carried a false point, unmarked and for ever. [Recipe 3](recipe-3.md) defined what a withdrawal does to an alert,
and [riders](editions-and-receipts.md) when it takes effect. Left open were how the list reaches those who build and serve, and its cost: in a stare, one withdrawn exposure is in every history for ever.

## The list's way

None of the losers was built.

| who needs it | option | verdict |
| --- | --- | --- |
| owners | in each call for alerts | grows with the survey, and a server's stale list would give other bytes |
| | from the owner's own register, beside coverage | chosen. No shard is served past the register, so the list cannot be stale, and the `.sky` files spare a start its pages |
| look-ups | from the serving node's register | a node that is behind, or has a damaged page, would refuse what it now passes on |
| | from the leader | doubles the leader's work for each look-up |
| | a copy that is topped up by exposure id | wrong after a loss reuses ids |
| | a copy that any voter confirms by a hash | chosen. One small call, whatever the list's length |
| `/v1/exposures` | from the leader, for a range of ids | chosen. Only it knows the orders that wait |

In a look-up's JSON the key `withdrawn` is there only where true. We first wrote `false` too, which broke a test that compares a light curve with its alerts' detections, as a user's program may.

## Speed

`OwnerBench`, 500 stars with histories of 1,000, in core-µs an alert. The machine was busy, so compare within a column, with its first row.

| withdrawn | light walk, at first | light walk, now | whole alert, at first | whole alert, now |
| --- | --- | --- | --- | --- |
| nothing | 15 | 17 | 3.1 + 7.2 | 3.4 + 7.7 |
| 5,000 visits of other fields | 32 | 24 | 3.7 + 8.8 | 3.3 + 7.6 |
| 1 of its visits | 74 | 20 | 3.4 + 92 | 2.5 + 6.6 |
| 100 of its visits | 80 | 24 | 3.7 + 100 | 2.7 + 6.8 |

A whole alert is a hot head, and then a join or a walk.

- **Joins list the ids themselves.** At first an alert with a withdrawn id was walked. Sending ids with the heads would charge every stream server, even one with only filters.
  So the join finds them in the records that it writes, and a hot history keeps the encoded list. An object's withdrawn set only grows, so the head's count alone says whether a kept list is right, for a replay too.
- **One decoding.** A light walk had no ids, and read the curve again with all its records. The decoder now takes the ids of just the rows that may be withdrawn, and the counted rows are copied in runs. That is the third row's 74 to 20.
- **A bit for each withdrawn exposure.** We had guessed that a hash look-up for each row was free. It doubled the walk of objects that no withdrawal touched. The second row shows the gain, and what is left.
- **A withdrawal names its exposure's footprint.** Before, any withdrawal voided every state of the survey. Now objects within the footprint are walked once, and no others.
  Reading each shard's visits would spare the field's other chips too, but costs a read for each shard and withdrawal.

## Unknown chips

The register does not say which chips had detections, so only the tiles can tell a typo. A withdrawal must not wait for a backlog or for tiles, since it is most urgent then.
So the check is made when they answer within 3 s, and refuses only a list of which no chip has anything. An unchecked order may be lost and then demanded by a receipt, which is why `--even-if-empty` exists.

## What 2,400 withdrawals showed

A mirror stopped for ever before the first exposure that carried many. Each slice of the feed names its file by the exposure's whole row, in a header, and the riders took that past 8 KB.
Many new columns at once would have done the same. The header now leaves riders out, and one piece of news holds a bounded number of them.

## The simulation

`AlertWitness` reads live alerts and replays while withdrawals come, leaders die, and half the survey is lost and sent again. To test it, we made each withdrawal hold from just after its own exposure. It failed at once, with two sets of bytes for one alert.
A restore is there only as a return of all disks to an earlier copy. `WithdrawalEndToEndTest` has the real commands.
