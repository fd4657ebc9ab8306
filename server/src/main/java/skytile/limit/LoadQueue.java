package skytile.limit;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import skytile.limit.Rota.Place;

/** Runs one lane's loads of one kind, a few at a time. Any thread may use it. */
public interface LoadQueue {
  /** Starts a job in its turn. It counts as so many calls, or as all, until it ends. */
  <T> CompletableFuture<T> run(
      Object key, long weight, Place place, Supplier<CompletableFuture<T>> job);

  /** Notes who else wants a load, if that is waiting. */
  default void join(Object key, Place place) {}

  /** For live streams, which all want the same. */
  record InOrder(Limiter calls, Executor executor) implements LoadQueue {
    @Override
    public <T> CompletableFuture<T> run(
        Object key, long weight, Place place, Supplier<CompletableFuture<T>> job) {
      return calls.run(weight, 0, executor, job);
    }
  }
}
