# One zone got most of the votes

**Found by** an independent test of placement. With the zones a, b, c, c, c, all five nodes voted. We called it a limit that costs only time, until a second reader saw that the three nodes of c are a majority by themselves.

**How it showed.** With a and b killed, an upload got 201, and was on one site's disks alone. We then refused that layout. An independent test of the refusal found three more ways in, and lost an acknowledged exposure with c's disks after the first two:

- In zones of 2, 2 and 3, a node of b is removed while one of a is down. A shard in mid-move also silenced the warning.
- In zones of 1, 2 and 4, `replicas` is raised to 7.
- In zones of 1, 2 and 3, one node of b dies.

A fourth needs no uneven layout: a whole site stays away for `dead-after-seconds`, and one of the other two gets two of three votes.

**Cause.** The number of voters followed from the number of living nodes alone, and the zones only decided who filled the seats. Behind that, three promises meet.

1. A shard's replicas are in different zones. So in a, b, c, c, c each shard is on a, on b, and on one node of c.
2. When most of each shard's replicas are reachable, the log has its majority. So a and b must be a majority, and there are three voters at most.
3. Five nodes with tiles give five voters, so that any two may be away or lose their disks.

**Fix.** Where the members have three or more zones, `Placement.voters` gives none a majority. If the usual choice would, dead voters keep their seats, and then the seats become fewer: 7, 5, 4 or [3](absent-third-zone-leaves-two-voters.md).
A file counts once a majority of the map's voters has synced it, and those change in one entry, which needs every file on a majority of the new ones. So each file is in two zones before its 201.
The log's voters follow one at a time, and `VoterSteps` searches for an order that keeps both the spread and a live majority. Where an earlier release left the votes in three zones and most of them in one, uploads wait until they have moved.
The warning in `status` now looks at the votes alone. The refusal stays, since only even zones keep all three promises.

| option that lost | why |
| --- | --- |
| Weights, or flexible quorums | a and b share no node with c, so both sides cannot commit |
| Fewer voters once c is lost | That change needs the lost majority |
| Three voters, one in each zone | Two lost disks could then lose an exposure. With four it takes three, as with five |
| Six voters where seven cannot be spread | They survive no more faults than five, and not the loss of the large zone |
| Acknowledge only once a second zone has the file and the entry | Orders, repeats and publishing would all have to wait for it too |
| Refuse uploads whenever a zone has most votes | Adding a third zone's first node would stop ingest until that node runs |
| The refusal alone | It was our first fix. Deaths cannot be refused |
| Found an uneven plan of 4.0 with four voters | Each machine works out the first voters by itself, so two releases would found different logs. The first leader drops the fifth |
| At each step of a change, take the first that keeps the spread | The property test soon found dead ends that another order avoids |

**Cost.** Availability, and no format or message.

- With four voters, any two that are away stop the cluster, even where each shard has its majority.
- A dead node that keeps its vote is one of the faults that the log survives, and voters that have all rebooted wait for it or for `go-on`.
- Two of four voters hold every entry between them, but `go-on` still needs a third to run, if only with an empty folder.

**What stays.** Votes that lie in one or two zones, as while a cluster grows or as an earlier release left them, move only once [a third zone runs](late-node-keeps-the-votes-in-one-zone.md). `status` names the zone until then.
From a, a, b, b to another set in those two zones, every order of single steps passes a majority of one zone. The files are in both meanwhile, and entries may be in one until the next step.

**Tests.** `ZoneVotesTest` has the four ways in and the file. `PlacementTest.noDeathAdditionRemovalOrRaiseGivesOneOfThreeZonesMostVotes` and `VoterStepsTest` are seeded property tests.
`UnevenZonesEndToEndTest.whatIsAcknowledgedOutlivesAnyOneSite` was the expected failure. `HazardsTest` has the warning, and `GoOnTest.twoOfFourGoOnOnlyWithAThirdAndLoseNothing` the counting.
Two tests pinned the five voters of a, b, c, c, c, and now pin four: `PlacementTest.votesThatCannotBeSpreadOverThreeZonesAreFewer` and `ResizingTest.aZoneWhoseLossWouldStopOnlyTheLogIsAProblem`.
