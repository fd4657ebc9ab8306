# Replicas screen the past

## The problem

A filtered replay listed every alert, had each history walked for a whole head, sent the heads to the stream server, and tested them there.
That cost 5 to 6 core-µs a row whatever the filter named, and 64 at a cold start in the middle of a survey. The store is in the order of objects and a replay in
that of exposures, so each block was also decoded once for every visit. Twenty million rows a second on 24 cores allow about 1 µs.

## The design

The filter goes to the replicas as a *screen*. They take a long span of visits, read each object once for all of them, and list only what passes. The stream server
then gets those alerts' heads and runs the real filter, as for any stream. So order, resumption and bytes come from the code that made them before.

- **No second evaluator.** A `Gate` has every NOT pushed into its checks, so taking the checks on unknown fields for true gives a superset, nulls and all.
  One method does that for an exposure's record (id, time, band), for detections (with `nHistory`, from the index), and for heads without last limits.
- **No second decoder.** The scan asks the store for Avro records, which runs of every format and slices in memory already write, and parses them into columns.
  Writing and parsing are about a third of its time. Unpacking columns directly was not built, since the aim was met without it.
- **Objects come from the visits,** not from a scan of the index. A leaf does not say where a piece begins, so a scan would cost the whole level for each span. Gathering them is a fifth of the time.
- **Every replica must list the same rows,** since chunks name alerts by their place in a sheet, and a dropped sheet is listed again by any replica. The first plan was an optional field,
  which release 3 would skip and answer with a superset. That would have shifted those places. So it is a request of its own, made only once the map has level 2. For the same reason `nHistory` is exact, and no bound.
- **Spans size themselves** (`Strides`): up to eight times the last, aiming at 2 s and a third of the alerts that memory allows. A replica gives up past that bound or after 8 s, and the span
  is cut to an eighth. A screen that passes over half rests for eight spans.
- **Crowds are not screened.** Five thousand scans would cost far more than one set of heads. So only replays are, which are limited already, and 16 other streams.
  At first a stream of one old exposure was screened too. `PassingFiltersTest` showed that subscribers who come and go then no longer share a listing, and `AlertStreamTest` the same for eight exposures. It now takes 16, which at 40,000 detections is about what the cache of heads holds.

## Measurements

Three nodes on eight cores that other work kept busy, so these are processor times of all nodes, from single runs, and they vary by about a third. The survey has 750 exposures of 40,000 detections in 12 fields, in the page cache.
Alerts are light. A run ended after 8 to 12 s, in which the old code reached only about exposure 100. Its histories were therefore shorter, which favours it. The counts of alerts agreed over the first 20 exposures of every filter that both ran.

| core-µs a row | passes | before | after |
| --- | --- | --- | --- |
| `flux > 3e6` | 0.005% | 5.7 | 0.31 to 0.55 |
| the same from exposure 450 | | 64 | 0.39 |
| `band = 'g' AND flux > 1e5` | 0.1% | 5.4 | 0.41 |
| `flux > 1e5 AND rise30 > 1000` | 0.3% | 5.3 | 0.38 |
| `nHistory = 40 AND flags = 0` | 0.6% | 5.5 | 1.4 |
| `outburst > 0.5` | 0.004% | 5.1 | 2.2 to 3.6 |
| `snr > 20` | 21% | not run | 6.4 |
| `fluxErr > 0` | all | 5.1 | 5.9 |
| a watchlist of 10,000 | 0.01% | 5.0 | 0.63 |
| a cone of half a degree | 0.7% | 0.81 | 0.16 |
| a box of 0.1° in `ra` and `dec` | 0.01% | 0.025 | 0.011 |
| `reliability > .9999`, one of 10 declared columns, with 6 visits a field | 0.003% | 5.4 to 9.8 | 0.6, and 1.5 at first use |

An alert that passes still costs its whole head, mostly for its last limit. So the gain fades from about 1% on, and is gone by 20%.

| change, alone | without | with |
| --- | --- | --- |
| Sheets of about 16 exposures, not of 16,384 alerts (`snr > 200`) | 1.10, and 2.5 s between progress marks | 0.63, and 1.1 s |
| A watchlist tests row by row, and builds no tree of the rows | 0.84 to 0.97 | 0.63 |

With `memory-mib=768`, 48 replays ran at once for half a minute: cheap, costly, walking and suddenly broad ones, six with 20,000 cones. None was cut, and all advanced. A live subscriber's median wait
for 10,000 alerts went from 0.13 to 0.26 s, and the worst of 14 was 0.54 s. The old code was not timed under that load.

## What lost

Replicas at first searched last limits too, if the filter named them ("Let the replicas screen past alerts for a filter", a1909c6b). `lastLimitFlux < flux / 300` then cost 7.2, against 5.6 with no screening.
"Leave last limits out of screening, and keep screened sheets short" (263e79b8) removed that.

## What is left

A condition on any field of the history gets all of them but the last limit, for the rows that the detection leaves. In a profile, the outburst score was 10% of such a scan, and the summary and the rate of rise 5% each.
The rest is reading, and writing and parsing heads. Switching single formulas off would gain under a fifth, and put the filter inside the walk that defines the alerts.

## On a quiet machine

One run at a6eecf54, over 48 million detections, with three nodes and the reader on 24 cores. A filter on `flux` read 22.8 million rows a second over the whole survey, and 19.6 over its last quarter, at 0.7 core-µs a row.
A watchlist of 10,000 read 17.6 million a second. A box in `ra` and `dec` took 0.6 s, as a cone of its size did.

## Spans that were asked for together failed together

`ScreeningCostTest` allows four spans to be given up when a filter suddenly passes everything. A shift in the simulation's random draws made it five. The trace showed that a convoy asks for up to four spans ahead, all of one
length. When that length is too long, each is screened and given up in turn, and a race decides whether the last is begun. So once a span has been too long, only one is asked for ahead. The test keeps its bound, and runs under six timings.
