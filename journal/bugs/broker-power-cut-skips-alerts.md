# A broker's power cut left a hole in a topic that the status called complete

**Found by** an independent test that cut the power of stock brokers on a loop device.

**How it showed.** The positions had reached the disk and the alerts had not. The topic then had exposures 1 and 3, and was `completeThrough` 3.

**Cause.** Only the embedded brokers synced their writes, and no test used others. A position held no offsets, so nothing could notice a partition that had become shorter.

**Fix.** Topics that the publisher makes sync every write. For all topics, a position holds the partitions' ends, and a loss is filled again or halts.
[The design](../kafka-ends.md) has the options that lost, the costs, and what is still unseen.

The first version waited without a limit for the brokers to confirm the ends. Its test then hung: a relay had taken the admin client's connection while the broker was down and
never answered, and the client did not try another in three minutes. A proxy can do the same, so the wait now ends after 20 s, with a checkpoint and new clients.

**Test.** `TopicWatchTest` cuts a real broker's log short, before a write and under one. `BrokerSettingsTest` reads the setting back.
