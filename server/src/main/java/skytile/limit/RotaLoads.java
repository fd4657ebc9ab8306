package skytile.limit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.limit.Rota.Place;
import skytile.world.Futures;

/**
 * Runs loads for streams that are behind, a few at a time, by a {@link Rota}. One that several want
 * starts at the first turn of any of them, so nobody is held up by who asked before. Any thread may
 * use it.
 */
public final class RotaLoads implements LoadQueue {
  private static final long COST_OF_A_CALL = 1 << 20;

  private static final class Load {
    final Object key;
    final long calls;
    final Set<Place> places = new LinkedHashSet<>();
    final CompletableFuture<Void> granted = new CompletableFuture<>();

    Load(Object key, long calls) {
      this.key = key;
      this.calls = calls;
    }
  }

  private record Claim(Load load, Place place) {}

  private final int mostCalls;
  private final Executor executor;
  private final Rota<Claim> rota = new Rota<>();
  private final Map<Object, Load> waiting = new HashMap<>();
  private long calls;

  /** It has had its turn, and waits for room. */
  private @Nullable Load next;

  public RotaLoads(int mostCalls, Executor executor) {
    this.mostCalls = mostCalls;
    this.executor = executor;
  }

  @Override
  public <T> CompletableFuture<T> run(
      Object key, long weight, Place place, Supplier<CompletableFuture<T>> job) {
    Load load = new Load(key, Math.clamp(weight, 1, mostCalls));
    CompletableFuture<T> result = load.granted.thenComposeAsync(_ -> job.get(), executor);
    Futures.whenDone(result, () -> grant(load.calls));
    synchronized (this) {
      waiting.put(key, load);
      join(key, place);
    }
    grant(0);
    return result;
  }

  @Override
  public synchronized void join(Object key, Place place) {
    Load load = waiting.get(key);
    if (load != null && load.places.add(place)) {
      rota.add(new Claim(load, place), place, load.calls * COST_OF_A_CALL);
    }
  }

  private void grant(long endedCalls) {
    List<Load> granted = new ArrayList<>();
    synchronized (this) {
      calls -= endedCalls;
      while (calls < mostCalls && (next != null || !rota.isEmpty())) {
        Load load = next != null ? next : takeNext();
        if (calls + load.calls > mostCalls) {
          next = load;
          break;
        }
        next = null;
        calls += load.calls;
        granted.add(load);
      }
    }
    granted.forEach(load -> load.granted.complete(null));
  }

  private Load takeNext() {
    Load load = rota.next().load;
    load.places.forEach(place -> rota.remove(new Claim(load, place)));
    waiting.remove(load.key, load);
    return load;
  }
}
