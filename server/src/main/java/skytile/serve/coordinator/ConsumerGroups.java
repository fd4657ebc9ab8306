package skytile.serve.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.publish.topic.FutureWaits;
import skytile.publish.topic.ServedTopics;
import skytile.save.consumers.CoordinatorState;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Coordinates all consumer groups while this node is chosen to. No coordinator is made before that.
 *
 * <p>One write is in flight at a time, and a pause follows each, so however many consumers commit,
 * the store sees a bounded trickle. After a write whose outcome is unknown, the coordinator's
 * memory may be ahead of the store. It is then dropped, and a new claim loads what is true.
 */
public final class ConsumerGroups implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerGroups.class);

  private static final Duration WRITE_PAUSE = Duration.ofMillis(50);
  private static final Duration RECHECK = Duration.ofMillis(200);
  private static final Duration STORE_PATIENCE = Duration.ofSeconds(5);

  private final CoordinatorStore store;
  private final long maxStateBytes;
  private final ServedTopics topics;
  private final BooleanSupplier isChosen;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Thread thread;
  private volatile Optional<GroupCoordinator> coordinator = Optional.empty();

  /**
   * Starts its virtual thread.
   *
   * @param maxStateBytes past this, whatever would store more is refused. Groups still commit to
   *     the partitions that they have, and can be deleted
   * @param isChosen need not agree with other nodes'. Two that are chosen only depose each other
   */
  public ConsumerGroups(
      CoordinatorStore store, long maxStateBytes, ServedTopics topics, BooleanSupplier isChosen) {
    this.store = store;
    this.maxStateBytes = maxStateBytes;
    this.topics = topics;
    this.isChosen = isChosen;
    thread = Thread.ofVirtual().name("consumer-groups").start(this::run);
  }

  /** Empty unless this node has a claim. */
  public Optional<GroupCoordinator> coordinator() {
    return coordinator;
  }

  /** Blocks until the coordinator has stopped. */
  @Override
  public void close() {
    closed.complete(null);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    while (!closed.isDone()) {
      try {
        if (isChosen.getAsBoolean()) {
          coordinate(new CoordinatorLog(await(store.claim()), maxStateBytes));
        }
      } catch (RuntimeException e) {
        if (Futures.cause(e) instanceof Unavailable why) {
          LOG.info("this node does not coordinate consumer groups for now: {}", why.getMessage());
        } else {
          LOG.error("the coordinator of consumer groups has failed", e);
        }
      }
      FutureWaits.forAny(List.of(closed), RECHECK.toNanos());
    }
  }

  private void coordinate(CoordinatorLog log) {
    try (var running = new RunningCoordinator(log, List.copyOf(topics.all()))) {
      coordinator = Optional.of(running.service());
      while (!closed.isDone() && isChosen.getAsBoolean()) {
        running.tellIfChanged(List.copyOf(topics.all()));
        FutureWaits.forAny(List.of(log.hasQueued(), closed), RECHECK.toNanos());
        if (log.hasQueued().isDone()) {
          CoordinatorState.Write write = log.nextWrite();
          if (!await(store.write(write))) {
            throw new Unavailable("another node has claimed them");
          }
          log.stored(write);
          FutureWaits.forAny(List.of(closed), WRITE_PAUSE.toNanos());
        }
      }
    } finally {
      coordinator = Optional.empty();
    }
  }

  private <T> T await(CompletableFuture<T> answer) {
    FutureWaits.forAny(List.of(answer, closed), STORE_PATIENCE.toNanos());
    if (!answer.isDone()) {
      throw new Unavailable("their store has not answered");
    }
    return answer.join();
  }
}
