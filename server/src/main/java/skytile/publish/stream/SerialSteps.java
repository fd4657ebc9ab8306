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
    run(step, () -> {});
  }

  <T> void await(CompletableFuture<T> future, Consumer<? super T> step) {
    await(future, step, () -> {});
  }

  /** The last task runs whatever becomes of the future, the step and the subscription. */
  <T> void await(CompletableFuture<T> future, Consumer<? super T> step, Runnable atLast) {
    Futures.listen(
        future,
        value -> run(() -> step.accept(value), atLast),
        failure -> run(() -> fail(failure), atLast));
  }

  private void run(Runnable step, Runnable atLast) {
    try {
      executor.execute(() -> guarded(step, atLast));
    } catch (RejectedExecutionException stopping) {
      stream.close();
      atLast.run();
    }
  }

  private void guarded(Runnable step, Runnable atLast) {
    try {
      if (!stream.isStopped()) {
        step.run();
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      fail(failure);
    } finally {
      atLast.run();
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
