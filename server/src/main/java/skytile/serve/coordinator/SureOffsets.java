package skytile.serve.coordinator;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import skytile.publish.offsets.RoundedOffsets;

/**
 * How far each group has surely read, where its commit may have been rounded up. From the lowest
 * offset that it may mean, a consumer that reads little in each run would never get past it. But a
 * member that commits something new has read a record more.
 *
 * <p>It is only in memory, since forgetting repeats alerts and skips none. Any thread may use it.
 */
public final class SureOffsets {
  private static final int MAX_PARTITIONS = 1 << 15;

  private record Known(long committed, int memberHash, long sure) {}

  private final SequencedMap<String, Known> recent = new LinkedHashMap<>();

  /**
   * Hears of a commit that has been stored.
   *
   * @param member empty for a tool, which has read nothing
   */
  public synchronized void note(String group, String member, CommitCopy.Commit commit) {
    long offset = commit.offset();
    if (offset < RoundedOffsets.EXACT) {
      return;
    }
    String key = keyOf(group, commit.topic(), commit.partition());
    long sure = RoundedOffsets.lowestMeant(offset);
    Known last = recent.get(key);
    if (last != null && !member.isEmpty() && last.sure <= offset) {
      boolean isNew = last.committed != offset || last.memberHash != member.hashCode();
      sure = Math.max(sure, isNew && last.sure < offset ? last.sure + 1 : last.sure);
    }
    recent.putLast(key, new Known(offset, member.hashCode(), sure));
    if (recent.size() > MAX_PARTITIONS) {
      recent.pollFirstEntry();
    }
  }

  /** Where a group with this stored commit skips nothing. */
  public synchronized long of(String group, String topic, int partition, long committed) {
    long lowest = RoundedOffsets.lowestMeant(committed);
    Known last = lowest == committed ? null : recent.get(keyOf(group, topic, partition));
    return last != null && last.committed == committed ? last.sure : lowest;
  }

  /** A client chooses the names, at any length. */
  private static String keyOf(String group, String topic, int partition) {
    return SealedCommits.tagOf(topic + " " + partition + " " + group);
  }
}
