package skytile.publish.stream;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The foremost of a node's live {@linkplain WholeStream whole streams}. Any thread may use it. */
final class WholeFront {
  private @Nullable WholeStream foremost;

  /** Each calls it when it moves, and every second. */
  synchronized void offer(WholeStream live) {
    if (foremost == null || !foremost.isLive() || live.exposureId() > foremost.exposureId()) {
      foremost = live;
    }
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
