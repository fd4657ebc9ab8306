# The oldest release that is served

Release 5 works beside 4.1 and nothing earlier. Whatever any release stored still opens.

## The problem

Each release since 3 had kept a way to work beside all the others: halved orders for an owner of release 3, whole lists of withdrawn ids for a stream server of 4.0, two readings of each filter, and a level that mirrors passed on with its age. Three wrong answers needed a member of 4.0: [two in Kafka](bugs/old-leader-refills-kafka-short.md), and streams whose filter changed its meaning when they resumed on another node.

Releases 3, 4.0 and 4.1 all speak version 5 of the protocol, and a request does not name its sender's release. So the refusal cannot be made where that of releases 1 and 2 is. And a low level in the map does not show that an earlier member runs: every cluster that is stopped and started on release 5 has one until its leader has heard the members.

## The options

| way | verdict |
| --- | --- |
| Raise the protocol's version | It would refuse 4.1 too |
| Refuse to start on a folder or a map from before 4.1 | Stored surveys would not open |
| Ask the other nodes for their release before starting | It would leave a mistaken node's folder untouched. But it misses a node that starts later, so it needs one of the next ways as well |
| Serve nothing until all members have reported a later level | One dead machine would then keep an upgraded cluster down, and removing it needs the cluster |
| Let any leader of release 5 raise the level at once | One node that was upgraded too early could win an election, and so stop all the others |
| **Serve nothing below the level of 4.1, and raise the map to it once most voters have it** | Chosen |

## How it works

No new fence was needed. A node without a map is unsure of its epoch, so it makes and answers no call but those of the heartbeats and the log. `Heartbeat` now takes only addresses from a map below `FeatureLevel.OLDEST_SERVED`, and reports why, which the earlier leader's `status` shows. A leader at such a level decides nothing and moves nothing. It raises the level if most of the log's voters report a later one, and otherwise hands the lead back.

The earlier members refuse themselves. Since release 2, a node that reads a map above its own level says "Upgrade this node".

A mirror refuses news without the part that 4.1 added, and news in which 4.1 names a lower level. An earlier mirror cannot be told from its polls, and stops at the first recipe that it does not know, as before.

An earlier sender names no release. It is known by Java's default `User-Agent` together with the marker of our own Avro writer.

## What stayed

- The ledger still applies each entry by the level of its time, since old logs must replay.
- Kafka's publisher still knows how 4.0 read a filter, but only for what a topic already holds. Without that, its check of an inherited topic would take a flux of 0 for a gap, and halt.
- `pagesIds`, `keys` and `premises=true` are still sent, because 4.1 takes their absence for an earlier caller.

## Checks, and a mistake

With a real 4.0.0, one node of release 5 among two earlier ones served nothing and said why, while they went on saving. After a stop of all three, the upgrade kept every promise. Two upgraded nodes served without the third, which then ended with status 70 when it was started on 4.0.0. No automated test makes a node of release 5 lead earlier voters and hand the lead back.

We first also deleted the numeric `next` of a cone, whose comment said that it was for release 3. The web page begins its search with `next=0`, so that broke it, and it is back.

## What the tests lost

`EditionSimulationTest` used to start at the level of release 3, and so lost and sent again exposures of recipe 2. No running cluster can save those any more, so it now starts at the level of 4.1. `EditionsTest` and `RecipeRestoreEndToEndTest` still cover the loss of such exposures.
