package skytile.cluster;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import skytile.world.Disposable;
import skytile.world.Futures;

/**
 * Loads each value once for all who want it, and keeps the newest up to a weight. Use does not
 * renew a value: subscribers pass through in order, so what the last of them has just read is the
 * least wanted. A value is never freed under a lease, and a failed load is forgotten. Any thread
 * may use it.
 */
public final class SharedCache<K, V> {
  private static final Requester STAYS = () -> false;

  private final LongSupplier maxWeight;
  private final ToLongFunction<V> weigh;
  private final Consumer<V> free;
  private final Supplier<Contents> contents;
  private @Nullable SharedCache<K, V> other;

  private final class Contents {
    final LinkedHashMap<K, Lease> entries = new LinkedHashMap<>();
    long weight;
  }

  /** For values on the heap, which are all forgotten if that is about to run out. */
  public SharedCache(LongSupplier maxWeight, ToLongFunction<V> weigh) {
    this.maxWeight = maxWeight;
    this.weigh = weigh;
    free = _ -> {};
    contents = new Disposable<>(Contents::new);
  }

  /** For values that must be freed. */
  public SharedCache(LongSupplier maxWeight, ToLongFunction<V> weigh, Consumer<V> free) {
    this.maxWeight = maxWeight;
    this.weigh = weigh;
    this.free = free;
    Contents kept = new Contents();
    contents = () -> kept;
  }

  /**
   * Looks for what it lacks in another cache, to which it adds nothing. Called before its first
   * use.
   */
  public void alsoRead(SharedCache<K, V> cache) {
    other = cache;
  }

  /** A hold on a value. Each that is given out is released once. */
  public final class Lease {
    private final K key;
    private final CompletableFuture<V> value = new CompletableFuture<>();
    private @Nullable V loaded;
    private int holders;
    private boolean isAbandoned;
    private final List<Requester> requesters = new ArrayList<>();

    private Lease(K key) {
      this.key = key;
    }

    public CompletableFuture<V> value() {
      return value;
    }

    /** Once this is true the load may be dropped, so whoever comes later starts another. */
    private boolean haveAllLeft() {
      synchronized (SharedCache.this) {
        if (loaded == null && requesters.stream().allMatch(Requester::hasLeft)) {
          isAbandoned = true;
          contents.get().entries.remove(key, this);
        }
        return isAbandoned;
      }
    }

    /** Makes the value the first to go. */
    public void demote() {
      synchronized (SharedCache.this) {
        var entries = contents.get().entries;
        if (equals(entries.get(key))) {
          entries.putFirst(key, this);
        }
      }
    }

    public void release() {
      synchronized (SharedCache.this) {
        holders--;
        settle();
      }
    }

    private void settle() {
      if (isAbandoned && holders == 0 && loaded != null) {
        free.accept(loaded);
      }
      evict();
    }
  }

  /** The load may be dropped: its requester has left once all who share it have. */
  public Lease lease(K key, Requester requester, Function<Requester, CompletableFuture<V>> load) {
    return leaseIfPresent(key, requester).orElseGet(() -> leaseOrLoad(key, requester, load));
  }

  private Lease leaseOrLoad(
      K key, Requester requester, Function<Requester, CompletableFuture<V>> load) {
    Lease entry;
    synchronized (this) {
      Optional<Lease> present = leaseOwn(key, requester);
      if (present.isPresent()) {
        return present.get();
      }
      entry = new Lease(key);
      entry.requesters.add(requester);
      entry.holders = 1;
      contents.get().entries.put(key, entry);
    }
    Futures.listen(
        Futures.attempt(() -> load.apply(entry::haveAllLeft)),
        value -> {
          synchronized (this) {
            entry.loaded = value;
            entry.requesters.clear();
            Contents held = contents.get();
            held.weight += entry.equals(held.entries.get(key)) ? weigh.applyAsLong(value) : 0;
            entry.settle();
          }
          entry.value.complete(value);
        },
        failure -> {
          synchronized (this) {
            contents.get().entries.remove(key, entry);
          }
          entry.value.completeExceptionally(failure);
        });
    return entry;
  }

  /**
   * The other cache is never asked under this one's lock. It takes that lock under its own, when it
   * asks whether a load here has left.
   */
  public Optional<Lease> leaseIfPresent(K key, Requester requester) {
    Optional<Lease> own = leaseOwn(key, requester);
    return own.isPresent() || other == null ? own : other.leaseIfPresent(key, requester);
  }

  private synchronized Optional<Lease> leaseOwn(K key, Requester requester) {
    Lease entry = contents.get().entries.get(key);
    if (entry != null) {
      entry.holders++;
      if (entry.loaded == null) {
        entry.requesters.add(requester);
      }
    }
    return Optional.ofNullable(entry);
  }

  /** Whether the value is cached or on its way. */
  public boolean has(K key) {
    return hasOwn(key) || (other != null && other.has(key));
  }

  private synchronized boolean hasOwn(K key) {
    return contents.get().entries.containsKey(key);
  }

  /** For values that need no freeing, or to load one ahead of its use. */
  public CompletableFuture<V> get(K key, Supplier<CompletableFuture<V>> load) {
    return get(key, STAYS, _ -> load.get());
  }

  public CompletableFuture<V> get(
      K key, Requester requester, Function<Requester, CompletableFuture<V>> load) {
    Lease lease = lease(key, requester, load);
    lease.release();
    return lease.value;
  }

  private void evict() {
    Contents held = contents.get();
    for (Iterator<Lease> oldest = held.entries.values().iterator();
        held.weight > maxWeight.getAsLong() && oldest.hasNext(); ) {
      Lease entry = oldest.next();
      if (entry.holders == 0 && entry.loaded != null) {
        oldest.remove();
        held.weight -= weigh.applyAsLong(entry.loaded);
        free.accept(entry.loaded);
      }
    }
  }
}
