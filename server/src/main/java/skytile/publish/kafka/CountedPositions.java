package skytile.publish.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One topic's records in {@link Positions}, and the rule that makes storing one a compare-and-set:
 * a record counts only if its writer had read the last one that counts. So of two writers, the one
 * whose record comes second has lost, and all readers agree on that.
 *
 * <p>Compaction may leave only a record that did not count, which a later reader then takes for the
 * last. That is an earlier position of the topic, and the reader's own record counts for everyone.
 */
final class CountedPositions {
  /** For going back after a loss. Compaction may leave fewer. */
  static final int KEPT = 1024;

  private final Deque<TopicPosition> counted = new ArrayDeque<>();
  private Optional<TopicPosition> latest = Optional.empty();
  private long countedOffset = -1;
  private long lastOffset = -1;

  /**
   * Takes in the next record, and says whether it counts.
   *
   * @param seen its writer had read all records before this offset. Earlier releases did not say,
   *     and do not give way, so theirs always count
   * @param position empty for a tombstone, after which the topic has none
   */
  boolean add(long offset, OptionalLong seen, Optional<TopicPosition> position) {
    lastOffset = offset;
    if (seen.orElse(offset) <= countedOffset) {
      return false;
    }
    countedOffset = offset;
    latest = position.or(() -> latest);
    position.ifPresentOrElse(counted::addFirst, counted::clear);
    if (counted.size() > KEPT) {
      counted.removeLast();
    }
    return true;
  }

  /** Of the last record that counts, or -1. */
  long offset() {
    return countedOffset;
  }

  /** Whether compaction would keep a record that does not count, and an earlier release use it. */
  boolean isBuried() {
    return lastOffset != countedOffset;
  }

  /** The last that counted, though a tombstone may have removed it since. */
  Optional<TopicPosition> latest() {
    return latest;
  }

  List<TopicPosition> newestFirst() {
    return List.copyOf(counted);
  }
}
