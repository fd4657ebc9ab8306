package skytile.serve.kafka;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.topic.FutureWaits;
import skytile.publish.topic.ServedTopic;
import skytile.world.Unavailable;

/** Topics' offsets as of one quorum read, which is made when one request first needs it. */
final class FreshOffsets {
  /** For the counts to catch up. Clients' own timeouts begin at 5 s. */
  static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Supplier<CompletableFuture<Long>> read;
  private @Nullable CompletableFuture<Long> lastExposure;
  private long deadlineNanos;

  FreshOffsets(Supplier<CompletableFuture<Long>> read) {
    this.read = read;
  }

  /** Blocks until they have that exposure, or throws {@link Unavailable}. */
  PartitionOffsets of(ServedTopic topic) {
    if (lastExposure == null) {
      deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
      lastExposure = read.get();
      FutureWaits.forAny(List.of(lastExposure), PATIENCE.toNanos());
    }
    if (!lastExposure.isDone()) {
      throw new Unavailable("the leader has not answered");
    }
    return topic.offsetsThrough(lastExposure.join(), deadlineNanos);
  }
}
