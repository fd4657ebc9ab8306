package skytile.publish.stream;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The foremost of a node's live {@linkplain WholeStream whole streams}. Any thread may use it. */
final class WholeFront implements Tow.Tug {
  private @Nullable WholeStream foremost;
  private @Nullable CompletableFuture<Void> nextMove;

  /** Each calls it when it moves, and every second. */
  void offer(WholeStream live) {
    CompletableFuture<Void> moved = null;
    synchronized (this) {
      if (foremost == null || !foremost.isLive() || live.exposureId() > foremost.exposureId()) {
        foremost = live;
      }
      if (live.equals(foremost)) {
        moved = nextMove;
        nextMove = null;
      }
    }
    if (moved != null) {
      moved.complete(null);
    }
  }

  @Override
  public synchronized CompletableFuture<?> nextMove() {
    if (nextMove == null) {
      nextMove = new CompletableFuture<>();
    }
    return nextMove;
  }

  @Override
  public boolean pulls() {
    return ifLive().filter(it -> !it.hasSlowReader()).isPresent();
  }

  @Override
  public boolean isShortOf(StreamPoint point) {
    return ifLive().filter(it -> it.isShortOf(point)).isPresent();
  }

  /** Whether there is one, and it is not far past this exposure. */
  boolean isNear(long exposureId) {
    return ifLive().filter(it -> !it.isFarPast(exposureId)).isPresent();
  }

  Optional<Long> exposureId() {
    return ifLive().map(WholeStream::exposureId);
  }

  private synchronized Optional<WholeStream> ifLive() {
    return Optional.ofNullable(foremost).filter(WholeStream::isLive);
  }
}
