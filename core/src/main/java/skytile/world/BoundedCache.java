package skytile.world;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Forgets the least recently used values beyond a total weight, but never the newest; and all if
 * the heap is about to run out. It starts no thread and draws no random number, so a simulation
 * repeats. Any thread may use it.
 */
public final class BoundedCache<K, V> {
  private record Weighed<V>(V value, long bytes) {}

  private static final class Contents<K, V> {
    final LinkedHashMap<K, Weighed<V>> entries = new LinkedHashMap<>(16, 0.75f, true);
    long bytes;
  }

  private final Disposable<Contents<K, V>> contents = new Disposable<>(Contents::new);
  private long maxBytes;

  public BoundedCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public synchronized void resize(long newMaxBytes) {
    maxBytes = newMaxBytes;
    trim(contents.get());
  }

  public synchronized @Nullable V get(K key) {
    Weighed<V> entry = contents.get().entries.get(key);
    return entry == null ? null : entry.value();
  }

  public synchronized void put(K key, V value, long valueBytes) {
    remove(key);
    Contents<K, V> held = contents.get();
    held.entries.put(key, new Weighed<>(value, valueBytes));
    held.bytes += valueBytes;
    trim(held);
  }

  private void trim(Contents<K, V> held) {
    Iterator<Weighed<V>> oldest = held.entries.values().iterator();
    while (held.bytes > maxBytes && held.entries.size() > 1) {
      held.bytes -= oldest.next().bytes();
      oldest.remove();
    }
  }

  /** All that it holds now, the least recently used first. */
  public synchronized List<Map.Entry<K, V>> entries() {
    return contents.get().entries.entrySet().stream()
        .map(it -> Map.entry(it.getKey(), it.getValue().value()))
        .toList();
  }

  public synchronized void remove(K key) {
    Contents<K, V> held = contents.get();
    Weighed<V> entry = held.entries.remove(key);
    if (entry != null) {
      held.bytes -= entry.bytes();
    }
  }
}
