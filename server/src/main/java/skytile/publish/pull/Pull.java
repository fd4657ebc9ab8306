package skytile.publish.pull;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * An endless sequence in the stream's order, which is made only a little ahead of what has been
 * taken. Any thread may use it, and no call blocks.
 */
public interface Pull<T> extends AutoCloseable {
  /**
   * What was taken at once.
   *
   * @param completeThrough nothing is left to take of this exposure, or of an earlier one
   */
  record Batch<T>(List<T> items, long completeThrough) {}

  /**
   * Is done once {@link #take} has items or progress to give. It fails, after all has been taken,
   * if the sequence cannot go on here. The caller may then open another, on any node. Callers share
   * the future, and none may cancel it.
   */
  CompletableFuture<?> ready();

  /** Gives all that is ready. */
  Batch<T> take();

  /** Says that the caller no longer holds the last batch. The next {@link #take} does so too. */
  default void release() {}

  @Override
  void close();
}
