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
import skytile.limit.ReadQueue.Position;
import skytile.world.Futures;

/**
 * Runs loads for streams, a few at a time, by a {@link ReadQueue}. One that several want starts at
 * the first turn of any of them, so nobody is held up by who asked before. Any thread may use it.
 */
public final class QueuedLoads {
  private static final long COST_OF_A_CALL = 1 << 20;

  private static final class Load {
    final Object key;
    final long calls;
    final Set<Position> positions = new LinkedHashSet<>();
    final CompletableFuture<Void> granted = new CompletableFuture<>();

    Load(Object key, long calls) {
      this.key = key;
      this.calls = calls;
    }
  }

  private record Claim(Load load, Position position) {}

  private final int mostCalls;
  private final Executor executor;
  private final ReadQueue<Claim> queue;
  private final Map<Object, Load> waiting = new HashMap<>();
  private long calls;

  /** It has had its turn, and waits for room. */
  private @Nullable Load next;

  public QueuedLoads(int mostCalls, boolean areLive, Executor executor) {
    queue = areLive ? ReadQueue.byClient() : new ReadQueue<>();
    this.mostCalls = mostCalls;
    this.executor = executor;
  }

  /** Starts a job in its turn. It counts as so many calls, or as all, until it ends. */
  public <T> CompletableFuture<T> run(
      Object key, long weight, Position position, Supplier<CompletableFuture<T>> job) {
    Load load = new Load(key, Math.clamp(weight, 1, mostCalls));
    CompletableFuture<T> result = load.granted.thenComposeAsync(_ -> job.get(), executor);
    Futures.whenDone(result, () -> grant(load.calls));
    synchronized (this) {
      waiting.put(key, load);
      join(key, position);
    }
    grant(0);
    return result;
  }

  /** Notes who else wants a load, if that is waiting. */
  public synchronized void join(Object key, Position position) {
    Load load = waiting.get(key);
    if (load != null && load.positions.add(position)) {
      queue.add(new Claim(load, position), position, load.calls * COST_OF_A_CALL);
    }
  }

  private void grant(long endedCalls) {
    List<Load> granted = new ArrayList<>();
    synchronized (this) {
      calls -= endedCalls;
      while (calls < mostCalls && (next != null || !queue.isEmpty())) {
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
    Load load = queue.next().load;
    load.positions.forEach(position -> queue.remove(new Claim(load, position)));
    waiting.remove(load.key, load);
    return load;
  }
}
