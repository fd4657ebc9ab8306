# A topic that was deleted during a send came back with one replica

**Found by** an independent test of the publisher on stock brokers.

**How it showed.** The publisher said `publishing` for 5 s more. By then the brokers had made the topic again with their defaults.

**Cause.** Kafka's Java producer always lets brokers make a topic that it asks about, and the embedded ones have that off. The send then blocked on a partition that the new topic lacked, on the thread that also ran the watch.

**Fix.** The watch has threads of its own, and closes the producer. No setting of the producer prevents the making, so a take-over refuses a topic that has replaced another and has one replica and no settings.

**Cost.** An operator may have to delete such a topic a second time.

**Test.** `TopicWatchTest.aDeletionEndsASendAndATopicThatTheBrokersRemakeIsRefused`.
