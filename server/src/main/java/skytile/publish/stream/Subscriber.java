package skytile.publish.stream;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import skytile.exposure.DecidedExposure;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.chunk.LongAlert;

/** Where a subscription's alerts go. Every call comes on its executor, and must not block. */
public interface Subscriber {
  /** Is done while the subscriber has room. Until it is, it is offered nothing. */
  CompletableFuture<?> room();

  /**
   * For how long its reader has kept it waiting, in all. Any thread may ask. If it cannot tell, all
   * time without room counts as the reader's.
   */
  default OptionalLong readerNanos() {
    return OptionalLong.empty();
  }

  /** Until the next call, all alerts and completions are of exposures in this list. */
  default void expect(List<DecidedExposure> exposures) {}

  /**
   * Offers consecutive alerts of one exposure. The bytes are valid until the next {@link #pause}.
   *
   * @return the row after the last that it took. It takes none only if it has run out of room
   */
  int take(ChunkBytes alerts, int from, int to);

  /** Ends the use of the bytes that have been offered. It comes in the same task. */
  default void pause() {}

  /** Offers an alert that no chunk holds whole. */
  default void take(LongAlert alert) {
    throw new UnsupportedOperationException("this subscriber takes no long histories");
  }

  /** All the wanted alerts of this exposure, and of those before it, have been taken. */
  void completed(long exposureId);

  /** Answers {@link OpenStream#rewind}. What follows begins with that alert. */
  default void rewound() {}

  /** Comes every ten seconds. */
  default void heartbeat() {}

  /** The selection's end was reached. */
  void ended();

  /** The stream cannot go on here. The subscriber may resume from where it is, on any node. */
  void failed(Throwable why);
}
