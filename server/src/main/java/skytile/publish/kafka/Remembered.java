package skytile.publish.kafka;

/**
 * Where a writer left a topic, for the next writer of the same leader.
 *
 * @param stored its last position that is known to be committed, with any gap seen since
 * @param acknowledged the brokers have taken all before this, though its commit may have failed
 */
record Remembered(TopicPosition stored, TopicPosition acknowledged) {
  /**
   * Moves the position that the brokers have on to the acknowledged one, so that a failed commit
   * repeats nothing. If it is not the one that was stored, somebody has written since, and may have
   * gone back and used the offsets again.
   */
  TopicPosition advance(TopicPosition last) {
    // The digest may differ, if a commit that only extended it went through after all.
    return last.movedTo(stored).equals(last) && isOfSameWriter(last)
        ? last.movedTo(acknowledged)
        : last;
  }

  private boolean isOfSameWriter(TopicPosition last) {
    return last.topicId().equals(stored.topicId()) && last.cluster().equals(stored.cluster());
  }
}
