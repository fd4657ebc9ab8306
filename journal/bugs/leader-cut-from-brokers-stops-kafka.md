# A leader that could not reach the brokers stopped Kafka for as long as it led

**Found by** an independent test of the publisher on stock brokers.

**How it showed.** No alert came for 100 s, beside two nodes that reached all brokers. The status blamed the brokers.

**Cause.** Only the leader publishes, and nothing about Kafka could move the lead.

**Fix.** Publishing is one of the duties over which a leader gives way. While it is stopped, `BrokerReach` asks every broker that leads a partition a question, and an heir must pass the same trial.
Reporting every failure of the publisher would have moved the lead for trouble that all nodes share and no trial sees, such as too few replicas in sync.

**Cost.** The lead may move once without need as an outage of the brokers ends. A broker that leads no partition of the alerts' topics is not tried.

**Test.** `HandOverEndToEndTest.aLeaderThatCannotReachTheBrokersGivesWayToANodeThatCan`.

**A false alarm on 4.0.0.** This case and [that of the deleted topic](deleted-topic-is-remade-and-written-to.md) were once reported to stop before their fault, since publishing did not go on. Each then passed five times of five.
Both did stop beside the case of a leader that is cut off from its peers, whose endless load filled a disk of 8 GB in two minutes. The first report's logs are gone, so a full disk is its likely cause, and not a proved one.
