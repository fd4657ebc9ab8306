package skytile.serve.topics;

import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Bounds the topics. Every node counts each, and they share the ledger's room for declarations with
 * the operator's, for which some is always left.
 */
final class TopicRoom {
  static final int MAX_TOPICS = 1000;

  /** Of one topic. A watchlist of about 15,000 positions in CSV has as many. */
  static final int MAX_CHARS = 250 << 10;

  private static final int MAX_CHARS_A_GROUP = 512 << 10;
  private static final int MAX_CHARS_IN_ALL = 2560 << 10;

  private TopicRoom() {}

  /**
   * Why a topic has no room beside those that were made before it.
   *
   * @param groupsTopics how many its group may have
   */
  static Optional<String> objection(
      DeclaredTopic next, Collection<DeclaredTopic> earlier, int groupsTopics) {
    List<DeclaredTopic> own =
        earlier.stream().filter(it -> it.group().equals(next.group())).toList();
    if (next.group().isPresent()
        && (own.size() >= groupsTopics || charsOf(own) + next.chars() > MAX_CHARS_A_GROUP)) {
      return Optional.of(
          "the group %s may have %s topics, whose filters take %s KiB together; delete one"
              .formatted(next.group().get(), groupsTopics, MAX_CHARS_A_GROUP >> 10));
    }
    if (earlier.size() >= MAX_TOPICS || charsOf(earlier) + next.chars() > MAX_CHARS_IN_ALL) {
      return Optional.of(
          "a survey may have %s topics, whose filters take %s KiB together; ask its operator"
              .formatted(MAX_TOPICS, MAX_CHARS_IN_ALL >> 10));
    }
    return Optional.empty();
  }

  private static long charsOf(Collection<DeclaredTopic> topics) {
    return topics.stream().mapToLong(DeclaredTopic::chars).sum();
  }
}
