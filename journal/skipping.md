# Resuming after a node fails

## The problem

The worst wait of [a whole night](first-whole-night.md) was 17.7 s, where the failure itself cost under 4. The long waits belonged to
subscribers to a cone, who resume from their last alert. That may be many exposures back, and the node read every one of them, to find
nothing. In the benchmark a field returns every 19 exposures. In a survey it returns after days, so such a subscriber would have waited
far longer than the minute.

## Options

| option | verdict |
| --- | --- |
| Tell subscribers to use `progress=true` | Our own clients do. A stock reader with `after=` is in the contract, so a note is no fix |
| A larger lane for replays | Not built. The cost would still follow the time away |
| Ask only the shards that the filter covers | Not built. Tiles are spread over all shards, and a wide cone covers them all |
| **Test the filter against each exposure's footprint** | Chosen. The register has held a cone about each exposure's detections since the first release, so nothing stored changes |

A wrong "no" would lose alerts without a sign, so the test errs towards yes. A condition carries two predicates, for where it may be
true and where it may be false, since `OR` is built from `NOT` and `AND`. A run of skipped exposures still waits until its last is
published, so `until` and the progress records mean what they did.

A replay of 193 exposures, of which 8 had the wanted field, went from 4.5 to 7.0 s to 1.0 to 2.5 s, [on separate machines](fault-tests.md#run-8-skipping-and-the-brake).

## A second cause, which the first hid

The full night then gave 2.4 s at worst (`b96cd60`, seed 62), and we took the matter for closed. Alternate runs of a short night said
otherwise. They are on an idle 32-core AMD EPYC (family 25), with `night --cold --kill leader --interval 0.5 --exposures 120 --seed 82`.

| code | worst wait of each run, s |
| --- | --- |
| `3853732`, before | 1.9, 2.7, 10.8 |
| `f495e38`, with skipping | 6.6, 5.9, 8.1 |
| `3853732` again, in turn with the next row | 10.3, 15.2, 7.0 |
| `8a04998`, with the rule below | 1.6, 1.6, 1.9 |

Timestamps in the subscribers showed two groups. A stream counted as live if it began within two exposures of the newest. Those who
reconnected before a third was published were served in 0.1 s. The others, a few milliseconds later, got the replays' lane, where each
filter costs a pass of its own, two at a time. So the result hung on a race with the election. The old code lost it in four runs of six.

Raising two to eight would have fitted this benchmark's pace and no other. A stream is now live if it begins among the exposures of the
last 20 s, which is how long a subscriber may take to leave a silent node. Our first form of that rule also let in a stream that the
limit on replays should have counted, and `SlowReadersTest` caught it.

## Left

A filter that seldom passes and is not about position, such as one `objectId`, still reads every exposure since its last alert.
