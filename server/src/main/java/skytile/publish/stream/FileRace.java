package skytile.publish.stream;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.cluster.Timeouts;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Finds out whether the owners are quicker than the {@link SheetFiles}, by asking them too when a
 * read is late. A time limit could not tell: on busy cores, or with the owners on the same slow
 * disk, a late file is still far cheaper. Any thread may use it.
 */
final class FileRace {
  private static final Duration HEAD_START = Duration.ofMillis(250);

  private final Scheduler loop;

  /** The owners run one race at a time, so those that they lose cost little. */
  private boolean areOwnersBusy;

  /** Reads that the owners have overtaken, and that have not ended, or only lately. */
  private int overtaken;

  FileRace(Scheduler loop) {
    this.loop = loop;
  }

  /** Whether the files should be left alone for now. */
  synchronized boolean isLost() {
    return overtaken > 0;
  }

  <T> CompletableFuture<T> between(
      CompletableFuture<Optional<T>> read, Supplier<CompletableFuture<T>> owners) {
    CompletableFuture<T> first = new CompletableFuture<>();
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<T> worked = start.thenCompose(_ -> owners.get());
    Futures.listen(worked, first::complete, first::completeExceptionally);
    Futures.listen(
        read,
        found -> found.ifPresentOrElse(first::complete, () -> start.complete(null)),
        _ -> start.complete(null));
    startIfLate(read, start, worked);
    return first;
  }

  private void startIfLate(
      CompletableFuture<?> read, CompletableFuture<Void> start, CompletableFuture<?> worked) {
    Futures.unlessDone(
        loop,
        HEAD_START,
        read,
        () -> {
          if (enter()) {
            Futures.whenDone(worked, () -> judge(read));
            start.complete(null);
          } else {
            startIfLate(read, start, worked);
          }
        });
  }

  private synchronized boolean enter() {
    boolean mayStart = !areOwnersBusy || isLost();
    areOwnersBusy = true;
    return mayStart;
  }

  private synchronized void judge(CompletableFuture<?> read) {
    areOwnersBusy = false;
    if (!read.isDone()) {
      overtaken++;
      Futures.whenDone(read, () -> loop.schedule(Timeouts.SLOW, this::forgetOne));
    }
  }

  private synchronized void forgetOne() {
    overtaken--;
  }
}
