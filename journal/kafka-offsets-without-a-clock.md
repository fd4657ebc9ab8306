# Kafka's offsets without a clock

[The manual](../docs/internals/kafka.md#offsets) has the rule. This page says why.

## The problem

In 5.0.0 a range of offsets began at its fork's milliseconds since 2025, times 2²². Nine scripts showed skipped alerts or reused offsets, from four causes:

- A wrong clock gave two timelines or topics one range.
- A range's place did not depend on the survey, or on where the topic's ranks begin.
- The offsets were too high for a double.
- A fetch past the end waited, so the alerts that filled the difference were never sent.

Kafka's protocol can lead a consumer forward without its noticing, by a control record. It can lead one back only by an error, after which a stock consumer goes to the end.

## Where a range begins

Below 2⁵³ there are 2³¹ slots of 2²² offsets. A range holds every rank, which in the tenth year is about 5,000 slots for one of eight partitions. These figures are computed, and only the last row was built.

| choice | outcome |
| --- | --- |
| As before, with a random part | Ranges lie far apart, but no double holds them, so every group would pay for rounded commits for ever |
| A random step above the parent, and no clock | Half of all second restores land lower under a right clock. That is safe, but a consumer that resets nothing then stops where it used to go on |
| Time at two slots a second, with random low bits | Restores in the same second are a night's alerts apart or less. And offsets no longer show their rank |
| A fixed room for each fork, added to the time | A restore of an older backup lands below a deeper timeline for nine hours |
| A dial that rises with the root of the survey's age, and a draw of 1,024 slots | Chosen |

The dial spends its slots where forks come fast. It orders forks that are 0.6 s apart in a survey's second minute, 18 s after a day, 6 minutes after a year and 18 minutes after ten. At ten years it still passes 3.9 million offsets a second.
The clock is only a hint. Where it is behind, too close or absurd, the range is drawn from 2¹⁸ slots above the one before, which lasts for about 10,000 such forks.

A topic's first slot is stored as the time that 5.0.0 would turn into it, so topics can be made during a rolling upgrade. A timeline carries a flag, set only from the level of corrections on.
A mirror of 5.0.0 drops the flag, and serves other offsets. Once upgraded, it keeps the rule by which it first heard each timeline: otherwise its offsets would fall within a timeline, and the manual's rule for repeats would drop every new alert.

Our first form believed any clock above the last fork. The model found that one 200 years fast put a high topic at the last slot, where no later topic could lie above it.

The model passes 2,000 seeds. Of its 158 cases, 21 fail without the random draw, 39 if a fork does not move a topic's start, 140 if a new topic lies only above the old one's first range, and 1 without a mirror's lead at forks.

## An offset that was never given out

In a gap it leads to rank 0 of the next range, as before. What counts as lost at a fork was anything within 2²⁸ of a range's end. Ranges now lie closer, so it is at most as much as the range has kept, and at least 2²¹.

Past the end it is refused, but only after a quorum read of the exposures, timelines and topics, since the consumer may come from a faster node. A stock consumer answers the refusal by asking for the end on the same connection. It is told the start, until it fetches again. Java and librdkafka then read everything under `latest`.

That was not enough. In a record with wrong clocks, a stock librdkafka skipped 220 alerts of two partitions. It was refused just before its group rebalanced, read on from its commits, and after a kill jumped to the true end. Its question had probably waited behind a fetch, been outdated by the rebalance, and been asked again. With debug logs, an assignment 0.15 to 0.4 s after a refusal did just that in four of four tries, and in none after this change.
So fetches do not wait while a question is due, it is answered even if the partition has moved, and a consumer that goes on from elsewhere is told that place for 10 s more.

The manual advised a seek to a fork's *time* to repeat less. Records bear their exposures' times, and exposures that are sent again are older than the fork, so that seek skipped them. The advice now names the last exposure that the fork kept.

## Doubles among the offsets of 5.0.0

Those ranges go on, since a move to lower offsets would stop every consumer that resets nothing. A commit that may have been rounded is handed back lower. For a position that a program keeps by itself, we tried these on paper:

| remedy | outcome |
| --- | --- |
| Send the records before it too | Clients drop records below the offset that they asked for |
| Refuse a first fetch at any offset that is a double | One exact client's restart in five is refused, with eight partitions. Flink, Spark and Streams then stop |
| Give out only offsets that are doubles | Offsets are no longer dense, and those already given out stay in doubt |

So such a position is refused only while it lies past the end, or [if the client is JavaScript's](bugs/javascript-client-commits-past-the-end.md).

## What remains

- A program that itself keeps a high offset of 5.0.0 as a double can miss up to half the spacing of doubles, as above.
- Ranges that know nothing of each other are kept apart by chance. Two restores of one backup share a slot once in 1,024 if their clocks show the same time to within the dial's precision, and once in 262,144 if both are behind. A large topic spans many slots, which raises both.
- A refused consumer may ask on another connection, or another node. [All nodes now hear of a refusal](bugs/forgotten-group-still-skips.md), and [another file](bugs/refused-consumer-is-told-a-wrong-end.md) says when it is still lost.
- A mirror whose file `topics` is damaged does not know where its own topics lay. It makes them anew at the high offsets of 5.0.0, since lower ones in the same timeline would be dropped as repeats. We missed that at first, and an older test then failed in some runs. A mirror that starts on an empty folder under 4.1 may still draw lower ones.
- The survey forgets removed declarations after 512 KiB of them. A topic that is then made again may lie lower than one of 5.0.0.
