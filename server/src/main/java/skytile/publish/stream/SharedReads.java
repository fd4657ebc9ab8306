package skytile.publish.stream;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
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
  /** The moment grows with the crowd, so a client that asks again and again hardly waits. */
  private static final Duration GAP_A_CALLER = Duration.ofMillis(2);

  private static final int MOST_CALLERS = 25;

  private final Scheduler loop;
  private final Function<K, CompletableFuture<V>> read;
  private final Set<K> justBegun = new HashSet<>();
  private final Map<K, List<CompletableFuture<V>>> next = new HashMap<>();

  SharedReads(Scheduler loop, Function<K, CompletableFuture<V>> read) {
    this.loop = loop;
    this.read = read;
  }

  CompletableFuture<V> get(K question) {
    synchronized (this) {
      if (!justBegun.add(question)) {
        CompletableFuture<V> answer = new CompletableFuture<>();
        next.computeIfAbsent(question, _ -> new ArrayList<>()).add(answer);
        return answer;
      }
    }
    return begin(question, 1);
  }

  private CompletableFuture<V> begin(K question, int callers) {
    loop.schedule(
        GAP_A_CALLER.multipliedBy(Math.min(callers, MOST_CALLERS)), () -> beginNext(question));
    return Futures.attempt(() -> read.apply(question));
  }

  private void beginNext(K question) {
    List<CompletableFuture<V>> waiting;
    synchronized (this) {
      waiting = next.remove(question);
      if (waiting == null) {
        justBegun.remove(question);
        return;
      }
    }
    CompletableFuture<V> shared = begin(question, waiting.size());
    waiting.forEach(each -> Futures.listen(shared, each::complete, each::completeExceptionally));
  }
}
