package skytile.save.consumers;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.wire.Tag;

/**
 * What the coordinators' writes add up to: the last value of each key, in the order in which those
 * were written, as a compacted topic of Kafka has them. It reads neither keys nor values. The same
 * calls give the same state on every replica. One thread at a time may use it.
 *
 * <p>The fence is here, where writes are ordered, so it rests on no clock and no view: each claim
 * begins an epoch, and only that epoch's writes count.
 */
public final class CoordinatorState {
  /** What an entry costs beside its bytes. */
  private static final int OVERHEAD_BYTES = 128;

  /**
   * One record of Kafka's coordinator. Nobody may change its arrays.
   *
   * @param value empty to remove the key
   */
  @Tag("CoordinatorEntry")
  public record Entry(byte[] key, Optional<byte[]> value) {
    public long bytes() {
      return OVERHEAD_BYTES + (long) key.length + value.map(it -> it.length).orElse(0);
    }
  }

  /**
   * Entries that count together or not at all.
   *
   * @param epoch drawn at random, so that no two coordinators can take one for their own
   * @param number 0 for the claim that begins the epoch, and then rising by one
   */
  @Tag("CoordinatorWrite")
  public record Write(long epoch, long number, List<Entry> entries) {
    public static Write claim(long epoch) {
      return new Write(epoch, 0, List.of());
    }

    public long bytes() {
      return OVERHEAD_BYTES + entries.stream().mapToLong(Entry::bytes).sum();
    }
  }

  private final Map<ByteBuffer, Entry> entries = new LinkedHashMap<>();
  private long epoch;
  private long lastWrite;
  private long bytes;

  /** All of the state, as the one write from which {@link #restore} makes it again. */
  public Write whole() {
    return new Write(epoch, lastWrite, List.copyOf(entries.values()));
  }

  /** For a state that is empty. */
  public void restore(Write whole) {
    epoch = whole.epoch;
    lastWrite = whole.number;
    put(whole.entries);
  }

  public void apply(Write write) {
    if (write.epoch == epoch ? write.number == lastWrite + 1 : write.number == 0) {
      epoch = write.epoch;
      lastWrite = write.number;
      put(write.entries);
    }
  }

  /** Adds an entry that no coordinator has written, and so deposes the one that lacks it. */
  public void impose(Entry entry) {
    epoch++;
    put(List.of(entry));
  }

  /** False also for a write that counted before its coordinator was deposed. */
  public boolean hasCounted(Write write) {
    return write.epoch == epoch && write.number <= lastWrite;
  }

  public Optional<byte[]> find(byte[] key) {
    return Optional.ofNullable(entries.get(ByteBuffer.wrap(key))).flatMap(Entry::value);
  }

  public long bytes() {
    return bytes;
  }

  /** By how much these entries would change {@link #bytes}. */
  public long growthBy(List<Entry> more) {
    Map<ByteBuffer, Entry> last = new LinkedHashMap<>();
    more.forEach(entry -> last.put(ByteBuffer.wrap(entry.key), entry));
    long growth = 0;
    for (Entry entry : last.values()) {
      Entry old = entries.get(ByteBuffer.wrap(entry.key));
      growth += (entry.value.isPresent() ? entry.bytes() : 0) - (old == null ? 0 : old.bytes());
    }
    return growth;
  }

  /** Past the fence, for a coordinator's own copy. */
  public void put(List<Entry> more) {
    bytes += growthBy(more);
    for (Entry entry : more) {
      ByteBuffer key = ByteBuffer.wrap(entry.key);
      entries.remove(key);
      if (entry.value.isPresent()) {
        entries.put(key, entry);
      }
    }
  }
}
