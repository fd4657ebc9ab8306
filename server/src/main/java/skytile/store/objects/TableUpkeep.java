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
 * Brings a node's tables up to date in rounds, so that queries find little left to do. It follows
 * the exposures in the shards that the node owns, where their heads are in the log. The others need
 * their histories read, and so wait for the day. Its state belongs to the control thread.
 */
public final class TableUpkeep {
  /** A node's shards, and those among them that it owns. */
  public record Held(List<Integer> all, List<Integer> owned) {}

  private record Step(TablePass pass, boolean hadRoom, long nanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(TableUpkeep.class);

  /** A round also keeps this far behind the exposures, which gives their heads time to be made. */
  private static final Duration PERIOD = Duration.ofSeconds(15);

  /** So long without an exposure is taken for the day. */
  private static final Duration DAY = Duration.ofHours(1);

  /** It rests as long as it has worked, times the exposures of the last period, up to this many. */
  private static final int MOST_RESTS = 24;

  private static final Duration MAX_REST = Duration.ofSeconds(10);

  private final World world;
  private final Scheduler loop;
  private final Shards shards;
  private final ObjectTables tables;
  private final Standpoints standpoints;
  private final Supplier<Optional<Held>> held;

  /** For each shard, the exposure that all of its table has reached. */
  private final Map<Integer, Long> reached = new HashMap<>();

  private final Queue<Integer> due = new ArrayDeque<>();
  private long lastDecided;
  private long exposureNanos;
  private boolean isHurried;

  // How many exposures have come in this period, and in the last.
  private int arrivals;
  private int lastArrivals;

  // The last exposure before the last period, and before this one.
  private long settled;
  private long settling;

  /** The supplier gives the node's shards once they are known. */
  public TableUpkeep(
      World world,
      Shards shards,
      ObjectTables tables,
      Standpoints standpoints,
      Supplier<Optional<Held>> held) {
    this.world = world;
    this.shards = shards;
    this.tables = tables;
    this.standpoints = standpoints;
    this.held = held;
    loop = world.loop();
    exposureNanos = loop.nanoTime();
    loop.schedule(PERIOD, this::startRound);
    loop.every(PERIOD, this::endPeriod);
  }

  public void onDecided(long exposureId) {
    if (exposureId > lastDecided) {
      lastDecided = exposureId;
      exposureNanos = loop.nanoTime();
      arrivals++;
    }
  }

  /** Takes no rest until a round has ended. Any thread may call. */
  public void hurry() {
    loop.execute(() -> isHurried = true);
  }

  private void endPeriod() {
    lastArrivals = arrivals;
    arrivals = 0;
    settled = settling;
    settling = lastDecided;
    held.get().map(Held::all).ifPresent(this::trim);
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
        .flatMap(it -> (loop.hasPassed(DAY, exposureNanos) ? it.all() : it.owned()).stream())
        .filter(shard -> goal(shard) > reached.getOrDefault(shard, 0L))
        .forEach(due::add);
    startShard();
  }

  private void startShard() {
    Integer shard = due.poll();
    if (shard == null) {
      isHurried = false;
      loop.schedule(PERIOD, this::startRound);
    } else {
      step(shard, goal(shard), Optional.empty());
    }
  }

  private long goal(int shard) {
    return Math.min(settled, shards.applied(shard));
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
    int rests = isHurried ? 0 : Math.min(MOST_RESTS, Math.max(arrivals, lastArrivals));
    return Duration.ofNanos(Math.min(rests * step.nanos(), MAX_REST.toNanos()));
  }

  private static void report(Throwable failure) {
    if (!(failure instanceof Unavailable)) {
      LOG.warn("the table of objects was not brought up to date", failure);
    }
  }
}
