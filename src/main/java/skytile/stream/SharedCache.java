package skytile.stream;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import skytile.world.Futures;

/**
 * Loads each value once for all who want it, and keeps values up to a weight. A value is never
 * freed under a lease, and a failed load is forgotten. Any thread may use it.
 */
final class SharedCache<K, V> {
  private static final int MAX_CANDIDATES = 1024;

  private final LongSupplier maxWeight;
  private final ToLongFunction<V> weigh;
  private final Consumer<V> free;
  private final Supplier<ToLongFunction<K>> waits;
  private final LinkedHashMap<K, Lease> entries = new LinkedHashMap<>();
  private long weight;

  /** Drops the oldest value first. */
  SharedCache(LongSupplier maxWeight, ToLongFunction<V> weigh, Consumer<V> free) {
    this(maxWeight, weigh, free, () -> _ -> Long.MAX_VALUE);
  }

  /**
   * Drops the value that is wanted last, and the oldest of those.
   *
   * @param waits tells how long each key will now go unwanted, in any unit
   */
  SharedCache(
      LongSupplier maxWeight,
      ToLongFunction<V> weigh,
      Consumer<V> free,
      Supplier<ToLongFunction<K>> waits) {
    this.maxWeight = maxWeight;
    this.weigh = weigh;
    this.free = free;
    this.waits = waits;
  }

  /** A hold on a value. Each that is given out is released once. */
  final class Lease {
    private final CompletableFuture<V> value = new CompletableFuture<>();
    private @Nullable V loaded;
    private int holders;

    CompletableFuture<V> value() {
      return value;
    }

    void release() {
      synchronized (SharedCache.this) {
        holders--;
        evict();
      }
    }
  }

  Lease lease(K key, Supplier<CompletableFuture<V>> load) {
    Lease entry;
    synchronized (this) {
      Optional<Lease> present = leaseIfPresent(key);
      if (present.isPresent()) {
        return present.get();
      }
      entry = new Lease();
      entry.holders = 1;
      entries.put(key, entry);
    }
    Futures.listen(
        Futures.attempt(load),
        value -> {
          synchronized (this) {
            entry.loaded = value;
            weight += weigh.applyAsLong(value);
            evict();
          }
          entry.value.complete(value);
        },
        failure -> {
          synchronized (this) {
            entries.remove(key);
          }
          entry.value.completeExceptionally(failure);
        });
    return entry;
  }

  synchronized Optional<Lease> leaseIfPresent(K key) {
    Lease entry = entries.get(key);
    if (entry != null) {
      entry.holders++;
    }
    return Optional.ofNullable(entry);
  }

  /** For values that need no freeing, or to load one ahead of its use. */
  CompletableFuture<V> get(K key, Supplier<CompletableFuture<V>> load) {
    Lease lease = lease(key, load);
    lease.release();
    return lease.value;
  }

  private void evict() {
    while (weight > maxWeight.getAsLong()) {
      Optional<K> victim = wantedLast();
      if (victim.isEmpty()) {
        return;
      }
      V value = requireNonNull(requireNonNull(entries.remove(victim.get())).loaded);
      weight -= weigh.applyAsLong(value);
      free.accept(value);
    }
  }

  private Optional<K> wantedLast() {
    ToLongFunction<K> waitOf = waits.get();
    K victim = null;
    long longest = -1;
    int looked = 0;
    for (Map.Entry<K, Lease> entry : entries.entrySet()) {
      if (entry.getValue().holders == 0 && entry.getValue().loaded != null) {
        long wait = waitOf.applyAsLong(entry.getKey());
        victim = wait > longest ? entry.getKey() : victim;
        longest = Math.max(longest, wait);
        if (longest == Long.MAX_VALUE || ++looked == MAX_CANDIDATES) {
          break;
        }
      }
    }
    return Optional.ofNullable(victim);
  }
}
