package skytile.store.replica;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * One kind of background work, done in rounds over the replicas that are due. The control thread
 * owns this.
 */
final class Chore {
  /**
   * What a chore does.
   *
   * @param replicasATurn the most that one call of {@code work} is given
   * @param work runs in the background, and says how many of them, from the first on, it has done
   * @param afterTurn runs on the control thread
   */
  record Job(
      String name,
      Supplier<List<Replica>> due,
      int replicasATurn,
      ToIntFunction<List<Replica>> work,
      Runnable afterTurn) {}

  private static final Logger LOG = LoggerFactory.getLogger(Chore.class);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(2);

  private final World world;
  private final Job job;
  private final BooleanSupplier mustWait;
  private final Deque<Replica> queue = new ArrayDeque<>();

  /** They wait for the next round, so that a shard which always fails keeps no other from it. */
  private final Set<Replica> failed = new LinkedHashSet<>();

  /** On a slow disk one turn runs at a time, since a vote would wait behind all of them. */
  private boolean isSlow;

  private int running;
  private Optional<String> diskFailure = Optional.empty();

  Chore(World world, Job job, BooleanSupplier mustWait) {
    this.world = world;
    this.job = job;
    this.mustWait = mustWait;
  }

  /** Goes on with a round, or starts the next. */
  void advance(int turnsAtOnce) {
    if (running == 0 && queue.isEmpty()) {
      failed.addAll(job.due().get());
      queue.addAll(failed);
      failed.clear();
    }
    while (running < (isSlow ? 1 : turnsAtOnce) && !queue.isEmpty() && !mustWait.getAsBoolean()) {
      takeTurn(turnsAtOnce);
    }
  }

  /** Why the last turn failed, if that was for the disk. */
  Optional<String> diskFailure() {
    return diskFailure;
  }

  private void takeTurn(int turnsAtOnce) {
    List<Replica> turn = new ArrayList<>();
    while (turn.size() < job.replicasATurn() && !queue.isEmpty()) {
      turn.add(queue.remove());
    }
    running++;
    long startNanos = world.loop().nanoTime();
    Runnable goOn =
        () -> {
          running--;
          if (!queue.isEmpty()) {
            advance(turnsAtOnce);
          }
        };
    Futures.listen(
        world.loop(),
        CompletableFuture.supplyAsync(() -> job.work().applyAsInt(turn), world.background()),
        done -> {
          diskFailure = Optional.empty();
          isSlow = world.loop().hasPassed(Timeouts.LATE, startNanos);
          turn.subList(done, turn.size()).reversed().forEach(queue::addFirst);
          goOn.run();
          job.afterTurn().run();
        },
        failure -> {
          diskFailure =
              Optional.of(failure)
                  .filter(UncheckedIOException.class::isInstance)
                  .map(Throwable::getMessage);
          if (failure instanceof Unavailable) {
            goOn.run();
          } else {
            LOG.warn(
                "the {} of {} failed, and will be tried again: {}",
                job.name(),
                turn.size() == 1 ? "shard " + turn.getFirst().shard : turn.size() + " shards",
                failure.toString());
            failed.addAll(turn.subList(1, turn.size()));
            failed.add(turn.getFirst());
            world.loop().schedule(PAUSE_AFTER_FAILURE, goOn);
          }
        });
  }
}
