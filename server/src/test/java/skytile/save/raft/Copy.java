package skytile.save.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import skytile.save.log.ReplicatedLog;

/** One node's state: the names of its entries. It checks that no two nodes ever differ. */
final class Copy implements ReplicatedLog.Listener {
  private static final int NAME_BYTES = 100;

  private final Map<Long, String> everywhere;
  private final NavigableMap<Long, String> names = new ConcurrentSkipListMap<>();
  private final List<Long> newCommits = new CopyOnWriteArrayList<>();
  private volatile long term;
  private volatile long restoredAt;

  Copy(Map<Long, String> everywhere) {
    this.everywhere = everywhere;
  }

  /** Past its name it is noise, so that it is as large on the wire as in the log. */
  static byte[] entry(String name, int bytes) {
    byte[] entry = new byte[Math.max(bytes, name.length() + 1)];
    new SplittableRandom(name.hashCode()).nextBytes(entry);
    Arrays.fill(entry, 0, Math.min(entry.length, NAME_BYTES), (byte) '\n');
    System.arraycopy(name.getBytes(UTF_8), 0, entry, 0, name.length());
    return entry;
  }

  List<String> names() {
    return List.copyOf(names.values());
  }

  /** The term that it leads in, or 0. */
  long term() {
    return term;
  }

  long lastIndex() {
    return names.lastKey();
  }

  long restoredAt() {
    return restoredAt;
  }

  byte[] snapshot(long index) {
    return names.headMap(index, true).entrySet().stream()
        .map(entry -> entry.getKey() + " " + entry.getValue())
        .collect(Collectors.joining("\n"))
        .getBytes(UTF_8);
  }

  @Override
  public void restore(long index, byte[] snapshot) {
    restoredAt = index;
    names.clear();
    new String(snapshot, UTF_8)
        .lines()
        .map(line -> line.split(" ", 2))
        .forEach(context -> names.put(Long.parseLong(context[0]), context[1]));
  }

  @Override
  public void apply(long index, byte[] entry) {
    String name = new String(entry, 0, Math.min(entry.length, NAME_BYTES), UTF_8).strip();
    assertThat(names.ceilingKey(index)).as("indexes rise").isNull();
    assertThat(everywhere.computeIfAbsent(index, _ -> name)).as("entry " + index).isEqualTo(name);
    names.put(index, name);
  }

  @Override
  public void committedJustNow(long index) {
    newCommits.add(index);
  }

  /** The entries that nobody could have acknowledged before this process was given them. */
  List<String> newCommits() {
    return newCommits.stream().filter(names::containsKey).map(names::get).toList();
  }

  @Override
  public void leading(long term) {
    this.term = term;
  }

  @Override
  public void following() {
    term = 0;
  }
}
