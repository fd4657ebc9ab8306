package skytile.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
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
 * least wanted. A failed load is forgotten, and so are all values if the heap is about to run out.
 * Any thread may use it.
 */
public final class SharedCache<K, V> {
  private static final Requester STAYS = () -> false;

  private final LongSupplier maxWeight;
  private final ToLongFunction<V> weigh;
  private final Supplier<Contents> contents = new Disposable<>(Contents::new);
  private final Map<K, Load> loads = new HashMap<>();

  private @Nullable SharedCache<K, V> other;

  private final class Contents {
    final SequencedMap<K, V> values = new LinkedHashMap<>();
    long weight;
  }

  private final class Load implements Requester {
    final K key;
    final CompletableFuture<V> value = new CompletableFuture<>();
    final List<Requester> requesters = new ArrayList<>();
    boolean isAbandoned;

    Load(K key, Requester first) {
      this.key = key;
      requesters.add(first);
    }

    /** Once this is true the load may be dropped, so whoever comes later starts another. */
    @Override
    public boolean hasLeft() {
      synchronized (SharedCache.this) {
        isAbandoned |= requesters.stream().allMatch(Requester::hasLeft) && loads.remove(key, this);
        return isAbandoned;
      }
    }
  }

  public SharedCache(LongSupplier maxWeight, ToLongFunction<V> weigh) {

    this.maxWeight = maxWeight;
    this.weigh = weigh;
  }

  /**
   * Looks for what it lacks in another cache, to which it adds nothing. Called before its first
   * use. The other is never asked under this one's lock, which it may take under its own.
   */
  public void alsoRead(SharedCache<K, V> cache) {
    other = cache;
  }

  /** The value, if it has been loaded and is still here. */
  public Optional<V> peek(K key) {
    V own;
    synchronized (this) {
      own = contents.get().values.get(key);
    }
    return own != null || other == null ? Optional.ofNullable(own) : other.peek(key);
  }

  public CompletableFuture<V> get(K key, Supplier<CompletableFuture<V>> load) {
    return get(key, STAYS, _ -> load.get());
  }

  /** The load may be dropped: its requester has left once all who share it have. */
  public CompletableFuture<V> get(
      K key, Requester requester, Function<Requester, CompletableFuture<V>> load) {
    return join(key, requester)
        .or(() -> other == null ? Optional.empty() : other.join(key, requester))
        .orElseGet(() -> joinOrLoad(key, requester, load));
  }

  private synchronized Optional<CompletableFuture<V>> join(K key, Requester requester) {
    Load begun = loads.get(key);
    if (begun != null) {
      begun.requesters.add(requester);
      return Optional.of(begun.value);
    }
    return Optional.ofNullable(contents.get().values.get(key))
        .map(CompletableFuture::completedFuture);
  }

  private CompletableFuture<V> joinOrLoad(
      K key, Requester requester, Function<Requester, CompletableFuture<V>> load) {
    Load begun = new Load(key, requester);
    synchronized (this) {
      Optional<CompletableFuture<V>> present = join(key, requester);
      if (present.isPresent()) {
        return present.get();
      }
      loads.put(key, begun);
    }
    Futures.listen(
        Futures.attempt(() -> load.apply(begun)),
        value -> {
          keep(begun, value);
          begun.value.complete(value);
        },
        failure -> {
          synchronized (this) {
            loads.remove(key, begun);
          }
          begun.value.completeExceptionally(failure);
        });
    return begun.value;
  }

  private synchronized void keep(Load ended, V value) {
    Contents held = contents.get();
    if (loads.remove(ended.key, ended)) {
      held.values.put(ended.key, value);
      held.weight += weigh.applyAsLong(value);
    }
    while (held.weight > maxWeight.getAsLong() && !held.values.isEmpty()) {
      held.weight -= weigh.applyAsLong(held.values.pollFirstEntry().getValue());
    }
  }
}
