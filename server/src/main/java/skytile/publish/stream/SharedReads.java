package skytile.publish.stream;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Lets a crowd that asks one question share its reads, each of which is as fresh as a caller's own.
 * Whoever comes just after a read has begun waits a moment, for the next. Any thread may use it.
 */
final class SharedReads<K, V> {
  private static final Duration GAP = Duration.ofMillis(50);

  private final Scheduler loop;
  private final Function<K, CompletableFuture<V>> read;
  private final Set<K> justBegun = new HashSet<>();
  private final Map<K, CompletableFuture<V>> next = new HashMap<>();

  SharedReads(Scheduler loop, Function<K, CompletableFuture<V>> read) {
    this.loop = loop;
    this.read = read;
  }

  CompletableFuture<V> get(K question) {
    synchronized (this) {
      if (!justBegun.add(question)) {
        return next.computeIfAbsent(question, _ -> new CompletableFuture<>());
      }
    }
    return begin(question);
  }

  private CompletableFuture<V> begin(K question) {
    loop.schedule(GAP, () -> beginNext(question));
    return Futures.attempt(() -> read.apply(question));
  }

  private void beginNext(K question) {
    CompletableFuture<V> waiting;
    synchronized (this) {
      waiting = next.remove(question);
      if (waiting == null) {
        justBegun.remove(question);
        return;
      }
    }
    Futures.listen(begin(question), waiting::complete, waiting::completeExceptionally);
  }
}
