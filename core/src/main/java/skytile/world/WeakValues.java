package skytile.world;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Has all who ask by equal keys share one value, for as long as any of them holds it. So it keeps
 * no value alive that its users are not charged for. No key may refer to its value. Any thread may
 * use it.
 */
public final class WeakValues<K, V> {
  private final class Entry extends WeakReference<V> {
    final K key;

    Entry(K key, V value) {
      super(value, collected);
      this.key = key;
    }

    void remove() {
      entries.remove(key, this);
    }
  }

  private final ReferenceQueue<V> collected = new ReferenceQueue<>();
  private final Map<K, Entry> entries = new HashMap<>();

  /** Values are made one at a time, so that a crowd does not make many at once. */
  public synchronized V get(K key, Supplier<V> make) {
    for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
      ((WeakValues<?, ?>.Entry) gone).remove();
    }
    Entry known = entries.get(key);
    V value = known == null ? null : known.get();
    if (value == null) {
      value = make.get();
      entries.remove(key); // Its own key may be all that keeps something else alive.
      entries.put(key, new Entry(key, value));
    }
    return value;
  }
}
