# A node is judged by its work

Release 3.0.0 asked two things of a leader: that the log's followers answer it, and that rows and reports reach it. Three faults passed both tests and stopped
every alert: [closed ports](bugs/leader-nobody-can-call-stops-cluster.md), [a slow uplink](bugs/leader-with-slow-uplink-never-publishes.md) and
[read errors](bugs/read-errors-on-leader-stop-all-alerts.md). Each could have had a timeout of its own, and the next fault would have needed a fourth.

## The rule

A part of a node adds a `Duty`, and says how each try ends. After 4 s of failures with no success the duty is failing. A failing leader asks the other
voters whether they could do it, and hands over to the first that says yes. [The health page](../docs/internals/health.md#duties) has the details.

## Options that lost

- **Step down, and let an election choose.** The sick leader has the longest log, and wins again. And where all nodes fail alike it buys an outage each time for nothing.
- **Count a try that is merely slow.** A decision that has been on its way for 10 s looks the same behind the leader's slow link and behind the link of a follower that the
  majority needs. In the second case a hand-over throws the transfer away, and gives the lead to the slow node. So only a try that has failed counts, but then from its start.
  The price is the transfer's own limit, 10 s and 2 s a mebibyte, before the lead moves.
- **A fixed minute before a node may lead again.** With three voters and tries of 15 s, the first is eligible again just as the third gives up, and the lead circles for ever.
  The rest now doubles while a node has no success between.
- **End the rest at any success.** That was the first version. With every link too slow for a first try, each deposed leader's second try got through after it had handed over, which made it an heir again.
  The lead circled every 10 s, and nothing was ever published. A rest now runs its course.
- **Bar an heir only for the duty in question.** A node with a slow uplink and one that cannot reach Kafka then pass the lead to and fro, each curing the other's fault.
  Barring for every duty is wrong too: an outage of Kafka would leave no heir for a leader that nobody can call. Hence three kinds in order of urgency. An heir must be clear of the failing kind and of those above it.
- **Always ask the heir.** A leader whose own calls fail cannot. Heartbeats still reach it, so each carries `couldLead`, which is used only in that case.
- **Show any failing duty as not `reachable`.** When the brokers are down, the leader would be blamed for it. A leader's duty shows only once it has been left to a peer.

## Costs

The leader pings each node once a second, beside the five heartbeats a second that it answers. A leader that failed because of its peers, and handed over when they came back, shows as not
`reachable` for up to 15 s. No feature level was needed: a node of 3.0.0 skips the new part of the question, says yes, and never hands back.

`GivingWayTest` shows each case, and that the lead settles when all fail alike.
