package skytile.store.objects;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.sky.Ranges;
import skytile.store.replica.Shards;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Brings a node's tables up to date in rounds, so that queries find little left to walk. While
 * exposures come it takes a small part of one thread, unless a query has just had to wait. Its
 * state belongs to the control thread.
 */
public final class TableUpkeep {
  private record Step(TablePass pass, boolean hadRoom, long nanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(TableUpkeep.class);
  private static final Duration PERIOD = Duration.ofSeconds(30);

  /** While exposures come, it rests this many times as long as it works. */
  private static final int REST_FACTOR = 24;

  private static final Duration MAX_REST = Duration.ofSeconds(10);

  private final World world;
  private final Scheduler loop;
  private final Shards shards;
  private final ObjectTables tables;
  private final Standpoints standpoints;
  private final Supplier<Optional<List<Integer>>> held;

  /** For each shard, the exposure that all of its table has reached. */
  private final Map<Integer, Long> reached = new HashMap<>();

  private final Queue<Integer> due = new ArrayDeque<>();
  private long lastDecided;
  private long exposureNanos;
  private boolean isHurried;

  /** The supplier gives the node's shards once they are known, those that it owns first. */
  public TableUpkeep(
      World world,
      Shards shards,
      ObjectTables tables,
      Standpoints standpoints,
      Supplier<Optional<List<Integer>>> held) {
    this.world = world;
    this.shards = shards;
    this.tables = tables;
    this.standpoints = standpoints;
    this.held = held;
    loop = world.loop();
    exposureNanos = loop.nanoTime();
    loop.schedule(PERIOD, this::startRound);
    loop.every(PERIOD, () -> held.get().ifPresent(this::trim));
  }

  public void onDecided(long exposureId) {
    if (exposureId > lastDecided) {
      lastDecided = exposureId;
      exposureNanos = loop.nanoTime();
    }
  }

  /** Takes no rest until a round has ended. Any thread may call. */
  public void hurry() {
    loop.execute(() -> isHurried = true);
  }

  private void trim(List<Integer> own) {
    Set<Integer> kept = Set.copyOf(own);
    reached.keySet().retainAll(kept);
    Futures.listen(
        CompletableFuture.runAsync(() -> tables.trim(kept::contains), world.queries()),
        _ -> {},
        TableUpkeep::report);
  }

  private void startRound() {
    held.get().stream()
        .flatMap(List::stream)
        .filter(shard -> shards.applied(shard) > reached.getOrDefault(shard, 0L))
        .forEach(due::add);
    startShard();
  }

  private void startShard() {
    Integer shard = due.poll();
    if (shard == null) {
      isHurried = false;
      loop.schedule(PERIOD, this::startRound);
    } else {
      step(shard, shards.applied(shard), Optional.empty());
    }
  }

  private void step(int shard, long asOf, Optional<Step> last) {
    Futures.listen(
        loop,
        shards.read(
            shard,
            asOf,
            () -> false,
            world.queries(),
            store -> {
              long startNanos = loop.nanoTime();
              TablePass pass =
                  last.map(Step::pass)
                      .orElseGet(() -> new TablePass(standpoints.at(asOf), Ranges.wholeSky(), 0));
              boolean hadRoom = tables.of(shard).tend(store, pass);
              return new Step(
                  pass,
                  hadRoom && last.map(Step::hadRoom).orElse(true),
                  loop.nanoTime() - startNanos);
            }),
        step -> loop.schedule(restAfter(step), () -> goOn(shard, asOf, step)),
        failure -> {
          report(failure);
          startShard();
        });
  }

  private void goOn(int shard, long asOf, Step last) {
    if (!last.pass().isDone()) {
      step(shard, asOf, Optional.of(last));
      return;
    }
    if (last.hadRoom()) {
      reached.put(shard, asOf);
    }
    startShard();
  }

  private Duration restAfter(Step step) {
    boolean rests = !isHurried && !loop.hasPassed(PERIOD, exposureNanos);
    return Duration.ofNanos(rests ? Math.min(REST_FACTOR * step.nanos(), MAX_REST.toNanos()) : 0);
  }

  private static void report(Throwable failure) {
    if (!(failure instanceof Unavailable)) {
      LOG.warn("the table of objects was not brought up to date", failure);
    }
  }
}
