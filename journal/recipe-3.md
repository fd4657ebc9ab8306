# Recipe 3: an exposure counts once

**The problem.** A star at 9,000 nJy had a twin of 600 nJy, and two days later had faded to 4,000. Its `riseRate` was +1.03 and not −0.44,
and it passed the manual's trigger. The formula took the last row of the latest time, which was the twin with the higher id.

## Which fields

We went through every field, and then held the result against a property: weaker twins, added anywhere in a history, change no field but `nHistory` and `history`.
The same test must find changes under recipes 1 and 2, so it can fail.

| field | in recipe 2 | in recipe 3 |
| --- | --- | --- |
| `riseRate`, `rise30`, `rise180` | start from whichever twin has the last or the first id | start from the primary |
| `baselineFlux` | a twin pulls the mean down, and doubles its exposure's weight | one flux an exposure |
| `peakFlux` | a noisy twin can be the peak | the highest primary |
| `score` | a flagged twin counts against the object for ever | the share of flagged primaries |
| `outburst` | a twin is a step down and a step up, and one more detection | the curve of primaries. The weights are unchanged |
| `nNights`, `firstMjd`, `daysSincePrevious`, the last limit | twins share a time, so they were right | the same |

**The alert's own exposure.** A weak twin's alert took its own flux, so beside a steady star it showed a steep fading. `outburst` already took the primary's.
Now all of the summary does. We weighed leaving it: `flux − rise30` would then be the old flux in every alert. But the summary is of the object, and a filter without
`isPrimary` would go on giving false falls. `score` still judges the detection itself.

**Equal times in different exposures** are allowed, and recipe 2 broke the tie by id, so the order of saving chose where a rise began.

| option | why not |
| --- | --- |
| Keep only the strongest of one time and band | It drops a real exposure from the baseline |
| Strongest last | The backward loop of `Summary` would need a test for ties on every row |
| **Strongest first, then by band, flux and error** | Chosen. Only `RiseRate`, whose loop is short, changes. No id plays a part, and a shuffle test shows it |

Two limits at one time still go by id. Each is a true limit, so neither misleads.

## Cost

Recipe 2 already made one pass to see whether times are in order. Twins share a time, so making that test strict finds them for nothing, and such a history is read where it lies.
Any other is copied into `Primaries` first. The decoder stores one more int a row, since a twin's flag must be left out.
`AlertBench FOLDER 40 all`, twice for each recipe on busy cores, took 0.48 and 0.50 core-seconds for 400,000 whole alerts by recipe 2, and 0.46 and 0.45 by recipe 3.
Light ones took 0.47 against 0.44. So no cost shows on those histories, which are short. Both used the new decoder, and histories with many twins were not timed.

A very long history is folded page by page into one row an exposure, which is less than `HistoryPages` keeps anyway.

**It folds.** `Primaries` is a fold by rising id, and the formulas after it are recipe 2's. So a running state takes one row for each exposure. An equal time
is out of order for it, and needs the plain walk.

## Withdrawals

A withdrawal names the first exposure for which it holds, so one set serves a batch of alerts that spans it. Of twins on two chips, the one that is not withdrawn counts.
An exposure with a withdrawn detection gives that object no limit, even from another chip, since it did see something there.

- A light alert's read has no ids. Decoding them for all would cost every light alert, after the first withdrawal, what a whole one costs. So an object with a withdrawn exposure was at first read a second time, which [cost five walks](withdrawal.md).
  The store's model test found that this second read asked for declared columns that the first had not fetched.
- `withdrawnIds` after `history` would have kept heads bounded, and shared among twins. But the released Python package reads histories quickly, or lazily, only if they come last. So a head now has no bound.
- `nWithdrawn` is an `int` with the default 0, and not a union with null, so `nWithdrawn = 0` passes older alerts, of which it is true.
- The search for a limit remembers stretches of visits that are no limits. A withdrawn visit ends such a stretch, or a replay from before the withdrawal would lose its limit.

## The schema's id

It is 30 bits of Avro's fingerprint of the canonical form, with bit 30 set. A hash of the text would change with a remark, or with a library's way of printing, and so change Kafka's bytes.
Schemas 1 and 2 keep their ids. Two of a survey's 129 possible schemas collide with a chance of 8 in a million; declaring a column should refuse that.
