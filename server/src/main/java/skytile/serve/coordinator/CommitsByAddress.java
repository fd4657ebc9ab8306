package skytile.serve.coordinator;

import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Each address goes on from its own last commit for an anonymous group, if that is lower. */
public final class CommitsByAddress {
  private record Key(InetAddress address, String group, String topic, int partition) {}

  private final Map<Key, Long> last = new ConcurrentHashMap<>();

  public void note(InetAddress address, String group, CommitCopy.Commit commit) {
    if (GroupEntries.loginOf(group).isEmpty()) {
      last.put(new Key(address, group, commit.topic(), commit.partition()), commit.offset());
    }
  }

  public long of(InetAddress address, String group, String topic, int partition, long committed) {
    return Math.min(
        committed, last.getOrDefault(new Key(address, group, topic, partition), committed));
  }
}
