package skytile.serve.coordinator;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the coordinators' claims and writes add up to: the last value of each key, in the order in
 * which those were written, as a compacted topic of Kafka has them. It reads neither keys nor
 * values. The same calls give the same state on every replica. One thread at a time may use it.
 *
 * <p>The fence is here, where writes are ordered, so it rests on no clock and no view: each claim
 * begins an epoch, and only that epoch's writes count.
 */
public final class CoordinatorState {
  /** What an entry costs beside its bytes. */
  private static final int OVERHEAD_BYTES = 128;

  /**
   * One record of Kafka's coordinator. Nobody may change its buffers or move their positions.
   *
   * @param value empty to remove the key
   */
  public record Entry(ByteBuffer key, Optional<ByteBuffer> value) {
    long bytes() {
      return OVERHEAD_BYTES + (long) key.remaining() + value.map(ByteBuffer::remaining).orElse(0);
    }
  }

  /**
   * Entries that count together or not at all.
   *
   * @param number from 1 within the epoch, so that a late copy of a write undoes no later one
   */
  public record Write(long epoch, long number, List<Entry> entries) {}

  private final Map<ByteBuffer, Entry> entries = new LinkedHashMap<>();
  private long epoch;
  private long lastWrite;
  private long bytes;

  public CoordinatorStore.Claim claim() {
    lastWrite = 0;
    return new CoordinatorStore.Claim(++epoch, List.copyOf(entries.values()));
  }

  /** Says whether the write has counted, now or before. */
  public boolean apply(Write write) {
    if (write.epoch == epoch && write.number == lastWrite + 1) {
      put(write.entries);
      lastWrite++;
    }
    return write.epoch == epoch && write.number <= lastWrite;
  }

  long bytes() {
    return bytes;
  }

  /** By how much these entries would change {@link #bytes}. */
  long growthBy(List<Entry> more) {
    Map<ByteBuffer, Entry> last = new LinkedHashMap<>();
    more.forEach(entry -> last.put(entry.key, entry));
    long growth = 0;
    for (Entry entry : last.values()) {
      Entry old = entries.get(entry.key);
      growth += (entry.value.isPresent() ? entry.bytes() : 0) - (old == null ? 0 : old.bytes());
    }
    return growth;
  }

  void put(List<Entry> more) {
    bytes += growthBy(more);
    for (Entry entry : more) {
      entries.remove(entry.key);
      if (entry.value.isPresent()) {
        entries.put(entry.key, entry);
      }
    }
  }
}
