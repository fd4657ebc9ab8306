package skytile.filter;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Keeps the first value for each key, until the key is removed as often as it was added. */
final class Counted<K, V> {
  private static final class Held<V> {
    final V value;
    int users;

    Held(V value) {
      this.value = value;
    }
  }

  private final Map<K, Held<V>> held = new LinkedHashMap<>();

  /** True if the key is new. */
  boolean add(K key, V value) {
    return held.computeIfAbsent(key, _ -> new Held<>(value)).users++ == 0;
  }

  /** True if the key is now gone. */
  boolean remove(K key) {
    return held.computeIfPresent(key, (_, it) -> --it.users == 0 ? null : it) == null;
  }

  boolean has(K key) {
    return held.containsKey(key);
  }

  V get(K key) {
    return Objects.requireNonNull(held.get(key)).value;
  }

  Stream<V> values() {
    return held.values().stream().map(it -> it.value);
  }
}
