package skytile.world;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The few ways of joining futures that the logic needs, on the node's own clock. */
public final class Futures {
  private Futures() {}

  /** The failure itself, without the wrapper that a chain of futures puts on it. */
  public static Throwable cause(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause(cause) : failure;
  }

  public static <T> CompletableFuture<T> unavailable(String why) {
    return CompletableFuture.failedFuture(new Unavailable(why));
  }

  /** Calls the step, and turns what it throws into a failed future. */
  public static <T> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> step) {
    try {
      return step.get();
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Runs the step on the control thread. */
  public static <T> CompletableFuture<T> on(Scheduler loop, Supplier<CompletableFuture<T>> step) {
    return CompletableFuture.completedFuture(step).thenComposeAsync(Supplier::get, loop);
  }

  /** The same outcome, but on the control thread. */
  public static <T> CompletableFuture<T> handOver(Scheduler loop, CompletableFuture<T> future) {
    CompletableFuture<T> result = new CompletableFuture<>();
    listen(loop, future, result::complete, result::completeExceptionally);
    return result;
  }

  /** All the results in order, or a failure once all have ended. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** The results before the first failure, once all have ended. It fails if the very first does. */
  public static <T> CompletableFuture<List<T>> untilFailure(List<CompletableFuture<T>> futures) {
    return all(futures)
        .exceptionallyCompose(
            _ ->
                futures.getFirst().isCompletedExceptionally()
                    ? all(futures.subList(0, 1))
                    : all(
                        futures.stream().takeWhile(it -> !it.isCompletedExceptionally()).toList()));
  }

  /**
   * Calls back on whichever thread ends the future. What a callback throws goes to that thread's
   * handler of uncaught exceptions, which stops a node.
   */
  public static <T> void listen(
      CompletableFuture<T> future, Consumer<? super T> onValue, Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete(
            (value, failure) -> {
              try {
                if (failure == null) {
                  onValue.accept(value);
                } else {
                  onFailure.accept(cause(failure));
                }
              } catch (Throwable bug) { // it would otherwise stay in a future that nobody reads
                Thread thread = Thread.currentThread();
                thread.getUncaughtExceptionHandler().uncaughtException(thread, bug);
              }
            });
  }

  /** The same, but on the control thread. */
  public static <T> void listen(
      Scheduler loop,
      CompletableFuture<T> future,
      Consumer<? super T> onValue,
      Consumer<Throwable> onFailure) {
    listen(
        future,
        value -> loop.execute(() -> onValue.accept(value)),
        failure -> loop.execute(() -> onFailure.accept(failure)));
  }

  /** Runs the action when the future ends, however it does. */
  public static void whenDone(CompletableFuture<?> future, Runnable action) {
    listen(future, _ -> action.run(), _ -> action.run());
  }

  /**
   * Runs the action after the delay, unless the future has ended. A future that ends releases the
   * action.
   */
  public static void unlessDone(
      Scheduler loop, Duration delay, CompletableFuture<?> future, Runnable action) {
    AtomicReference<Runnable> pending = new AtomicReference<>(action);
    whenDone(future, () -> pending.set(() -> {}));
    if (!future.isDone()) {
      loop.schedule(delay, () -> pending.getAndSet(() -> {}).run());
    }
  }

  /** Fails the future itself as {@link Unavailable} if it is still open after the limit. */
  public static <T> CompletableFuture<T> within(
      Scheduler loop, Duration limit, CompletableFuture<T> future, Supplier<String> why) {
    unlessDone(loop, limit, future, () -> future.completeExceptionally(new Unavailable(why.get())));
    return future;
  }
}
