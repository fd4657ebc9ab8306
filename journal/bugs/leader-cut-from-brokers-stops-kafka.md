# A leader that could not reach the brokers stopped Kafka for as long as it led

**Found by** an independent test of the publisher on stock brokers.

**How it showed.** No alert came for 100 s, beside two nodes that reached all brokers. The status blamed the brokers.

**Cause.** Only the leader publishes, and nothing about Kafka could move the lead.

**Fix.** Publishing is one of the duties over which a leader gives way. While it is stopped, `BrokerReach` asks every broker that leads a partition a question, and an heir must pass the same trial.
Reporting every failure of the publisher would have moved the lead for trouble that all nodes share and no trial sees, such as too few replicas in sync.

**Cost.** The lead may move once without need as an outage of the brokers ends. A broker that leads no partition of the alerts' topics is not tried.

**Test.** `HandOverEndToEndTest.aLeaderThatCannotReachTheBrokersGivesWayToANodeThatCan`.
