package skytile.serve.coordinator;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import skytile.limit.MemoryShare;
import skytile.save.consumers.CoordinatorState.Entry;

/**
 * Bounds the partitions that are assigned in the new protocol by this node's memory. Kafka holds
 * some 300 bytes of heap for each, so what the store allows fits only the default memory. One
 * thread at a time may use it.
 */
final class AssignmentRoom {
  /** Its number as a member's target, and its number and epoch as what the member has. */
  static final int STORED_BYTES_A_PARTITION = 3 * Integer.BYTES;

  /** A group may have so many whatever the others of its login take. */
  private static final int OWN_PARTITIONS = 32;

  private final int memoryMib;

  // These count the stored bytes of members' targets, of which a partition has four.
  private final Map<String, Long> byGroup = new HashMap<>();
  private final Map<String, Long> byLogin = new HashMap<>();
  private long total;

  AssignmentRoom(int memoryMib) {
    this.memoryMib = memoryMib;
  }

  /** Hears that an entry has changed the stored bytes by so much. */
  void noteGrowth(Entry entry, long growth) {
    if (GroupEntries.isTarget(entry)) {
      String group = GroupEntries.groupOf(entry);
      byGroup.merge(group, growth, (had, more) -> had + more == 0 ? null : had + more);
      byLogin.merge(GroupEntries.loginOf(group), growth, Long::sum);
      total += growth;
    }
  }

  /** Throws the client's answer unless the group may have so many more. */
  void require(String group, long morePartitions, GroupAdmission.Cap ofLogin) {
    long more = morePartitions * Integer.BYTES;
    long all = roomFor(ConsumerGroups.USUAL_MAX_BYTES);
    long own = roomFor(ofLogin.bytes());
    if (total + more > all
        || (byLogin.getOrDefault(GroupEntries.loginOf(group), 0L) + more > own
            && byGroup.getOrDefault(group, 0L) + more > OWN_PARTITIONS * Integer.BYTES)) {
      throw Errors.GROUP_AUTHORIZATION_FAILED.exception(
          "at memory-mib=%s, this login's consumer groups may be assigned about %s partitions, and all logins' %s"
              .formatted(memoryMib, own / Integer.BYTES, all / Integer.BYTES));
    }
  }

  /**
   * The removals that a store needs before it is loaded, as when a larger node has filled it. The
   * widest groups lose their members, who join again, and keep their commits.
   */
  static List<Entry> toShed(List<Entry> stored, int memoryMib) {
    var room = new AssignmentRoom(memoryMib);
    stored.forEach(it -> room.noteGrowth(it, it.bytes()));
    Set<String> groups = room.widestBeyondRoom();
    return stored.stream()
        .filter(it -> groups.contains(GroupEntries.groupOf(it)) && !GroupEntries.isOffset(it))
        .map(it -> new Entry(it.key(), Optional.empty()))
        .toList();
  }

  /** An eighth more stays, since assignments that are made together are counted only afterwards. */
  private Set<String> widestBeyondRoom() {
    long room = roomFor(ConsumerGroups.USUAL_MAX_BYTES);
    long excess = total - room - room / 8;
    Set<String> groups = new HashSet<>();
    for (String group :
        byGroup.keySet().stream().sorted(Comparator.comparing(byGroup::get).reversed()).toList()) {
      if (excess > 0) {
        groups.add(group);
        excess -= byGroup.getOrDefault(group, 0L);
      }
    }
    return groups;
  }

  /** For the targets, where the store allows so many bytes in all. */
  private long roomFor(long storedBytes) {
    int partitions = Math.toIntExact(storedBytes / STORED_BYTES_A_PARTITION);
    return memoryMib >= MemoryShare.DEFAULT_MIB
        ? Integer.MAX_VALUE
        : (long) MemoryShare.rowsAt(memoryMib, partitions) * Integer.BYTES;
  }
}
