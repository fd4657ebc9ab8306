# One stale broker was taken for a topic's deletion

**Found by** a reading of the code, and then shown on stock brokers.

**How it showed.** The publisher halted, and advised deleting a topic that was sound.

**Cause.** The watch believed any one broker that did not know the topic.

**Fix.** It asks the controller, by a trial of making the topic, which a cut-off broker cannot answer. Asking a second broker would only have made the mistake rarer.

**Cost.** A publisher that may not create topics gets no answer from that trial, and still takes the broker's word.

**Test.** `TopicWatchTest.aBrokerThatDeniesATopicIsNotTakenForItsDeletion`.
