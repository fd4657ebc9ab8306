package skytile.publish.stream;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Runs one subscription's steps on its executor. None runs after it has stopped, and any failure
 * stops it and reaches the subscriber, so a stream never just falls silent.
 */
final class SerialSteps {
  private static final Logger LOG = LoggerFactory.getLogger(SerialSteps.class);

  private final OpenStream stream;
  private final Subscriber subscriber;
  private final Executor executor;

  SerialSteps(OpenStream stream, Subscriber subscriber, Executor executor) {
    this.stream = stream;
    this.subscriber = subscriber;
    this.executor = executor;
  }

  void run(Runnable step) {
    try {
      executor.execute(() -> guarded(step));
    } catch (RejectedExecutionException stopping) {
      stream.close();
    }
  }

  /** Tidies up after the stream has stopped, unless its executor has too. */
  void runLast(Runnable task) {
    var _ = CompletableFuture.completedFuture(true).thenRunAsync(task, executor);
  }

  <T> void await(CompletableFuture<T> future, Consumer<? super T> step) {
    Futures.listen(future, value -> run(() -> step.accept(value)), this::cut);
  }

  /** Fails the stream, from any thread. */
  void cut(Throwable why) {
    run(() -> fail(why));
  }

  private void guarded(Runnable step) {
    try {
      if (!stream.isStopped()) {
        step.run();
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      fail(failure);
    }
  }

  private void fail(Throwable why) {
    if (why instanceof Unavailable) {
      LOG.info("a stream is cut: {}", why.getMessage());
    } else {
      LOG.error("a stream failed", why);
    }
    stream.stop();
    subscriber.failed(why);
  }
}
